package offsite_test

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/ops/backup/target"
	"twinbox.dev/twinbox/internal/ops/status"
)

const bucket, s3User, s3Password = "mail", "tester", "a password"

// An s3 is a real server on loopback, behind a proxy that counts what it sends and can make trouble.
type s3 struct {
	*minio.Client
	url            string
	sent, requests atomic.Int64
	troubled       atomic.Bool
	deniesLocks    atomic.Bool
}

func startS3(t *testing.T, locking bool) *s3 {
	if _, err := exec.LookPath("minio"); err != nil {
		pairtest.Lack(t, "found no minio: install conda-forge's minio-server")
	}
	s := new(s3)
	must.Succeed(t, s.start(t))
	must.Eventually(t, func() error {
		return s.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{ObjectLocking: locking})
	})
	proxy := httptest.NewServer(s.proxy(s.EndpointURL()))
	t.Cleanup(proxy.Close)
	s.url = proxy.URL
	return s
}

func (s *s3) start(t *testing.T) error {
	address, dir := must.Get(ports.Reserve())(t), t.TempDir()
	cmd := exec.CommandContext(t.Context(), "minio", "server", "--quiet", "--address", address, dir+"/data")
	cmd.Env = []string{"HOME=" + dir, "MINIO_ROOT_USER=" + s3User, "MINIO_ROOT_PASSWORD=" + s3Password, "MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on"}
	ended, gone := spawn(t, cmd), false
	t.Cleanup(func() { <-ended })
	must.Await(t, "minio", func() bool {
		select {
		case <-ended:
			gone = true
		default:
		}
		answer, err := http.Head("http://" + address + "/minio/health/cluster")
		return gone || err == nil && answer.StatusCode == http.StatusOK
	})
	if gone {
		return fmt.Errorf("minio has ended: %v", cmd.ProcessState)
	}
	s.Client = must.Get(minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3User, s3Password, "")}))(t)
	return nil
}

// proxy, when troubled, throttles every third request, and cuts every third download short.
func (s *s3) proxy(to *url.URL) http.Handler {
	forward := httputil.NewSingleHostReverseProxy(to)
	forward.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }
	var downloads atomic.Int64
	forward.ModifyResponse = func(r *http.Response) error {
		if r.StatusCode != http.StatusPartialContent {
			return nil
		}
		s.sent.Add(r.ContentLength)
		if s.troubled.Load() && downloads.Add(1)%3 == 0 {
			r.Body = cutShort{io.LimitReader(r.Body, r.ContentLength/2+1), r.Body}
		}
		return nil
	}
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if s.troubled.Load() && s.requests.Add(1)%3 == 0 {
			http.Error(w, "<Error><Code>SlowDown</Code><Message>Please reduce your request rate.</Message></Error>", http.StatusServiceUnavailable)
		} else if s.deniesLocks.Load() && r.URL.Query().Has("retention") {
			http.Error(w, "<Error><Code>AccessDenied</Code></Error>", http.StatusForbidden)
		} else {
			forward.ServeHTTP(w, r)
		}
	})
}

type cutShort struct {
	io.Reader
	io.Closer
}

func (s *s3) env() []string {
	return []string{"AWS_ENDPOINT_URL_S3=" + s.url, "AWS_ACCESS_KEY_ID=" + s3User, "AWS_SECRET_ACCESS_KEY=" + s3Password, "AWS_SESSION_TOKEN=", "AWS_REGION="}
}

func (s *site) useS3(locking bool) *s3 {
	server := startS3(s.t, locking)
	s.target, s.env = "s3://"+bucket+"/a pair", server.env()
	return server
}

func TestABucketIsListedBeyondItsFirstPage(t *testing.T) {
	for _, setting := range startS3(t, false).env() {
		name, value, _ := strings.Cut(setting, "=")
		t.Setenv(name, value)
	}
	const objects = 1010
	b := must.Get(target.Open("s3://" + bucket))(t)
	var puts errgroup.Group
	puts.SetLimit(16)
	for i := range objects {
		puts.Go(func() error { return b.Put(t.Context(), fmt.Sprint("packs/", i), nil) })
	}
	must.Succeed(t, puts.Wait())
	if listed := must.Get(b.List(t.Context(), "packs"))(t); len(listed) != objects {
		t.Errorf("%d objects of %d are listed", len(listed), objects)
	}
}

