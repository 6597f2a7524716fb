package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Live mail takes a third of the link, and shares it by connection with a backlog that b's client has opened and one that nobody has.
func TestABacklogOnANarrowLinkHoldsUpNoOtherAccount(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const rate, size = 2 << 20, 16 << 10
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				r.stop(b)
				for i := range 300 {
					r.must(r.send(a, "opened", fmt.Sprint(i), size))
					r.must(r.send(a, "backfilled", fmt.Sprint(i), size))
				}
				r.wire.limit(rate)
				r.wire.setRoundTrip(roundTrip)
				var mu sync.Mutex
				var longest time.Duration
				timed := func(err error, began time.Time) {
					mu.Lock()
					defer mu.Unlock()
					if longest = max(longest, time.Since(began)); err != nil {
						t.Error(err)
					}
				}
				stop := r.every(3*size*time.Second/rate, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account, began := accountAt(i%2), time.Now()
						timed(r.send(a, account, fmt.Sprint("live ", i), size), began)
						began = time.Now()
						timed(r.status(a, account), began)
					})
				})
				r.start(b)
				r.inTime(2*time.Second, "the first listing on b", func() error { return r.current(b, "opened") })
				r.must(r.read(b, "opened"))
				r.await("the backlog", func() bool { return r.sides[a].Status().CaughtUp })
				stop()
				if longest > linkedBound {
					t.Errorf("a client of the side that had stayed up waited %v", longest)
				}
				r.convergeWithin(0)
			})
		})
	}
}

func TestALargeAccountsFactsLeaveANarrowLinksQueueShort(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const small = 8
		r.pair()
		r.stop(b)
		for i := range 2500 {
			r.must(r.send(a, "large", fmt.Sprint(i), 10))
		}
		for i := range small {
			r.must(r.send(a, fmt.Sprint("small", i), "new", 1000))
		}
		r.wire.limit(256 << 10)
		r.wire.oneQueue.Store(true)
		r.start(b)
		var owner sync.WaitGroup
		owner.Go(func() { _ = r.status(b, "large") })
		time.Sleep(time.Second / 2)
		for i := range small {
			r.inTime(time.Second, "opening a small mailbox", func() error { return r.read(b, fmt.Sprint("small", i)) })
		}
		owner.Wait()
		r.wire.limit(0)
		r.convergeWithin(0)
	})
}

func TestNewMailBeyondANarrowLinksMeansEndsNoLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, c := range []struct{ messages, size int }{{1, 1500 << 10}, {50, 30 << 10}} {
		story(t, func(r *rig) {
			r.pair()
			r.wire.limit(256 << 10)
			r.wire.oneQueue.Store(true)
			var senders sync.WaitGroup
			for i := range c.messages {
				senders.Go(func() { r.must(r.send(a, "flooded", fmt.Sprint(i), c.size)) })
			}
			senders.Wait()
			r.must(r.send(a, "other", "new", 1000))
			if c.messages == 1 { // other mail takes its turn among many, but passes a long one
				r.inTime(2*time.Second, "reading other mail", func() error { return r.read(b, "other") })
			}
			r.inTime(2*time.Second, "a listing", func() error { return r.current(b, "other") })
			r.convergeWithin(0)
		})
	}
}

func TestBodiesAreCountedAsTheyComeAndDeletedOnesDoNotCross(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const accounts, size = 40, 64 << 10
	for _, rebuild := range []bool{false, true} {
		story(t, func(r *rig) {
			if r.pair(); !rebuild {
				r.stop(b)
			}
			name := func(i int) string { return fmt.Sprint("u", 99-i) }
			for i := range accounts {
				r.must(r.send(a, name(i), "kept", size))
				r.must(r.send(a, name(i), "doomed", size))
				r.must(r.mark(a, name(i), "doomed", mailbox.Deleted))
			}
			if rebuild {
				r.settle()
				r.restore(b, vfs.NewCrashableMem())
			}
			r.wire.limit(1 << 20)
			before := r.wire.carried[0].Load() + r.wire.carried[1].Load()
			r.start(b)
			r.await("the facts", func() bool { return r.sides[b].Status().Current })
			r.await("half of the bodies", func() bool { return r.sides[b].Status().Backlog.Lacking <= accounts/2 })
			if r.sides[b].Status().Backlog.Lacking < accounts/4 {
				r.t.Error("the bodies were counted only when nearly all had come")
			}
			r.await("the rest", func() bool { return r.sides[a].Status().CaughtUp })
			if crossed := r.wire.carried[0].Load() + r.wire.carried[1].Load() - before; crossed > accounts*size*5/4 {
				r.t.Errorf("%d bytes crossed, so deleted mail did too", crossed)
			}
			r.converge()
		})
	}
}

