package agent_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"
	"go.uber.org/zap"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/support/trust"
)

const root = "/twinbox/1/"

// as returns a client with the credential that a file has now.
func (s *site) as(credential string) *etcd.Client {
	copied := filepath.Join(s.t.TempDir(), "copy.pem")
	must.Succeed(s.t, os.WriteFile(copied, must.Get(os.ReadFile(credential))(s.t), 0o600))
	files := transport.TLSInfo{TrustedCAFile: s.keys.Path(authority.CAFile), CertFile: copied, KeyFile: copied}
	c := must.Get(etcd.New(etcd.Config{Endpoints: []string{"https://" + s.Member.Listen}, TLS: must.Get(files.ClientConfig())(s.t), Logger: zap.NewNop()}))(s.t)
	s.t.Cleanup(func() { c.Close() })
	return c
}

// ask makes one request of a host's agent, with a host's key.
func (h *host) ask(by *host, path string) (string, error) {
	we := trust.OfToken(strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(by.state, "host.key")))(h.t))))
	via := trust.NewChannel(trust.Ends{We: func() trust.Identity { return we }})
	defer via.Close()
	body, err := admin.Client{Address: h.address + ":7100", Via: via}.Open(h.t.Context(), http.MethodGet, path, nil)
	if err != nil {
		return "", err
	}
	defer body.Close()
	text, err := io.ReadAll(body)
	return string(text), err
}

func TestEachCredentialOpensOnlyItsOwnPart(t *testing.T) {
	s := found(t, 4)
	s.addPair("p1")
	s.addPair("p10")
	ctx := t.Context()
	a, b := s.sidesOf("p1")
	other, _ := s.sidesOf("p10")
	token := must.Get(authority.ParseToken(string(must.Get(os.ReadFile(s.path("token")))(t)), time.Now()))(t)
	secrets := []string{token.Secret, strings.TrimSpace(a.read("p1", "pair.key")), strings.TrimSpace(other.read("p10", "pair.key")), "PRIVATE KEY"}
	member := string(must.Value(os.ReadFile(s.keys.Path(authority.MemberFile)))) + string(must.Value(os.ReadFile(s.keys.Path(authority.MemberKeyFile))))
	all := must.Get(s.as(s.keys.Path("root.pem")).Get(ctx, "", etcd.WithPrefix()))(t).Kvs

	for credential, may := range map[string]struct{ write, hashes []string }{
		filepath.Join(a.state, "directory.pem"):          {write: []string{"host/" + a.name + "/"}},
		a.file("p1", "directory.pem"):                    {write: []string{"key/p1/", "witness/p1/", "removed/p1/"}, hashes: []string{"share/p1/"}},
		s.keys.Path("healer.pem"):                        {write: []string{"order/", "key/p1/record", "key/p10/record"}},
		s.keys.Path("router.pem"):                        {},
		s.write("member.pem", member):                    {},
		s.write("token.pem", string(token.Credential())): {},
	} {
		c, hashes := s.as(credential), 0
		within := func(key string, prefixes []string) bool {
			for _, prefix := range prefixes {
				if strings.HasPrefix(key, root+prefix) {
					return true
				}
			}
			return false
		}
		for _, kv := range all {
			key := string(kv.Key)
			// The branch is never taken, but etcd checks the right to it.
			_, err := c.Txn(ctx).Else(etcd.OpPut(key, "")).Commit()
			if directory.IsDenied(err) == within(key, may.write) {
				t.Errorf("%s, writing %s: %v", credential, key, err)
			}
			if strings.Contains(string(kv.Value), "{PLAIN}") {
				if _, err := c.Get(ctx, key); directory.IsDenied(err) == within(key, may.hashes) {
					t.Errorf("%s, reading %s: %v", credential, key, err)
				}
				hashes++
			}
			for _, secret := range secrets {
				if strings.Contains(key+string(kv.Value), secret) {
					t.Errorf("%s has a secret", key)
				}
			}
		}
		if _, err := c.UserAdd(ctx, "mine", "password"); err == nil || hashes != 4 {
			t.Errorf("%s, adding a user: %v; there were %d hashes", credential, err, hashes)
		}
	}

	// Neither a record that names a host nor a request of that host's gets it a pair's key, or a certificate.
	s.healer.end(syscall.SIGTERM)
	third := s.hosts[s.order("p1").StandIn]
	var fourth *host
	for _, h := range s.hosts {
		if h != a && h != b && h != third {
			fourth = h
		}
	}
	record := s.board.View().Pairs["p1"].Entry.Record
	record.Term, record.Seats[1].Machine, record.Seats[1].Host = record.Term+1, 0, fourth.name
	must.Get(s.as(a.file("p1", "directory.pem")).Put(ctx, root+"key/p1/record", string(must.Value(json.Marshal(record)))))(t)
	for _, c := range []struct {
		by      *host
		path    string
		refusal string
	}{
		{b, "/keys/p1/" + b.name, ""}, {third, "/code/p1/" + third.name, ""},
		{third, "/keys/p1/" + third.name, "does not allow"}, {fourth, "/keys/p1/" + fourth.name, "does not allow"}, {fourth, "/code/p1/" + fourth.name, "does not allow"},
		{fourth, "/keys/p1/" + b.name, "has not proved"}, {b, "/keys/..%2F/" + b.name, "has not proved"}, {b, "/keys/none/" + b.name, "does not allow"},
	} {
		answer, err := a.ask(c.by, c.path)
		if (err == nil) != (c.refusal == "") || err != nil && !strings.Contains(err.Error(), c.refusal) || strings.Contains(answer, secrets[1]) != (c.path == "/keys/p1/"+b.name && c.by == b) {
			t.Errorf("%s asks for %s: %q, %v", c.by.name, c.path, answer, err)
		}
	}
	fourths, key := s.as(filepath.Join(fourth.state, "directory.pem")), trust.KeyOfToken("the fourth host's own")
	request := fmt.Sprintf("%sask/host/%s/p1/%s", root, fourth.name, key)
	must.Get(fourths.Put(ctx, request, ""))(t)
	s.start("healer", s.command("fleet", "serve"))
	must.Await(t, "an answer", func() bool { return must.Get(fourths.Get(ctx, request))(t).Count == 0 })
	if must.Get(fourths.Get(ctx, root+"badge/pair/p1/"+key.ID()))(t).Count > 0 {
		t.Error("a host got a certificate of a pair that is not its own")
	}
}

