package node_test

// Once the peer is 250 ms behind, deliveries are acknowledged with only a notice. Unless their answers are kept
// back, an account's records can come faster than they cross. Each reader on the other side must wait for all that had been noticed
// when it came, so its wait grows for as long as the flood lasts.

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// floodAccount offers an account so many deliveries a second, on at most so many connections.
func floodAccount(t *testing.T, home, width, most int, perSecond time.Duration) {
	story(t, func(r *rig) {
		stock(r)
		account := accountAt(home)
		r.wire.limit(width)
		r.wire.oneQueue.Store(true)
		connections := make(chan struct{}, most) // the MTAs'; each waits for its answer
		flood := r.every(time.Second/perSecond, func(i int, clients *sync.WaitGroup) {
			select {
			case connections <- struct{}{}:
				clients.Go(func() {
					r.promptly("a delivery", func() error { return r.send(a, account, fmt.Sprint(i), 100) })
					<-connections
				})
			default:
			}
		})
		var longest [2]atomic.Int64
		stop := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() {
				began := time.Now()
				r.must(r.status(i%2, account))
				longest[i%2].Store(max(longest[i%2].Load(), int64(time.Since(began))))
			})
		})
		r.keepsTheLink(func() {
			time.Sleep(15 * time.Second)
			flood()
			stop()
		})
		for side := range longest {
			if waited := time.Duration(longest[side].Load()); waited > bound {
				r.t.Errorf("a STATUS on side %d waited %v", side, waited)
			}
		}
		r.wire.limit(0)
		r.convergeWithin(0)
	})
}

// An answer is kept back for 2.5 s at most, and in that time this link barely carries one delivery for each connection.
func TestBugR9AFloodedAccountsReadersDoNotWaitLong(t *testing.T) {
	skipIfRacing(t)
	for _, perSecond := range []time.Duration{20, 400} { // the first is the control
		for home := range 2 {
			t.Run(fmt.Sprint(int(perSecond), " a second, home ", home), func(t *testing.T) { floodAccount(t, home, 64<<10, 600, perSecond) })
		}
	}
}

// This link carries far less than that.
func TestBugR9ReadersDoNotWaitLongThoughAFloodHasMoreConnectionsThanTheLinkCarries(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	floodAccount(t, a, 16<<10, 600, 400)
}

func TestBugR9AFloodThatThePeerHasYetToReadIsSlowed(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.drips.Store(true)
		r.wire.holdUpAllButSignals(a, 5*time.Second)
		var senders sync.WaitGroup
		for i := range 100 {
			senders.Go(func() { r.promptly("a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 10) }) })
			time.Sleep(5 * time.Millisecond)
		}
		r.quickly("another account's", func() error { return r.send(a, "u1", "other", 10) })
		began := time.Now()
		r.promptly("the flood's next", func() error { return r.send(a, "u0", "next", 10) })
		if took := time.Since(began); took < 2*time.Second {
			r.t.Errorf("the flood's next delivery was answered after %v", took)
		}
		senders.Wait()
		r.convergeWithin(0)
	})
}

// Only the link slows a flood. A peer whose disk is slow reads all that it is sent.
func TestBugR9AFloodIsNotSlowedBesideASlowDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.lagBehind(time.Second)
		flood := r.every(time.Second/100, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.quickly("a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 100) }) })
		})
		r.keepsTheLink(func() { time.Sleep(3 * time.Second) })
		flood()
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}

// lagBehind makes each sync of b's bodies and metadata end late. For the metadata it delays the witness, which
// is written last: Pebble changes its log under a mutex, at which the fake clock would stand still.
func (r *rig) lagBehind(by time.Duration) {
	r.inject(func(side int, op errorfs.Op) error {
		if side == b && (syncs(op, bodies) || op.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(op.Path, "/state")) {
			time.Sleep(by)
		}
		return nil
	})
}

// The account always has many changes unconfirmed, but the link is wide. A long round trip, or a pause that was over, passed for a full one.
func TestBugR9ABusyAccountIsNotSlowedOnALinkThatHasRoom(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const ms = time.Millisecond
	for name, c := range map[string]struct{ roundTrip, pause, limit time.Duration }{
		"a long round trip":  {roundTrip: 300 * ms, limit: 1500 * ms},
		"a peer that pauses": {pause: 550 * ms, limit: 800 * ms},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				stock(r)
				r.wire.setRoundTrip(c.roundTrip)
				time.Sleep(bound)
				r.lagBehind(700 * ms)
				pauses := r.every(1370*ms, func(int, *sync.WaitGroup) { r.wire.holdUp(b, c.pause) })
				mail := r.every(time.Second/60, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { r.inTime(c.limit, "a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 100) }) })
				})
				r.keepsTheLink(func() { time.Sleep(6 * time.Second) })
				mail()
				pauses()
				r.fault.Store(nil)
				r.convergeWithin(0)
			})
		})
	}
}

// A pause makes the link crowded for a moment. Bodies that waited for any reason prolonged that, and beside a slow disk some always do.
func TestBugR9AFloodBesideASlowDiskIsNotSlowedForLongByOnePause(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.setRoundTrip(20 * time.Millisecond)
		time.Sleep(bound)
		r.lagBehind(time.Second)
		over := time.Now().Add(12 * time.Second)
		flood := r.every(time.Second/150, func(i int, clients *sync.WaitGroup) {
			limit := bound
			if time.Now().After(over) {
				limit = time.Second
			}
			clients.Go(func() { r.inTime(limit, "a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 10_000) }) })
		})
		r.keepsTheLink(func() {
			time.Sleep(2 * time.Second)
			r.wire.holdUp(a, 1500*time.Millisecond)
			time.Sleep(time.Until(over) + time.Second)
		})
		flood()
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}
