package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// tally is a ledger of what clients were told, on any machine.
type tally struct {
	t     *testing.T
	users int
	sent  atomic.Int64

	mu         sync.Mutex
	delivered  map[string]string // by subject, the user
	flagged    map[string]bool
	deleted    map[string]bool // false while it is only being tried
	uids       map[string]uint32
	subjects   map[string]string // by user and UID
	validities map[string]uint32
	served     map[*pair.Server]int
}

func newTally(t *testing.T, users int) *tally {
	return &tally{t: t, users: users, delivered: map[string]string{}, flagged: map[string]bool{}, deleted: map[string]bool{},
		uids: map[string]uint32{}, subjects: map[string]string{}, validities: map[string]uint32{}, served: map[*pair.Server]int{}}
}

func (l *tally) note(change func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	change()
}

func subjectOfFetched(m client.Message) string {
	return strings.TrimSpace(strings.TrimPrefix(string(m.Body), "Subject:"))
}

// read fails the test if a number has changed, and then runs work in the same session.
func (l *tally) read(s *pair.Server, user string, work func(*client.IMAP, []client.Message) error) error {
	c, err := client.DialIMAP(s.IMAP, patience)
	if err != nil {
		return err
	}
	defer c.Close()
	if err := c.Login(user, pair.Password); err != nil {
		return err
	}
	opened, err := c.Do("SELECT INBOX")
	if err != nil {
		return err
	}
	fetched, err := c.Do("UID FETCH 1:* (FLAGS BODY.PEEK[HEADER.FIELDS (SUBJECT)])")
	if err != nil {
		return err
	}
	shown := slices.DeleteFunc(fetched.Messages(), func(m client.Message) bool { return len(m.Body) == 0 })
	l.note(func() {
		f := opened.Folder()
		if was, seen := l.validities[user]; seen && was != f.UIDValidity || f.UIDNext > 30_000 {
			l.t.Errorf("%s had UIDVALIDITY %d, and has %+v", user, was, f)
		}
		l.validities[user] = f.UIDValidity
		for _, m := range shown {
			subject, number := subjectOfFetched(m), fmt.Sprint(user, " ", m.UID)
			if was, seen := l.uids[subject]; seen && was != m.UID {
				l.t.Errorf("%q had UID %d, and has %d", subject, was, m.UID)
			}
			if was, seen := l.subjects[number]; seen && was != subject {
				l.t.Errorf("%s was %q, and is %q", number, was, subject)
			}
			l.uids[subject], l.subjects[number] = m.UID, subject
		}
	})
	return work(c, shown)
}

// work delivers a message, and flags or deletes another. A few users are far busier than the rest.
func (l *tally) work(s *pair.Server) error {
	user, subject := pair.User(rand.IntN(1+rand.IntN(l.users))), fmt.Sprint("letter ", l.sent.Add(1))
	if err := deliver(s.LMTP, user, subject+"\r\n\r\n"+noise(20_000)); err != nil {
		return err
	}
	l.note(func() { l.delivered[subject], l.served[s] = user, l.served[s]+1 })
	return l.read(s, user, func(c *client.IMAP, shown []client.Message) error {
		if len(shown) == 0 {
			return nil
		}
		m := shown[rand.IntN(len(shown))]
		flag, done := `\Flagged`, l.flagged
		if rand.IntN(4) == 0 {
			flag, done = `\Deleted`, l.deleted
			l.note(func() { was := done[subjectOfFetched(m)]; done[subjectOfFetched(m)] = was })
		}
		_, err := c.Do("UID STORE %d +FLAGS.SILENT (%s)", m.UID, flag)
		if err == nil && flag == `\Deleted` {
			_, err = c.Do("UID EXPUNGE %d", m.UID)
		}
		l.note(func() { done[subjectOfFetched(m)] = done[subjectOfFetched(m)] || err == nil })
		return err
	})
}

