package pop3_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pires/go-proxyproto"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/pop3"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

// passwords lets anybody in with "a secret".
type passwords struct{ revoked atomic.Bool }

func (p *passwords) Confirm(auth.Grant) error {
	if p.revoked.Load() {
		return auth.ErrDenied
	}
	return nil
}

func (*passwords) Login(_ context.Context, _ net.Addr, user, _, password string) (auth.Grant, error) {
	if password != "a secret" {
		return auth.Grant{}, auth.ErrDenied
	}
	return auth.Grant{Account: auth.Account{Name: user}}, nil
}

func (*passwords) TakesTokens() bool { return true }

func (p *passwords) LoginWithToken(ctx context.Context, remote net.Addr, name, token string) (auth.Grant, error) {
	return p.Login(ctx, remote, name, "", "a "+token)
}

type server struct {
	*pop3.Server
	*testing.T
	store     backend.Store
	passwords passwords
	address   string
}

func serve(t *testing.T, store backend.Store, wrap func(net.Listener) net.Listener) *server {
	certificate := must.Get(tls.LoadX509KeyPair(pairtest.Certificate(t)))(t)
	s, l := &server{T: t, store: store}, nodetest.Listen(t)
	s.Server = pop3.NewServer(pop3.Options{Store: store, Auth: &s.passwords, Fairness: fairness.NewPool(fairness.Limits{}),
		TLS: &tls.Config{Certificates: []tls.Certificate{certificate}}, AccountConnections: 3, PlainFrom: func(from netip.Addr) bool { return from == plainProxy.Addr() }})
	t.Cleanup(func() { s.Shutdown(context.Background()) })
	if s.address = l.Addr().String(); wrap != nil {
		l = wrap(l)
	}
	go s.Serve(l)
	return s
}

func (s *server) deliver(texts ...string) {
	for _, text := range texts {
		body := must.Get(s.store.Receive(s.Context(), strings.NewReader(text)))(s.T)
		must.Succeed(s.T, s.store.Deliver(s.Context(), backend.Delivery{Account: "ann", Body: body}))
		body.Release()
	}
}

// holds checks INBOX as IMAP would see it.
func (s *server) holds(messages, unseen uint32) {
	s.Helper()
	account := s.store.Open("ann")
	defer account.Close()
	if got := must.Get(account.Status(s.Context(), mailbox.Inbox))(s.T); got.Messages != messages || got.Unseen != unseen {
		s.Errorf("INBOX has %d messages, %d of them unseen", got.Messages, got.Unseen)
	}
}

type client struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func (s *server) dial() *client {
	conn := must.Get(net.Dial("tcp", s.address))(s.T)
	s.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(time.Minute))
	c := &client{conn, s.T, bufio.NewReader(conn)}
	c.expect("+OK")
	return c
}

func (s *server) login() *client {
	s.Helper()
	c := s.dial()
	c.do("USER ann\r\nPASS a secret", "+OK", "+OK")
	return c
}

// do sends text, and expects lines. Those that are a status need only begin so.
func (c *client) do(text string, want ...string) (last string) {
	c.t.Helper()
	fmt.Fprintf(c, "%s\r\n", text) // a failure shows in what is read
	return c.expect(want...)
}

func (c *client) expect(lines ...string) (got string) {
	c.t.Helper()
	for _, want := range lines {
		got, _ = c.in.ReadString('\n')
		if status := strings.IndexAny(want, "+-") == 0; got != want+"\r\n" && !(status && strings.HasPrefix(got, want)) {
			c.t.Fatalf("got %q, want %q", got, want)
		}
	}
	return got
}

// rest returns what comes before the server hangs up.
func (c *client) rest() string {
	text, err := io.ReadAll(c.in)
	if timeout, ok := errors.AsType[net.Error](err); ok && timeout.Timeout() {
		c.t.Fatal("the server doesn't hang up")
	}
	return string(text)
}

func TestASessionOnEachSide(t *testing.T) {
	t.Parallel()
	nodeA, nodeB := nodetest.Pair(t)
	a, b := serve(t, nodeA, nil), serve(t, nodeB, nil)
	a.deliver("Subject: 1\r\n\r\n.\r\nend", "Subject: 2\r\n\r\n", "Subject: 3\r\n\r\n")
	c, other := a.login(), b.login()
	a.deliver("Subject: too late for both\r\n\r\n")
	c.do("stat", "+OK 3 48\r\n")
	c.do("RETR 1", "+OK 20 octets", "Subject: 1", "", "..", "end", ".")
	c.do("TOP 1 1", "+OK", "Subject: 1", "", "..", ".")
	c.do("DELE 1\r\nRSET\r\nDELE 2\r\nLIST", "+OK", "+OK", "+OK", "+OK", "1 20", "3 14", ".")
	for _, wrong := range []string{"RETR 2", "DELE 2", "UIDL 2", "LIST 0", "LIST 4", "RETR", "TOP 1", "TOP 1 -1", "USER ann", "STLS", ""} {
		c.do(wrong, "-ERR")
	}
	first, third := c.do("UIDL 1", "+OK 1 "), c.do("UIDL 3", "+OK 3 ")
	other.do("UIDL 1\r\nUIDL 3", first, third)
	b.holds(4, 4)

	c.do("RETR 3\r\nQUIT", "+OK", "Subject: 3", "", ".", "+OK")
	c.rest()
	b.holds(3, 2)
	other.do("STAT\r\nRETR 2\r\nDELE 2\r\nQUIT", "+OK 3 48", "-ERR The message has been deleted", "+OK", "+OK")
	b.login().do("UIDL 2", strings.Replace(third, "3", "2", 1))
}