func TestWhoMayJoin(t *testing.T) {
	s := found(t, 1)
	first, second := s.hosts["h1"], s.machine(2)
	children := []string{"--runner", "children"}
	s.refuses("an agent is using", first.joining(children...)...)
	s.refuses("a host's name", second.joining("--name", "../h1")...)
	s.refuses("another machine has joined as h1", second.joining("--name", "h1")...)
	s.refuses("is a volume of the host h1", second.joining("--volume", first.volume)...)
	s.refuses("must be a folder", second.joining("--volume", s.path("absent"))...)
	s.refuses("a folder of their own", second.joining("--volume", second.state+"/mail")...)
	s.refuses("--ports", second.joining("--ports", "7100-7101")...)
	s.refuses("not a whole token", second.joining("--token-file", s.write("half", "twinbox1.e30"))...)
	s.refuses("has not joined", "host", "run", "--state", second.state)
	later := s.do("fleet", "token")
	s.refuses("a later token", second.joining(children...)...)
	s.write("token", later)
	s.do(second.joining(children...)...)
	s.do(second.joining("--runner", "children", "--ports", "7200-7217", "--volume", t.TempDir())...)
	second.start()
	s.await(hosts.AllAlive(2))
	if r := s.board.View().Hosts["h2"].Report; len(r.Volumes) != 2 || r.Slots != 2 || r.Address != second.address+":7200" {
		t.Errorf("the second host reports %+v", r)
	}

	stolen := s.as(filepath.Join(first.state, "directory.pem"))
	s.do("host", "revoke", "h1")
	if _, err := stolen.Get(t.Context(), root+"order/p1"); !directory.IsDenied(err) {
		t.Errorf("a host that was revoked reads the directory: %v", err)
	}
	s.do("host", "remove", "h1")
	s.do(s.machine(3).joining("--runner", "children", "--name", "h1")...)
	if _, err := stolen.Get(t.Context(), root+"order/p1"); !directory.IsDenied(err) {
		t.Errorf("its successor's role lets it back in: %v", err)
	}
}

func TestKeysChangeUnderLoadOnceNoFormerMachineNeedsThem(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	a, b := s.sidesOf("p1")
	oldKey, oldCredential := a.read("p1", "pair.key"), s.as(a.file("p1", "directory.pem"))
	rotate := []string{"fleet", "rotate-keys", "--pause", "0s"}

	b.lose()
	s.await(hosts.AllSafe(b.name))
	s.do("host", "resume", b.name)
	s.refuses(b.name+" has a seed or a former machine", append(rotate, "--patience", "3s")...)
	b.start()
	s.awaitCopy(b, "p1", func(c healing.Copy) bool { return c.State == healing.None })

	mail.under(func() {
		s.healer.end(syscall.SIGTERM) // so that it stops half-way
		must.Await(t, "a new key", func() bool {
			s.refuses("stopped at", append(rotate, "--patience", "2s")...)
			_, err := os.Stat(a.file("p1", "pair.key.new"))
			return err == nil
		})
		s.start("healer", s.command("fleet", "serve"))
		s.do(rotate...)
	})
	_, c := s.sidesOf("p1")
	if key := a.read("p1", "pair.key"); key == oldKey || key != c.read("p1", "pair.key") {
		t.Error("the sides don't have one new key")
	}
	if _, err := oldCredential.Get(t.Context(), root+"share/p1/", etcd.WithPrefix()); !directory.IsDenied(err) {
		t.Errorf("the old credential reads the pair's hashes: %v", err)
	}
}

func TestAHostAndAPairThatARestoreHasLostAreTakenBack(t *testing.T) {
	s := found(t, 1)
	must.Succeed(t, s.SnapshotDirectory())
	later := []*host{s.machine(2), s.machine(3), s.machine(4)}
	for _, h := range later {
		s.do(h.joining("--runner", "children")...)
		h.start()
	}
	s.await(hosts.AllAlive(4))
	mail := s.addPair("p1")
	a, b := s.sidesOf("p1")
	must.Succeed(t, s.RestoreDirectory())

	for _, h := range later {
		h.stop()
		s.do(h.joining("--runner", "children")...)
		h.start()
	}
	s.await(func(f healing.Fleet) error {
		if len(f.Pairs) > 0 {
			return errors.New("the board has yet to hear of the restore")
		}
		return hosts.AllAlive(4)(f)
	})
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.Peer == healing.Safe })
	s.refuses("may have mail", "pair", "add", "p1")
	must.Eventually(t, func() error { return s.command("pair", "adopt", "p1", a.name, b.name).Run() })
	s.do("account", "import", s.path("accounts"))
	mail.check()
	b.lose()
	s.await(hosts.AllSafe(b.name))
	mail.check()
}