// load keeps a machine busy, whether or not it runs. If it stays, it must refuse nothing.
func (l *tally) load(s *pair.Server, stays bool) (stop func()) {
	ctx, cancel := context.WithCancel(l.t.Context())
	var clients sync.WaitGroup
	for range 3 {
		clients.Go(func() {
			for sleep.For(ctx, 50*time.Millisecond) {
				if err := l.work(s); err != nil && stays {
					l.t.Errorf("the side that stays: %v", err)
				}
			}
		})
	}
	stop = func() {
		cancel()
		clients.Wait()
	}
	l.t.Cleanup(stop)
	return stop
}

func (l *tally) awaitWork(s *pair.Server) {
	var before, now int
	l.note(func() { before = l.served[s] })
	must.Await(l.t, "deliveries to a machine", func() bool {
		l.note(func() { now = l.served[s] })
		return now >= before+20
	})
}

// check is for when the load has ended.
func (l *tally) check(s *pair.Server) {
	copies := map[string]int{}
	for i := range l.users {
		must.Succeed(l.t, l.read(s, pair.User(i), func(_ *client.IMAP, shown []client.Message) error {
			for _, m := range shown {
				subject := subjectOfFetched(m)
				if copies[subject]++; copies[subject] > 1 || l.deleted[subject] || l.flagged[subject] && !slices.Contains(m.Flags, `\Flagged`) {
					l.t.Errorf("side %v has copy %d of %q, with %v; deleted: %v", s.Side, copies[subject], subject, m.Flags, l.deleted[subject])
				}
			}
			return nil
		}))
	}
	for subject := range l.delivered {
		if _, mayBeDeleted := l.deleted[subject]; copies[subject] == 0 && !mayBeDeleted {
			l.t.Errorf("side %v lacks %q", s.Side, subject)
		}
	}
}

// newMachine is a side b with nothing but its files.
func newMachine(t *testing.T, p *pair.Pair, users int, config string) *pair.Server {
	config += fmt.Sprintf("\npeer.key_file = %q\nadmin.peer = %q", filepath.Join(filepath.Dir(p.Accounts), "pair.key"), p.A.Admin)
	return pairtest.New(t, pair.Options{Users: users, Config: config}).B
}

func TestAPairChangesItsHardwareUnderLoad(t *testing.T) {
	t.Parallel()
	for name, standIn := range map[string]bool{"alone": false, "with a third machine": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const users, lease = 8, `peer.lease = "4s"`
			p := pairtest.Start(t, pair.Options{Users: users, StandIn: standIn, Config: lease})
			p.Wire.SetDelay(10 * time.Millisecond)
			config := lease
			if standIn {
				config += fmt.Sprintf("\nstand_in = [%q]", p.StandIn.Address)
			}
			next := newMachine(t, p, users, "")
			line := must.Get(wire.New(p.A.Peer, next.Peer))(t)
			t.Cleanup(line.Close)
			line.SetDelay(10 * time.Millisecond)
			must.Succeed(t, next.Configure(config+fmt.Sprintf("\npeer.address = %q\npeer.key_file = %q\nadmin.peer = %q",
				line.Address(wire.B), filepath.Join(filepath.Dir(p.Accounts), "pair.key"), p.A.Admin)))
			awaitCalm(t, p)
			l := newTally(t, users)
			stops := []func(){l.load(p.A, true), l.load(p.B, false), l.load(next, false)}
			l.awaitWork(p.B)

			expect(t, next, "seed", 0)
			l.awaitWork(p.B)
			began := time.Now()
			expect(t, p.B, "retire --yes", 0, "has retired, and its peer knows")
			retired := time.Now()
			expect(t, p.B, "status", 1, "has retired.* leave it running")
			expectOutOfService(t, p.B)
			if s := must.Get(admin.Client{Address: p.B.Admin}.Status(t.Context()))(t).Sides[1]; s.MayWipe || !s.Retired {
				t.Errorf("with no successor, the old machine says %+v", s.Wipe)
			}
			l.awaitWork(p.A)

			must.Succeed(t, p.A.Configure(config+fmt.Sprintf("\npeer.address = %q", line.Address(wire.A))))
			p.A.Reload()
			seated := time.Now()
			start(t, next)
			awaitStatus(t, p.A, "the pair is safe", func(p status.Pair) bool { return p.State == status.Linked })
			safe := time.Now()
			l.awaitWork(next)
			awaitStatus(t, p.B, "the old machine may be wiped", func(p status.Pair) bool { return p.Sides[1].MayWipe })
			t.Logf("retiring took %v, and from the new machine's start to two copies %v; %d deliveries", retired.Sub(began), safe.Sub(seated), l.sent.Load())

			must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe(), os.Remove(p.B.Witness)))
			for _, stop := range stops {
				stop()
			}
			awaitCalm(t, p)
			expect(t, next, "verify", 0, "whole and the same")
			l.check(p.A)
			p.A.Kill()
			l.check(next)
		})
	}
}

