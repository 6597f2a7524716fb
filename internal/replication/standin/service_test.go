package standin

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

// served is a service that can be restarted, on a new port that its clients follow it to.
type served struct {
	*Service
	t       testing.TB
	fs      vfs.FS
	dir     string
	address atomic.Value
}

func startService(t testing.TB, fs vfs.FS, pairs ...Pair) *served {
	return startServiceIn(t, fs, "/stand-in", pairs...)
}

func startServiceIn(t testing.TB, fs vfs.FS, dir string, pairs ...Pair) *served {
	s := &served{t: t, fs: fs, dir: dir}
	s.restart(pairs...)
	t.Cleanup(func() { s.Close() })
	return s
}

func (s *served) restart(pairs ...Pair) {
	if s.Service != nil {
		s.address.Store("")
		must.Succeed(s.t, s.Close())
	}
	s.Service = must.Get(OpenService(ServiceOptions{FS: s.fs, Dir: s.dir}))(s.t)
	must.Succeed(s.t, s.Admit(pairs))
	l := must.Get(net.Listen("tcp", "127.0.0.1:0"))(s.t)
	s.address.Store(l.Addr().String())
	go s.Service.Serve(l)
}

func (s *served) dial(ctx context.Context, network, _ string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, network, s.address.Load().(string))
}

func (s *served) client(keys func() []string) *Client {
	c := NewClient(ClientOptions{Keys: keys, Dial: s.dial})
	s.t.Cleanup(c.Close)
	return c
}

func awaitAnswer(t *testing.T, k Keeper, want error) {
	t.Helper()
	must.Eventually(t, func() error {
		if _, err := k.List(t.Context()); !errors.Is(err, want) {
			return errors.Join(errors.New("not the answer that is due"), err)
		}
		return nil
	})
}

func TestAServiceKeepsItsPairsApartAndAdmitsNoOthers(t *testing.T) {
	one, two := Pair{Name: "one", Code: CodeOf("key 1"), Quota: 1 << 20}, Pair{Name: "two", Code: CodeOf("key 2"), Quota: 0}
	s := startService(t, vfs.NewMem(), one, two)
	first, second, stranger := s.client(having("key 1")), s.client(having("key 2")), s.client(having("key 3"))
	must.Succeed(t, Append(t.Context(), first, batch("a-1", 0, "n", "head")))
	wantList(t, second)
	wantEntries(t, second, "a-1", 0, ErrNoStream)
	wantError(t, Append(t.Context(), second, batch("a-1", 0, "n", "head")), ErrFull)
	wantError(t, Append(t.Context(), stranger, batch("a-1", 0, "n", "head")), ErrNotAdmitted)
	if pairs, strangers := s.Stats(); pairs[0].Batches != 1 || pairs[0].Streams != 1 || pairs[1].RefusedAsFull != 1 {
		t.Fatalf("counted %+v, and %d strangers", pairs, strangers)
	}

	two.Quota = 1 << 20
	must.Succeed(t, s.Admit([]Pair{two, {Name: "three", Code: CodeOf("key 3"), Quota: 1 << 20}}))
	must.Succeed(t, Append(t.Context(), second, batch("a-1", 0, "n", "another")))
	awaitAnswer(t, first, ErrNotAdmitted)
	awaitAnswer(t, stranger, nil)

	s.restart(one)
	awaitAnswer(t, first, nil)
	wantList(t, first, "a-1 head n 1")
}

func TestACodeDoesNotMakeASideAndItsPublicHalfDoesNotMakeAStandIn(t *testing.T) {
	code := CodeOf("key")
	side, secret := code.parts()
	s := startService(t, vfs.NewMem(), Pair{Name: "p", Code: code, Quota: 1 << 20})
	config := clientTLS([]string{"key"})
	config.GetClientCertificate = func(*tls.CertificateRequestInfo) (*tls.Certificate, error) {
		return new(trust.OfToken(secret).Certificate), nil
	}
	secure := tls.Client(must.Get(s.dial(t.Context(), "tcp", ""))(t), config)
	defer secure.Close()
	if _, err := secure.Read(make([]byte, 1)); err == nil {
		t.Fatal("the service talks to one who has only the code")
	}

	l := must.Get(tls.Listen("tcp", "127.0.0.1:0", trust.OfToken(string(side)).ServerTLS()))(t)
	defer l.Close()
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			_ = c.(*tls.Conn).Handshake()
			c.Close()
		}
	}()
	s.address.Store(l.Addr().String())
	awaitAnswer(t, s.client(having("key")), trust.ErrImpostor)
}

func TestAServiceFollowsAChangeOfKey(t *testing.T) {
	enrolled := Pair{Name: "p", Code: CodeOf("old"), Quota: 1 << 20}
	s := startService(t, vfs.NewMem(), enrolled)
	var keys atomic.Value
	keys.Store([]string{"old"})
	a := s.client(func() []string { return keys.Load().([]string) })
	must.Succeed(t, Append(t.Context(), a, batch("a-1", 0, "n", "head")))
	onlyOld, onlyNew := s.client(having("old")), s.client(having("new"))
	awaitAnswer(t, onlyNew, ErrNotAdmitted)

	keys.Store([]string{"new", "old"})
	awaitAnswer(t, onlyNew, nil) // and as that has dropped the old key,
	awaitAnswer(t, onlyOld, ErrNotAdmitted)
	must.Succeed(t, Append(t.Context(), a, batch("a-1", 1, "", "x")))

	s.restart(enrolled)
	awaitAnswer(t, onlyNew, nil)
	awaitAnswer(t, a, nil)
	awaitAnswer(t, onlyOld, ErrNotAdmitted)

	must.Succeed(t, s.Admit([]Pair{{Name: "p", Code: CodeOf("third"), Quota: 1 << 20}})) // the operator has the last word
	awaitAnswer(t, onlyNew, ErrNotAdmitted)
	wantList(t, s.client(having("third")), "a-1 head n 2")
}

