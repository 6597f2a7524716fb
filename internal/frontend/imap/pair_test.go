package imap_test

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"net"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/fairness"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/namespace"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

const patience = time.Minute

func testLimits() imap.Limits { return imap.Limits{MessageSize: 1 << 20, CommandSize: 1 << 16} }

// passwords lets anybody in with "secret", at once.
type passwords struct{}

func (passwords) Holds(auth.Grant) bool { return true }

func (passwords) Confirm(auth.Grant) error { return nil }

func (passwords) Login(_ context.Context, _ net.Addr, user, authzid, password string) (auth.Grant, error) {
	switch {
	case password != "secret":
		return auth.Grant{}, auth.ErrDenied
	case user == "busy":
		return auth.Grant{}, auth.ErrBusy
	}
	name := cmp.Or(authzid, user)
	return auth.Grant{Account: cmp.Or(known[name], auth.Account{Name: name})}, nil
}

// known has the accounts that can share, or that have a quota. It is an auth.Source.
var known = accounts{"ann": {Name: "ann"}, "bob": {Name: "bob"}, "public": {Name: "public"},
	"few": {Name: "few", MessageQuota: 200}, "small": {Name: "small", Quota: 1024}}

type accounts map[string]auth.Account

func (all accounts) Find(name string) (auth.Record, error) {
	if a, found := all[name]; found {
		return auth.Record{Account: a}, nil
	}
	return auth.Record{}, auth.ErrUnknown
}

var sharing = namespace.Options{Accounts: auth.New(known), Between: func(_, _ string) bool { return true }, Public: func(string) string { return "public" }}

// pair is an IMAP server on each side of a real pair.
type pair struct{ sides [2]*side }

type side struct {
	*imap.Server
	store   backend.Store
	address string
	trust   *tls.Config
}

func startPair(t *testing.T, limits imap.Limits) *pair {
	a, b := nodetest.Pair(t)
	return serve(t, limits, a, b)
}

func serve(t testing.TB, limits imap.Limits, a, b backend.Store) *pair {
	return serveSharing(t, limits, fairness.Limits{}, a, b)
}

func serveSharing(t testing.TB, limits imap.Limits, allowances fairness.Limits, a, b backend.Store) *pair {
	certificate, err := tls.LoadX509KeyPair(pairtest.Certificate(t))
	if err != nil {
		t.Fatal(err)
	}
	trust := &tls.Config{RootCAs: x509.NewCertPool(), ServerName: "localhost"}
	trust.RootCAs.AddCert(certificate.Leaf)
	p := &pair{}
	for i, store := range []backend.Store{a, b} {
		s := &side{store: store, trust: trust}
		s.Server = imap.NewServer(imap.Options{Store: store, Auth: passwords{}, Limits: limits, Fairness: fairness.NewPool(allowances), Sharing: sharing,
			TLS: &tls.Config{Certificates: []tls.Certificate{certificate}}})
		t.Cleanup(func() { s.Close() })
		l := nodetest.Listen(t)
		s.address, p.sides[i] = l.Addr().String(), s
		go s.Serve(l)
	}
	return p
}

func (s *side) deliver(t testing.TB, text string) {
	t.Helper()
	body, err := s.store.Receive(t.Context(), strings.NewReader(text))
	if err != nil {
		t.Fatal(err)
	}
	defer body.Release()
	if err := s.store.Deliver(t.Context(), backend.Delivery{Account: "ann", Body: body}); err != nil {
		t.Fatal(err)
	}
}

type client struct {
	net.Conn
	t  testing.TB
	in *bufio.Reader
}

func (s *side) dial(t testing.TB) *client {
	conn, err := net.Dial("tcp", s.address)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { conn.Close() })
	return &client{Conn: conn, t: t, in: bufio.NewReader(conn)}
}

func (s *side) login(t testing.TB) *client {
	t.Helper()
	c := s.dial(t)
	c.do("LOGIN ann secret", "OK")
	return c
}

func (c *client) send(line string) {
	c.SetWriteDeadline(time.Now().Add(patience))
	c.Write([]byte(line + "\r\n")) // a failure shows in what is read next
}

func (c *client) read() (string, error) {
	c.SetReadDeadline(time.Now().Add(patience))
	line, err := c.in.ReadString('\n')
	return strings.TrimSuffix(line, "\r\n"), err
}

// await reads up to a line that starts with prefix, and returns all that it read.
func (c *client) await(prefix string) string {
	c.t.Helper()
	var all strings.Builder
	for {
		line, err := c.read()
		all.WriteString(line + "\n")
		if strings.HasPrefix(line, prefix) {
			return all.String()
		}
		if err != nil || strings.HasPrefix(line, "t ") {
			c.t.Fatalf("waiting for %q, got %q, %v", prefix, line, err)
		}
	}
}

// do runs a command, whose tagged response must start with status.
func (c *client) do(command, status string) string {
	c.t.Helper()
	c.send("t " + command)
	return c.await("t " + status)
}