// The new machine can't reach its peer, so only that can make the link.
func TestThePeersAddressIsReloaded(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{})
	awaitCalm(t, p)
	must.Succeed(t, p.B.Stop())
	next := newMachine(t, p, 0, `peer.address = "127.0.0.1:1"`)
	must.Succeed(t, errors.Join(next.Start(), p.A.Configure(fmt.Sprintf("peer.address = %q\nadmin.peer = %q", next.Peer, next.Admin))))
	p.A.Reload()
	awaitCalm(t, p)
	if log := p.A.Log(); !strings.Contains(log, "applied=peer.address,admin.peer") || strings.Contains(log, "need a restart") {
		t.Error("side a doesn't say that it has applied the addresses")
	}
}

func TestAReceiptEndsWhenThePairCanNoLongerGiveIt(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Config: quickLease})
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "kept"))
	awaitCalm(t, p)
	expect(t, p.B, "retire --yes --dead-disk", 1, "stop the server first")
	expect(t, p.B, "account lock "+pair.User(1), 0) // which its peer must have first
	expect(t, p.B, "retire --yes", 0)
	next := newMachine(t, p, 0, fmt.Sprintf("%s\npeer.address = %q", quickLease, p.A.Peer))
	for range 2 {
		start(t, next)
		awaitStatus(t, p.B, "it may be wiped", func(p status.Pair) bool { return p.Sides[1].MayWipe })
		expect(t, p.B, "status --json", 1, `"may_wipe": ?true`)
		next.Kill()
		awaitStatus(t, p.B, "it may not be wiped", func(p status.Pair) bool { return p.Sides[1].Retired && !p.Sides[1].MayWipe })
	}

	// Its disk is not mounted.
	start(t, next)
	must.Succeed(t, errors.Join(p.B.Stop(), p.B.Wipe()))
	start(t, p.B)
	expect(t, p.B, "retire --yes", 0)
	expect(t, p.B, "status", 1, "keep its disk, as its data folder is empty")
	expect(t, p.B, "status --json", 1, `"may_wipe": ?false`)
}

// Bug RW1.
func TestACopyOfARetiredWitnessStrandsNoNewMachine(t *testing.T) {
	t.Parallel()
	for name, seeded := range map[string]bool{"seeded": true, "empty": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{Users: 1})
			next := newMachine(t, p, 1, fmt.Sprintf("peer.address = %q", p.A.Peer))
			l := newTally(t, 1)
			must.Succeed(t, l.work(p.A))
			awaitCalm(t, p)
			if seeded {
				expect(t, next, "seed", 0)
			}
			expect(t, p.B, "retire --yes", 0)
			must.Succeed(t, p.B.Stop())
			must.Succeed(t, os.MkdirAll(filepath.Dir(next.Witness), 0o700))
			must.Succeed(t, os.WriteFile(next.Witness, must.Get(os.ReadFile(p.B.Witness))(t), 0o600))
			if must.Succeed(t, next.Start()); !seeded {
				awaitStatusText(t, next, `delete\s+the\s+witness`)
				must.Succeed(t, errors.Join(next.Stop(), next.Wipe(), os.Remove(next.Witness), next.Start()))
			}
			awaitStatus(t, next, "the pair is safe", func(p status.Pair) bool { return p.State == status.Linked })
			l.check(next)
		})
	}
}