func TestOneAccountComesFromATroubledBucketWithoutTheOthers(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	server := s.useS3(false)
	s.encrypt()
	var want [][]byte
	for range 5 {
		want = append(want, s.deliver(s.A, 0, 1000)...)
		s.deliver(s.A, 1, 1<<20, 400<<10, 400<<10)
	}
	server.troubled.Store(true)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	f.kill()
	s.emptyInbox(s.A, 0)
	s.awaitLink()

	s.refuses("--identity", s.A, "restore", "account", s.target, pair.User(0))
	server.sent.Store(0)
	says(t, s.read(s.A, "restore", "account", s.target, pair.User(0)), "5 messages restored")
	s.expectInbox(0, want)
	if server.sent.Load() > 1<<20 {
		t.Errorf("%d bytes were downloaded", server.sent.Load())
	}
	s.refuses("add --encrypt-to", s.A, "backup", "--follow", s.target, "--admin", s.bothSides())
}

func TestLocksAreRenewedAndTheFollowersOwnCredentialsEraseNothing(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	server, want := s.useS3(true), s.deliver(s.A, 0, 1000, 2000)
	f := s.follow("--keep", "2s")
	s.awaitCopy(s.A, s.B)
	versions := func(folder string) (all []minio.ObjectInfo) {
		for o := range server.ListObjectsIter(t.Context(), bucket, minio.ListObjectsOptions{Prefix: "a pair/" + folder, Recursive: true, WithVersions: true}) {
			must.Succeed(t, o.Err)
			all = append(all, o)
		}
		return all
	}
	lockedFor := func(o minio.ObjectInfo) time.Duration {
		_, until, err := server.GetObjectRetention(t.Context(), bucket, o.Key, o.VersionID)
		return time.Until(*must.Get(until, err)(t))
	}
	first, pack := versions("points")[0], versions("packs")[0]
	must.Await(t, "the first point to be pruned, once its lock has ended", func() bool { return versions("points")[0].Key != first.Key })
	must.Await(t, "the pack, which is older, to be locked still", func() bool { return lockedFor(pack) > 0 })

	// The second follower ousts the first. Its longer history leaves time for the attack.
	second := s.follow("--keep", "1h")
	<-f.ended
	says(t, f.log(), "run only one")
	must.Await(t, "all locks to be longer", func() bool { return strings.Contains(second.log(), "keeping the history") })
	s.awaitCopy(s.A, s.B)
	second.kill()
	for _, o := range versions("") {
		_ = server.RemoveObject(t.Context(), bucket, o.Key, minio.RemoveObjectOptions{VersionID: o.VersionID, GovernanceBypass: true}) // only if its lock has ended
		must.Get(server.PutObject(t.Context(), bucket, o.Key, strings.NewReader("junk"), 4, minio.PutObjectOptions{}))(t)
		must.Succeed(t, server.RemoveObject(t.Context(), bucket, o.Key, minio.RemoveObjectOptions{}))
	}
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, want)
}

func TestStatusWarnsWhileLocksCannotBeRenewed(t *testing.T) {
	t.Parallel()
	s := newSite(t, "")
	server := s.useS3(true)
	s.follow("--keep", "2s")
	for _, denied := range []bool{true, false} {
		server.deniesLocks.Store(denied)
		must.Await(t, "status to tell", func() bool {
			out, _ := s.run(s.A, "status")
			return strings.Contains(out, "off-site copy") && strings.Contains(out, "locks renewed") == denied
		})
	}
}

func TestAFollowerThatHangsHoldsUpNeitherMailNorCollection(t *testing.T) {
	t.Parallel()
	s := newSite(t, `keep_deleted = "0s"`)
	s.deliver(s.A, 0, 3<<20, 3<<20)
	f := s.follow()
	s.awaitCopy(s.A, s.B)
	must.Succeed(t, f.Signal(syscall.SIGSTOP))
	want := s.deliver(s.A, 1, 1000)
	s.deliver(s.A, 0, 3<<20) // which the follower will hear of, and never get
	s.emptyInbox(s.A, 0)
	must.Await(t, "the space to be freed", func() bool {
		p, _ := statusOf(s.A)
		return p.State == status.Linked && p.Sides[0].Stored+p.Sides[1].Stored < 1<<20
	})
	must.Succeed(t, f.Signal(syscall.SIGCONT))
	s.awaitCopy(s.A, s.B)
	s.burnDown("")
	s.restoreBoth()
	s.expectInbox(0, nil)
	s.expectInbox(1, want)
}