func TestOnlyQuitDeletes(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, a, nil)
	s.deliver("Subject: 1\r\n\r\n")
	leaves, revoked, stopped := s.login(), s.login(), s.login()
	s.dial().do("USER ann\r\nPASS a secret", "+OK", "-ERR [IN-USE]")
	for _, c := range []*client{leaves, revoked, stopped} {
		c.do("DELE 1", "+OK")
	}
	fmt.Fprint(leaves, "QUIT")
	leaves.Close()
	s.passwords.revoked.Store(true)
	revoked.do("QUIT", "-ERR [AUTH]")
	revoked.rest()
	s.Shutdown(context.Background())
	stopped.rest()
	s.holds(1, 1)
}

// distant makes its connections come from another machine.
type distant struct{ net.Listener }

type distantConn struct{ net.Conn }

func (l distant) Accept() (net.Conn, error) {
	c, err := l.Listener.Accept()
	return distantConn{c}, err
}

func (distantConn) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 1)} }

func TestPasswordsNeedTLS(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, a, func(l net.Listener) net.Listener { return distant{l} })
	c, plain := s.dial(), base64.StdEncoding.EncodeToString([]byte("\x00ann\x00a secret"))
	c.do("CAPA", "+OK", "TOP", "UIDL", "RESP-CODES", "AUTH-RESP-CODE", "PIPELINING", "STLS", ".")
	c.do("USER ann\r\nPASS a secret\r\nAUTH PLAIN "+plain+"\r\nSTAT", "-ERR [AUTH]", "-ERR [AUTH]", "-ERR [AUTH]", "-ERR")

	c.do("STLS\r\nUSER injected", "+OK")
	c.Conn = tls.Client(c.Conn, &tls.Config{InsecureSkipVerify: true})
	c.in = bufio.NewReader(c.Conn)
	c.do("PASS a secret", "-ERR Give USER")
	c.do("USER ann\r\nPASS wrong\r\nPASS a secret", "+OK", "-ERR [AUTH]", "-ERR Give USER")
	c.do("AUTH PLAIN\r\n*", "+ ", "-ERR")
	c.do("AUTH PLAIN\r\n"+plain+"\r\nSTAT", "+ ", "+OK", "+OK 0 0")

	flood := s.dial()
	flood.do(strings.Repeat("x", 20_000))
	flood.rest()
}

func TestTokens(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	c := serve(t, a, nil).dial()
	bearing := func(token string) string {
		return "AUTH XOAUTH2 " + base64.StdEncoding.EncodeToString([]byte("user=ann\x01auth=Bearer "+token+"\x01\x01"))
	}
	c.do(bearing("wrong")+"\r\n", "+ ey", "-ERR [AUTH]")
	c.do(bearing("secret")+"\r\nSTAT", "+OK", "+OK 0 0")
}

// failing can't read past a message's first bytes, and can't delete.
type failing struct{ backend.Store }

type failingAccount struct{ backend.Account }

type failingReader struct{ backend.Reader }

func (s failing) Open(key string) backend.Account { return failingAccount{s.Store.Open(key)} }

func (a failingAccount) Read(ctx context.Context, e mailbox.Entry) (backend.Reader, error) {
	body, err := a.Account.Read(ctx, e)
	return failingReader{body}, err
}

func (failingAccount) Remove(context.Context, backend.Ref, []mailbox.UID) error {
	return backend.ErrUnavailable
}

func (r failingReader) ReadAt(p []byte, offset int64) (int, error) {
	if offset > 0 {
		return 0, backend.ErrUnavailable
	}
	return r.Reader.ReadAt(p, offset)
}

func TestAFailureIsNeverTakenForSuccess(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, failing{a}, nil)
	s.deliver("Subject: 1\r\n\r\n" + strings.Repeat("a line\r\n", 20_000))
	c := s.login()
	if c.do("RETR 1\r\nDELE 1\r\nQUIT", "+OK"); strings.ContainsAny(c.rest(), ".+-") {
		t.Error("the client could take half a message for all of it")
	}
	s.login().do("DELE 1\r\nQUIT", "+OK", "-ERR [SYS/TEMP]")
}

// hugeStore says that each INBOX has many more messages than it does.
type hugeStore struct{ backend.Store }

type hugeAccount struct{ backend.Account }

func (s hugeStore) Open(key string) backend.Account { return hugeAccount{s.Store.Open(key)} }

