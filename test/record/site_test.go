// Package record_test replaces the machines of a fleet's pair, with real servers, etcd and a router, under load.
package record_test

import (
	"context"
	"encoding/json"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/lab/wire"
)

const (
	users  = 8 // of whom each side is home to some
	name   = "p0000"
	hosted = "host = \"127.0.0.1\"\npeer.address = \"\"\n" // it registers its addresses, and finds its peer's in the record
)

// site is a pair, with a directory and a router. Its first machines are a and b.
type site struct {
	*fleet.Fleet
	t      *testing.T
	a, b   *machine
	wire   *wire.Wire // between those two, unless they are hosted
	router *front.Router
	ledger *ledger
}

// machine is a server, with its own way to the directory.
type machine struct {
	*pair.Server
	t           *testing.T
	toDirectory *wire.Wire
}

// prepare starts no server.
func prepare(t *testing.T, config string) *site {
	t.Parallel()
	f := must.Get(fleet.New(t.Context(), fleet.Options{Pairs: 1, Options: pairtest.WithDefaults(t, pair.Options{Users: users})}))(t)
	p := f.Pairs[0]
	t.Cleanup(func() {
		f.Close()
		pairtest.Review(t, p)
	})
	s := &site{Fleet: f, t: t, wire: p.Wire}
	s.a, s.b = s.configure(p.A, config), s.configure(p.B, config)
	s.router = must.Get(front.StartRouter(t.Context(), f.Command(context.Background(), "route")))(t)
	t.Cleanup(func() { s.router.Close() })
	s.ledger = newLedger(t, s.router)
	return s
}

// begin returns a pair that has its record and some mail, and takes more through the router.
func begin(t *testing.T, config string) *site {
	s := prepare(t, config)
	s.a.start()
	s.b.start()
	s.bothSafe(s.a, s.b)
	s.awaitReports()
	s.ledger.load(nil)
	s.ledger.awaitMore()
	return s
}

func (s *site) configure(server *pair.Server, config string) *machine {
	directory := strings.TrimPrefix(s.Endpoint, "http://")
	m := &machine{server, s.t, must.Get(wire.New(directory, directory))(s.t)}
	s.t.Cleanup(m.toDirectory.Close)
	must.Succeed(s.t, server.Configure(fmt.Sprintf("accounts = \"\"\npair = %q\ndirectory.endpoints = [\"http://%s\"]\npeer.key_file = %q\npeer.lease = \"1s\"\n%s",
		name, m.toDirectory.Address(wire.A), filepath.Join(filepath.Dir(s.Pairs[0].Accounts), "pair.key"), config)))
	return m
}

// newcomer returns an empty machine of one side, at ports of its own, which isn't running yet.
func (s *site) newcomer(side wire.Side, config string) *machine {
	return s.configure(pairtest.New(s.t, pair.Options{}).Servers()[side], config)
}

// peerFor starts a newcomer that knows where a machine is, though that has registered nothing.
func (s *site) peerFor(m *machine) *machine {
	return s.newcomer(m.Side.Other(), fmt.Sprintf("host = \"127.0.0.1\"\npeer.address = %q\n", m.Peer)).start()
}

func (m *machine) start() *machine {
	m.t.Helper()
	must.Succeed(m.t, m.Start())
	must.Succeed(m.t, m.WaitReady(m.t.Context()))
	return m
}

func (m *machine) do(args ...string) {
	m.t.Helper()
	if out, err := m.Command(m.t.Context(), args...); err != nil {
		m.t.Fatalf("twinbox %s: %v\n%s", args, err, out)
	}
}

// standing is a machine's own part of its status.
type standing struct {
	Error      string `json:"error"`
	Linked     bool   `json:"linked"`
	Replaced   bool   `json:"replaced"`
	HandedOver bool   `json:"handed_over"`
	StandingBy bool   `json:"standing_by"`
}

