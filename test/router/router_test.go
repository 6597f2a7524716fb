// Package router_test uses `twinbox route` as a fleet's front door, with real processes.
package router_test

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/support/client"
)

const (
	patience = time.Minute
	behind   = "imap.proxy_from = ['127.0.0.1']\npop3.proxy_from = ['127.0.0.1']\nsieve.proxy_from = ['127.0.0.1']\n"
	// elsewhere is a client's address that is not the router's.
	elsewhere = "127.0.0.9"
)

var anyCertificate = &tls.Config{InsecureSkipVerify: true}

// site is a fleet behind a router.
type site struct {
	*fleet.Fleet
	t         *testing.T
	users     int // of each pair
	router    *front.Router
	at        map[string]string // by flag
	cert, key string
}

func newSite(t *testing.T, pairs int, o pair.Options) *site {
	s := &site{t: t, users: o.Users, at: map[string]string{}, Fleet: fleettest.Start(t, fleet.Options{Pairs: pairs, Options: o})}
	s.cert, s.key = pairtest.Certificate(t)
	for _, flag := range []string{"imap", "imaps", "pop3", "pop3s", "sieve", "quota"} {
		s.at[flag] = must.Get(ports.Reserve())(t)
	}
	return s
}

// launch starts a router.
func (s *site) launch(flags ...string) {
	for flag, address := range s.at {
		flags = append(flags, "--"+flag, address)
	}
	cmd := s.Command(context.Background(), append([]string{"route", "--cert", s.cert, "--key", s.key}, flags...)...)
	cmd.Path = pairtest.Program(s.t) // the servers' may be older
	router := must.Get(front.StartRouter(s.t.Context(), cmd))(s.t)
	s.t.Cleanup(func() {
		if output := router.Close(); s.t.Failed() || strings.Contains(output, "DATA RACE") || strings.Contains(output, "crashed") {
			s.t.Errorf("the router printed:\n%s", output)
		}
	})
	s.router = router
}

// route also waits until a login can pass.
func (s *site) route(flags ...string) {
	s.launch(flags...)
	for i := range s.Pairs {
		must.Eventually(s.t, func() error {
			c, err := s.logIn(pair.User(i * s.users))
			if err == nil {
				c.Close()
			}
			return err
		})
	}
}

func (s *site) logIn(user string) (*client.IMAP, error) {
	c, err := client.DialIMAPS(s.at["imaps"], patience, anyCertificate)
	if err != nil {
		return nil, err
	}
	if err := c.Login(user, pair.Password); err != nil {
		c.Close()
		return nil, err
	}
	return c, nil
}

func (s *site) home(u int) *pair.Server {
	return s.Pairs[u/s.users].Servers()[mailbox.Home(pair.User(u))]
}

func (s *site) deliver(u int, message string) {
	mta := must.Get(client.DialLMTP(s.home(u).LMTP, patience))(s.t)
	defer mta.Close()
	must.Succeed(s.t, mta.Deliver("ann@example.org", pair.User(u), []byte(message)))
}

func (s *site) page(path string) string {
	response := must.Get(http.Get("http://" + s.router.HTTP + path))(s.t)
	defer response.Body.Close()
	return string(must.Get(io.ReadAll(response.Body))(s.t))
}

// talk is a connection that says just what a test does.
type talk struct {
	net.Conn
	t  *testing.T
	in *bufio.Reader
}

func dial(t *testing.T, from, address string) *talk {
	conn := must.Get((&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(from)}}).Dial("tcp", address))(t)
	t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return &talk{conn, t, bufio.NewReader(conn)}
}

func (c *talk) secure() *talk {
	c.Conn = tls.Client(c.Conn, anyCertificate)
	c.in.Reset(c.Conn)
	return c
}

// say sends lines, if any, and returns the first answer that begins with one of some alternatives, such as "+|a ".
func (c *talk) say(lines, until string) string {
	c.t.Helper()
	if lines != "" {
		fmt.Fprintf(c, "%s\r\n", lines)
	}
	for heard := ""; ; {
		line, err := c.in.ReadString('\n')
		if heard += line; err != nil {
			c.t.Fatalf("after %.200q came %.2000q and %v, but no %q", lines, heard, err, until)
		}
		for start := range strings.SplitSeq(until, "|") {
			if strings.HasPrefix(line, start) {
				return strings.TrimSpace(line)
			}
		}
	}
}

func encode(text string) string { return base64.StdEncoding.EncodeToString([]byte(text)) }

func expect(t *testing.T, what, got, start string) {
	t.Helper()
	if !strings.HasPrefix(got, start) {
		t.Errorf("%s: got %q, want %q", what, got, start)
	}
}