func (a hugeAccount) Select(ctx context.Context, name string) (backend.Status, backend.Index, error) {
	status, index, err := a.Account.Select(ctx, name)
	status.Messages = 600_000
	return status, index, err
}

func TestAHugeInboxIsListedForOneSessionAtATime(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, hugeStore{a}, nil)
	first, second := s.login(), s.dial()
	second.do("USER ann\r\nPASS a secret", "+OK", "-ERR [IN-USE]")
	second.rest()
	first.do("QUIT", "+OK")
	first.rest()
	must.Await(t, "the next session is let in", func() bool {
		c := s.dial()
		c.do("USER ann\r\nPASS a secret", "+OK")
		answer, _ := c.in.ReadString('\n')
		return strings.HasPrefix(answer, "+OK")
	})
}

// Bugs B1 and CL6.
func TestAPipelinedQuitDeletesOnlyMailThatHasArrived(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s, body := serve(t, a, nil), strings.Repeat("x", 600<<10)
	s.deliver("\r\n" + body)
	download := func() *client {
		c := s.login()
		must.Succeed(t, c.Conn.(*net.TCPConn).SetReadBuffer(64<<10))
		c.do("RETR 1\r\nDELE 1\r\nQUIT", "+OK")
		time.Sleep(time.Second) // the server's kernel takes it all meanwhile
		return c
	}
	download().Close()
	s.holds(1, 1)

	c := download()
	if c.do(""); !strings.Contains(c.rest(), body+"\r\n.\r\n") {
		t.Error("a stray line has cut the message short")
	}
	s.holds(0, 0)
}

// Bug LO4.
func TestAClientThatHasItsMailNeedNotWaitForItsQuit(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, a, nil)
	account := a.Open("ann")
	defer account.Close()
	for i := range 10 {
		s.deliver(fmt.Sprintf("\r\n%d\r\n", i))
		c := s.login()
		c.do("RETR 1", "+OK", "", fmt.Sprint(i), ".")
		c.do("DELE 1\r\nQUIT")
		c.Close()
		must.Await(t, "it is deleted", func() bool { return must.Get(account.Status(t.Context(), mailbox.Inbox))(t).Messages == 0 })
	}
}

// balanced passes each connection off as a proxy's.
type balanced struct{ net.Listener }

func (l balanced) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return proxyproto.NewConn(conn, proxyproto.WithPolicy(proxyproto.SKIP)), nil
}

// Bug KL5. The proxy's machine takes all at once, as this client's does.
func TestBehindAProxyOnlyAQuitThatHasWaitedForTheMailDeletes(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, a, func(l net.Listener) net.Listener { return balanced{l} })
	s.deliver("\r\nonly copy\r\n")
	mail, tooSoon := []string{"+OK", "", "only copy", "."}, "-ERR [SYS/TEMP]"

	c := s.login()
	c.do("CAPA", "+OK", "TOP", "UIDL", "RESP-CODES", "AUTH-RESP-CODE", "USER")
	c = s.login()
	c.do("RETR 1\r\nDELE 1\r\nQUIT", append(mail, "+OK", tooSoon)...)
	s.holds(1, 1)

	// Each command is a record of its own, and TLS reads ahead.
	c = s.dial()
	c.do("STLS", "+OK")
	held := &corked{Conn: c.Conn}
	c.Conn = tls.Client(held, &tls.Config{InsecureSkipVerify: true})
	c.in = bufio.NewReader(c.Conn)
	c.do("USER ann\r\nPASS a secret", "+OK", "+OK")
	held.cork = true
	c.do("RETR 1")
	c.do("DELE 1")
	held.cork = false
	c.do("QUIT", append(mail, "+OK", tooSoon)...)
	s.holds(1, 1)

	c = s.login()
	c.do("RETR 1", mail...)
	c.do("DELE 1\r\nQUIT", "+OK", "+OK Goodbye")
	s.holds(0, 0)
}

var plainProxy = netip.MustParseAddrPort("192.0.2.77:4000")

// viaPlainProxy makes each connection seem to come from a proxy that sends no header.
type viaPlainProxy struct{ net.Listener }

type fromPlainProxy struct{ net.Conn }

func (fromPlainProxy) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(plainProxy) }

func (l viaPlainProxy) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return fromPlainProxy{conn}, err
}

// Bug OG9.
func TestAHopThatMaySendPlainPasswordsCountsAsAProxy(t *testing.T) {
	t.Parallel()
	a, _ := nodetest.Pair(t)
	s := serve(t, a, func(l net.Listener) net.Listener { return viaPlainProxy{l} })
	s.deliver("\r\nonly copy\r\n")
	s.login().do("RETR 1\r\nDELE 1\r\nQUIT", "+OK", "", "only copy", ".", "+OK", "-ERR [SYS/TEMP]")
	s.holds(1, 1)
}

// corked keeps what is written until the cork is out.
type corked struct {
	net.Conn
	cork bool
	kept []byte
}

func (c *corked) Write(p []byte) (_ int, err error) {
	if c.kept = append(c.kept, p...); !c.cork {
		_, err = c.Conn.Write(c.kept)
		c.kept = nil
	}
	return len(p), err
}