func (m *machine) await(what string, done func(standing) bool) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		var status struct{ Sides [2]standing }
		out, _ := m.Command(m.t.Context(), "status", "--json") // its exit status is the pair's health
		if err := json.Unmarshal(out, &status); err != nil || status.Sides[m.Side].Error != "" || !done(status.Sides[m.Side]) {
			return fmt.Errorf("waiting until %s: %s", what, out)
		}
		return nil
	})
}

func (m *machine) awaitApart() {
	m.t.Helper()
	m.await("it is apart", func(s standing) bool { return !s.Linked })
}

func (m *machine) awaitReplaced() {
	m.t.Helper()
	m.await("it knows that it is replaced", func(s standing) bool { return s.Replaced })
}

func (m *machine) awaitHandedOver() {
	m.t.Helper()
	m.await("it has handed over", func(s standing) bool { return s.HandedOver })
}

// says waits until its status has a phrase.
func (m *machine) says(phrase string) {
	m.t.Helper()
	must.Eventually(m.t, func() error {
		if out, _ := m.Command(m.t.Context(), "status"); !strings.Contains(strings.Join(strings.Fields(string(out)), " "), phrase) {
			return fmt.Errorf("status lacks %q:\n%s", phrase, out)
		}
		return nil
	})
}

func (s *site) bothSafe(x, y *machine) {
	s.t.Helper()
	for _, m := range []*machine{x, y} {
		m.await("it is linked", func(s standing) bool { return s.Linked })
		fleettest.AwaitReady(s.t, m.Admin)
		ctx, cancel := context.WithTimeout(s.t.Context(), patience)
		must.Succeed(s.t, watch.AwaitSafe(ctx, m.Admin))
		cancel()
	}
}

// shown is what `twinbox pair show` prints.
type shown struct {
	seating.Record
	Settled bool
	Reports [2]seating.Report
}

func (s *site) record() (r shown) {
	s.t.Helper()
	must.Succeed(s.t, json.Unmarshal([]byte(s.do("pair", "show", name, "--json")), &r))
	return r
}

func (s *site) do(args ...string) string {
	s.t.Helper()
	return must.Get(s.Run(s.t.Context(), "", args...))(s.t)
}

func (s *site) awaitReports() {
	s.t.Helper()
	must.Await(s.t, "both sides to report the record", func() bool {
		r := s.record()
		return r.Term != 0 && r.Reports[0].Term == r.Term && r.Reports[1].Term == r.Term && r.Reports[0].Sound && r.Reports[1].Sound
	})
}

// routesTo waits until the router names just these machines to an MTA, and gives each of them some logins.
func (s *site) routesTo(x, y *machine) {
	s.t.Helper()
	must.Eventually(s.t, func() error {
		logins := map[string]bool{}
		for i := range users {
			got, err := s.router.LMTP(pair.User(i))
			if err != nil || got != [2]string{x.LMTP, y.LMTP} && got != [2]string{y.LMTP, x.LMTP} {
				return fmt.Errorf("mail goes to %v, and not to %s and %s (%w)", got, x.LMTP, y.LMTP, err)
			}
			at, _ := s.router.IMAP(pair.User(i)) // a refusal counts for nobody
			logins[at] = true
		}
		if !logins[x.IMAP] || !logins[y.IMAP] {
			return fmt.Errorf("logins go to %v", logins)
		}
		return nil
	})
}

// end checks that the pair is these two, and has every change. Each former machine must first hand over by itself.
func (s *site) end(x, y *machine, former ...*machine) {
	s.t.Helper()
	s.bothSafe(x, y)
	s.routesTo(x, y)
	s.ledger.load(nil)
	s.ledger.awaitMore()
	s.ledger.rest()
	for _, m := range former {
		m.awaitHandedOver()
		m.Kill()
	}
	s.bothSafe(x, y)
	s.ledger.check(x)
	s.ledger.check(y)
}
