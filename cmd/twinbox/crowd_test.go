package main

import (
	"crypto/tls"
	"fmt"
	"net"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestATLSSessionResumesOnThePeerAndAfterARestart(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	certFile, keyFile := pairtest.Certificate(t)
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("tls = { cert_file = %q, key_file = %q }\nimap.listen_tls = %q", certFile, keyFile, s.IMAPS)))
	}
	start(t, p.A, p.B)
	const name = "mail.example.test"
	visit := func(s *pair.Server, ticket *tls.ClientSessionState) (next *tls.ClientSessionState, resumed bool) {
		cache := tls.NewLRUClientSessionCache(1)
		cache.Put(name, ticket)
		secure := &tls.Config{ServerName: name, InsecureSkipVerify: true, ClientSessionCache: cache, VerifyConnection: func(c tls.ConnectionState) error {
			resumed = c.DidResume
			return nil
		}}
		must.Get(client.DialIMAPS(s.IMAPS, patience, secure))(t).Close()
		next, _ = cache.Get(name)
		return next, resumed
	}
	ticket, _ := visit(p.A, nil)
	resumesAt := func(s *pair.Server) bool {
		_, resumed := visit(s, ticket)
		return resumed
	}
	must.Await(t, "side b takes side a's ticket", func() bool { return resumesAt(p.B) })
	must.Succeed(t, p.A.Stop())
	start(t, p.A)
	must.Await(t, "side a takes the ticket of its last run", func() bool { return resumesAt(p.A) })
	must.Succeed(t, p.Stop())
	start(t, p.A, p.B)
	if resumesAt(p.A) || resumesAt(p.B) {
		t.Error("a key has outlived both processes")
	}
}

// With one core, a stop spreads these clients over six seconds.
func TestAStopSendsACrowdAwayGraduallyUntilASecondSignal(t *testing.T) {
	t.Parallel()
	const crowd = 1700
	p := pairtest.Start(t, pair.Options{Users: 2, Config: "mail_log = false", Env: []string{"GOMAXPROCS=1"}})
	var clients, stops errgroup.Group
	var gone atomic.Int64
	for i := range crowd {
		c := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
		defer c.Close()
		must.Succeed(t, c.Login(pair.User(i%2), pair.Password))
		must.Get(c.Idle())(t)
		clients.Go(func() error {
			defer gone.Add(1)
			last, _, err := c.Next(10 * patience)
			if last.Kind != "BYE" {
				return fmt.Errorf("a client got %v, and no BYE: %v", last, err)
			}
			return nil
		})
	}
	stops.Go(p.A.Stop)
	must.Await(t, "a client is sent away", func() bool { return gone.Load() > 0 })
	if conn, err := net.Dial("tcp", p.A.IMAP); err == nil {
		conn.Close()
		t.Error("a client that was sent away could come back to the side that is stopping")
	}
	stops.Go(p.A.Stop)
	must.Succeed(t, stops.Wait())
	must.Succeed(t, clients.Wait())
	if !strings.Contains(p.A.Log(), "sending the other clients away at once") {
		t.Errorf("the second signal found no clients to hurry:\n%s", p.A.Log())
	}
}

// Bug L46. It took deliveries at once, and held them until the link was up.
func TestARestartedSideIsLinkedWhenItsPortsOpen(t *testing.T) {
	t.Parallel()
	p := patientPair(t)
	awaitLink(t, p)
	must.Succeed(t, p.A.Stop())
	must.Await(t, "side b is alone", func() bool { return readyz(p.B) == "ready, alone" })
	p.Wire.SetDelay(25 * time.Millisecond)
	logged, began := len(p.A.Log()), time.Now()
	start(t, p.A)
	waitedEnough := time.Since(began) > time.Second
	must.Await(t, "side a logs its start", func() bool { return strings.Contains(p.A.Log()[logged:], "msg=serving") })
	before, _, _ := strings.Cut(p.A.Log()[logged:], "msg=serving")
	if !waitedEnough && !regexp.MustCompile("linked to the peer|cannot link").MatchString(before) {
		t.Errorf("side a took clients before it had tried its peer:\n%s", before)
	}
}