// a's backlog needs two seconds to cross. So does b's, if it has one.
func TestALittleBacklogOnANarrowLinkCostsLittleWaitAndHidesNothing(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const rate, messages = 1 << 20, 32
	for _, early := range []int{10, 2 * rate} {
		for home := range 2 {
			t.Run(fmt.Sprint(early, " bytes on b, home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.pair()
					r.stop(b)
					for i := range messages {
						r.must(r.send(a, account, fmt.Sprint("kept ", i), 2*rate/messages))
					}
					r.wire.cut()
					r.wire.limit(rate)
					r.wire.setRoundTrip(20 * time.Millisecond)
					r.restart(b, r.sides[b].disk)
					r.must(r.send(b, account, "early", early))
					r.wire.repair()
					r.await("the link", func() bool { return r.sides[a].Status().Linked })
					h := r.sides[a].Open(account)
					defer h.Close()
					for due := messages + 1; !r.sides[a].Status().CaughtUp; due++ {
						began := time.Now()
						status, err := h.Status(r.t.Context(), mailbox.Inbox)
						if err != nil || int(status.Messages) != due || time.Since(began) > linkedBound {
							t.Fatalf("after %v a shows %d of %d messages, with error %v", time.Since(began), status.Messages, due, err)
						}
						r.must(r.send(b, account, fmt.Sprint("live ", due), 10))
					}
					r.convergeWithin(0)
				})
			})
		}
	}
}

// The first bodies leave together and arrive together, so no ping finds anything ahead of it.
func TestANarrowLongLinkIsFilled(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const rate, size, seconds = 1 << 20, 64 << 10, 6
		r.pair()
		r.stop(b)
		for i := range seconds * rate / size {
			r.must(r.send(a, fmt.Sprint("m", i%20), fmt.Sprint(i), size))
		}
		r.wire.limit(rate)
		r.wire.setRoundTrip(250 * time.Millisecond)
		r.start(b)
		r.await("the link", func() bool { return r.sides[a].Status().Linked })
		began := time.Now()
		r.await("the backlog", func() bool { return r.sides[a].Status().CaughtUp })
		if took := time.Since(began); took > seconds*time.Second*5/3 {
			t.Errorf("%d s of mail took %v", seconds, took)
		}
	})
}

// Clients of b are reading through many backlogs, each smaller than one live message.
func TestALargeLiveMessagePassesOpenedBacklogs(t *testing.T) {
	skipIfRacing(t)
	atEachHome(t, "restart", func(r *rig, account string) {
		r.stop(b)
		const accounts = 40
		for i := range accounts * 16 {
			r.must(r.send(a, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 64<<10))
		}
		r.wire.limit(8 << 20)
		r.wire.setRoundTrip(2 * time.Millisecond)
		r.restart(b, r.sides[b].disk)
		r.await("the link", func() bool { return r.sides[a].Status().Linked })
		r.must(r.read(a, account))
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := range accounts {
			clients.Go(func() { r.must(r.read(b, fmt.Sprint("m", i))) })
		}
		time.Sleep(300 * time.Millisecond)
		r.keepsTheLink(func() {
			began := time.Now()
			r.must(r.send(a, account, "live", 2<<20))
			acked := time.Since(began)
			r.must(r.status(a, account))
			if acked > linkedBound {
				r.t.Error("the delivery waited behind the backlogs")
			}
		})
	})
}