// Bug GK7.
func TestEnrollingAgainTakesAChangeOfKeyBack(t *testing.T) {
	enrolled := Pair{Name: "p", Code: CodeOf("old"), Quota: 1 << 20}
	s := startService(t, vfs.NewMem(), enrolled)
	for _, enrolment := range []string{"first", "second"} {
		wantList(t, s.client(having("new", "old")))
		wantList(t, s.client(having("new")))
		s.restart(enrolled)
		awaitAnswer(t, s.client(having("old")), ErrNotAdmitted)
		enrolled.Enrolment = enrolment
		must.Succeed(t, s.Admit([]Pair{enrolled}))
		wantList(t, s.client(having("old")))
		awaitAnswer(t, s.client(having("new")), ErrNotAdmitted)
	}
}

func TestASideThatHasNotGotTheNewKeyYetIsStillAdmitted(t *testing.T) {
	enrolled := Pair{Name: "p", Code: CodeOf("old"), Quota: 1 << 20}
	s := startService(t, vfs.NewMem(), enrolled)
	wantList(t, s.client(having("new", "old")))
	s.restart(enrolled)
	wantList(t, s.client(having("old")))
	wantList(t, s.client(having("new")))
}

func TestAHungDiskHoldsNobodyBeyondHisContext(t *testing.T) {
	var hung atomic.Bool
	reached, resume := make(chan struct{}), make(chan struct{})
	s := startService(t, watched(vfs.NewMem(), func(op errorfs.Op) error {
		if isSync(op) && hung.Swap(false) {
			close(reached)
			<-resume
		}
		return nil
	}), Pair{Name: "p", Code: CodeOf("key"), Quota: 1 << 20})
	release := sync.OnceFunc(func() { close(resume) })
	defer release()
	c := s.client(having("key"))
	must.Succeed(t, Append(t.Context(), c, batch("a-1", 0, "n", "head")))
	hung.Store(true)
	ctx, cancel := context.WithCancel(t.Context())
	wait := c.Begin(ctx, batch("a-1", 1, "", "x"))
	<-reached
	wantList(t, c, "a-1 head n 1")
	cancel()
	wantError(t, wait(), context.Canceled)
	release()
	must.Succeed(t, Append(t.Context(), c, batch("a-1", 2, "", "y")))
}

func init() {
	Calls["test"] = func(_ context.Context, t Tenant, request []byte) ([]byte, error) {
		return append([]byte(t.Dir+" "), request...), nil
	}
}

func TestACallReachesItsHandlerThoughTheQuotaIsUsedUp(t *testing.T) {
	c := startService(t, vfs.NewMem(), Pair{Name: "p", Code: CodeOf("key"), Quota: 0}).client(having("key"))
	if got := must.Get(c.Call(t.Context(), "test", []byte("hello")))(t); string(got) != "/stand-in/p hello" {
		t.Fatalf("got %q", got)
	}
	_, err := c.Call(t.Context(), "of a later release", nil)
	wantError(t, err, ErrInvalid)
}

func FuzzRequest(f *testing.F) {
	for _, m := range []message{{askAppend, 2, "a-1", []byte("n"), [][]byte{{1}}}, {kind: askList}, {kind: askRead, name: "a-1"}, {kind: askDrop, number: 2, name: "a-1"}} {
		f.Add(m.bytes())
	}
	f.Fuzz(func(t *testing.T, request []byte) {
		folder := open(t, vfs.NewMem(), 1<<20)
		must.Succeed(t, Append(t.Context(), folder, batch("a-1", 0, "n", "head", "x")))
		must.Get(parseMessage(Answer(t.Context(), folder, request)))(t)
		if _, m, err := receive(bytes.NewReader(request), new([]byte)); err == nil {
			must.Get(parseMessage(m.bytes()))(t)
		}
	})
}

func FuzzAnswer(f *testing.F) {
	folder := open(f, vfs.NewMem(), 1<<20)
	must.Succeed(f, Append(f.Context(), folder, batch("a-1", 0, "n", "head", "x")))
	for _, m := range []message{{kind: askList}, {kind: askRead, name: "a-1"}, {kind: askDrop, name: "a-1"}} {
		f.Add(Answer(f.Context(), folder, m.bytes()))
	}
	f.Fuzz(func(t *testing.T, answer []byte) { // one that is given to every request must not keep a caller for ever
		k := Over(func(context.Context, []byte) ([]byte, error) { return answer, nil })
		_, _ = k.List(t.Context())
		_, _ = read(t, k, "a-1", 0)
		if got, _ := read(t, Seal(k, having("key")), "a-1", 0); len(got) > 0 {
			t.Fatalf("opened %q", got)
		}
	})
}
