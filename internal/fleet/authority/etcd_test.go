package authority

import (
	"crypto/tls"
	"errors"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// startEtcd returns an endpoint that leads to loopback, and doesn't look like it.
func startEtcd(t *testing.T) (Folder, []string) {
	f, address := Folder(t.TempDir()), must.Get(ports.Reserve())(t)
	must.Succeed(t, f.Certify("0.0.0.0"))
	member := must.Get(embedded.Start(embedded.Options{Dir: t.TempDir(), Listen: address,
		TLS: transport.TLSInfo{ClientCertAuth: true, CertFile: f.Path(MemberFile), KeyFile: f.Path(MemberKeyFile), TrustedCAFile: f.Path(CAFile)}}))(t)
	t.Cleanup(member.Close)
	endpoints := []string{"https://0.0.0.0" + address[strings.LastIndex(address, ":"):]}
	must.Succeed(t, f.Init(t.Context(), endpoints, nil))
	return f, endpoints
}

func rootOf(t *testing.T, f Folder, endpoints []string) *etcd.Client {
	files := transport.TLSInfo{TrustedCAFile: f.Path(CAFile), CertFile: f.Path("root.pem"), KeyFile: f.Path("root.pem")}
	c := must.Get(etcd.New(etcd.Config{Endpoints: endpoints, TLS: must.Get(files.ClientConfig())(t), Logger: zap.NewNop()}))(t)
	t.Cleanup(func() { c.Close() })
	return c
}

// Bug K130.
func TestAnEtcdBeyondLoopbackNeedsTLSAndRoles(t *testing.T) {
	for _, endpoint := range []string{"http://0.0.0.0:1", "0.0.0.0:1"} {
		if _, err := directory.Open(config.Directory{Endpoints: []string{"http://127.0.0.1:1", endpoint}}); err == nil {
			t.Errorf("%s is taken", endpoint)
		}
	}
	f, endpoints := startEtcd(t)
	follows := func(user string) error {
		c := must.Get(f.Open(user))(t)
		defer c.Close()
		_, err := c.ReadFleet(t.Context())
		return err
	}
	must.Succeed(t, errors.Join(follows(directory.RootUser), follows(directory.HealerUser)))
	must.Get(rootOf(t, f, endpoints).AuthDisable(t.Context()))(t)
	if err := follows(directory.HealerUser); !errors.Is(err, directory.ErrUnguarded) {
		t.Errorf("without roles: %v", err)
	}
}

// Bug K196.
func TestNoTokenIsGivenWhileAHostCouldPoseAsAMemberOfEtcd(t *testing.T) {
	f, endpoints := startEtcd(t)
	var onlyMembers atomic.Bool
	port := httptest.NewUnstartedServer(http.NotFoundHandler())
	port.TLS = &tls.Config{ClientAuth: tls.RequireAnyClientCert, VerifyConnection: func(c tls.ConnectionState) error {
		if onlyMembers.Load() && c.PeerCertificates[0].Subject.CommonName != MemberName {
			return errors.New("no member")
		}
		return nil
	}}
	port.StartTLS()
	defer port.Close()
	root := rootOf(t, f, endpoints)
	id := must.Get(root.MemberList(t.Context()))(t).Members[0].ID
	for _, c := range []struct {
		url               string
		onlyMembers, safe bool
	}{{port.URL, false, false}, {port.URL, true, true}, {"http://0.0.0.0:1", true, false}} {
		onlyMembers.Store(c.onlyMembers)
		must.Get(root.MemberUpdate(t.Context(), id, []string{c.url}))(t)
		if _, err := f.NewToken(t.Context(), time.Hour); (err == nil) != c.safe {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
