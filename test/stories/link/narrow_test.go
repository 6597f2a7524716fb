package link_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Live mail takes a third of the link, and shares it by connection with a backlog that b's client has opened and one that nobody has.
func TestABacklogOnANarrowLinkHoldsUpNoOtherAccount(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const rate, size = 2 << 20, 16 << 10
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				r.Stop(b)
				for i := range 300 {
					r.Must(r.Send(a, "opened", fmt.Sprint(i), size))
					r.Must(r.Send(a, "backfilled", fmt.Sprint(i), size))
				}
				r.Wire.Limit(rate)
				r.Wire.SetRoundTrip(roundTrip)
				var mu sync.Mutex
				var longest time.Duration
				timed := func(err error, began time.Time) {
					mu.Lock()
					defer mu.Unlock()
					if longest = max(longest, time.Since(began)); err != nil {
						t.Error(err)
					}
				}
				stop := r.Every(3*size*time.Second/rate, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account, began := rig.AccountAt(i%2), time.Now()
						timed(r.Send(a, account, fmt.Sprint("live ", i), size), began)
						began = time.Now()
						timed(r.Status(a, account), began)
					})
				})
				r.Start(b)
				r.InTime(2*time.Second, "the first listing on b", func() error { return r.Current(b, "opened") })
				r.Must(r.Read(b, "opened"))
				r.Await("the backlog", func() bool { return r.Sides[a].Status().CaughtUp })
				stop()
				if longest > rig.LinkedBound {
					t.Errorf("a client of the side that had stayed up waited %v", longest)
				}
				r.ConvergeWithin(0)
			})
		})
	}
}

func TestALargeAccountsFactsLeaveANarrowLinksQueueShort(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const small = 8
		r.Pair()
		r.Stop(b)
		for i := range 2500 {
			r.Must(r.Send(a, "large", fmt.Sprint(i), 10))
		}
		for i := range small {
			r.Must(r.Send(a, fmt.Sprint("small", i), "new", 1000))
		}
		r.Wire.Limit(256 << 10)
		r.Wire.OneQueue.Store(true)
		r.Start(b)
		var owner sync.WaitGroup
		owner.Go(func() { _ = r.Status(b, "large") })
		time.Sleep(time.Second / 2)
		for i := range small {
			r.InTime(time.Second, "opening a small mailbox", func() error { return r.Read(b, fmt.Sprint("small", i)) })
		}
		owner.Wait()
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

func TestNewMailBeyondANarrowLinksMeansEndsNoLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, c := range []struct{ messages, size int }{{1, 1500 << 10}, {50, 30 << 10}} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			r.Wire.Limit(256 << 10)
			r.Wire.OneQueue.Store(true)
			var senders sync.WaitGroup
			for i := range c.messages {
				senders.Go(func() { r.Must(r.Send(a, "flooded", fmt.Sprint(i), c.size)) })
			}
			senders.Wait()
			r.Must(r.Send(a, "other", "new", 1000))
			if c.messages == 1 { // other mail takes its turn among many, but passes a long one
				r.InTime(2*time.Second, "reading other mail", func() error { return r.Read(b, "other") })
			}
			r.InTime(2*time.Second, "a listing", func() error { return r.Current(b, "other") })
			r.ConvergeWithin(0)
		})
	}
}

func TestBodiesAreCountedAsTheyComeAndDeletedOnesDoNotCross(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts, size = 40, 64 << 10
	for _, rebuild := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			if r.Pair(); !rebuild {
				r.Stop(b)
			}
			name := func(i int) string { return fmt.Sprint("u", 99-i) }
			for i := range accounts {
				r.Must(r.Send(a, name(i), "kept", size))
				r.Must(r.Send(a, name(i), "doomed", size))
				r.Must(r.Mark(a, name(i), "doomed", mailbox.Deleted))
			}
			if rebuild {
				r.Settle()
				r.Restore(b, vfs.NewCrashableMem())
			}
			r.Wire.Limit(1 << 20)
			before := r.Wire.Carried[0].Load() + r.Wire.Carried[1].Load()
			r.Start(b)
			r.Await("the facts", func() bool { return r.Sides[b].Status().Current })
			r.Await("half of the bodies", func() bool { return r.Sides[b].Status().Backlog.Lacking <= accounts/2 })
			if r.Sides[b].Status().Backlog.Lacking < accounts/4 {
				r.T.Error("the bodies were counted only when nearly all had come")
			}
			r.Await("the rest", func() bool { return r.Sides[a].Status().CaughtUp })
			if crossed := r.Wire.Carried[0].Load() + r.Wire.Carried[1].Load() - before; crossed > accounts*size*5/4 {
				r.T.Errorf("%d bytes crossed, so deleted mail did too", crossed)
			}
			r.Converge()
		})
	}
}

// a's backlog needs two seconds to cross. So does b's, if it has one.
func TestALittleBacklogOnANarrowLinkCostsLittleWaitAndHidesNothing(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const rate, messages = 1 << 20, 32
	for _, early := range []int{10, 2 * rate} {
		for home := range 2 {
			t.Run(fmt.Sprint(early, " bytes on b, home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					r.Pair()
					r.Stop(b)
					for i := range messages {
						r.Must(r.Send(a, account, fmt.Sprint("kept ", i), 2*rate/messages))
					}
					r.Wire.Cut()
					r.Wire.Limit(rate)
					r.Wire.SetRoundTrip(20 * time.Millisecond)
					r.Restart(b, r.Sides[b].FS)
					r.Must(r.Send(b, account, "early", early))
					r.Wire.Repair()
					r.Await("the link", func() bool { return r.Sides[a].Status().Linked })
					h := r.Sides[a].Open(account)
					defer h.Close()
					for due := messages + 1; !r.Sides[a].Status().CaughtUp; due++ {
						began := time.Now()
						status, err := h.Status(r.T.Context(), mailbox.Inbox)
						if err != nil || int(status.Messages) != due || time.Since(began) > rig.LinkedBound {
							t.Fatalf("after %v a shows %d of %d messages, with error %v", time.Since(began), status.Messages, due, err)
						}
						r.Must(r.Send(b, account, fmt.Sprint("live ", due), 10))
					}
					r.ConvergeWithin(0)
				})
			})
		}
	}
}

// The first bodies leave together and arrive together, so no ping finds anything ahead of it.
func TestANarrowLongLinkIsFilled(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const rate, size, seconds = 1 << 20, 64 << 10, 6
		r.Pair()
		r.Stop(b)
		for i := range seconds * rate / size {
			r.Must(r.Send(a, fmt.Sprint("m", i%20), fmt.Sprint(i), size))
		}
		r.Wire.Limit(rate)
		r.Wire.SetRoundTrip(250 * time.Millisecond)
		r.Start(b)
		r.Await("the link", func() bool { return r.Sides[a].Status().Linked })
		began := time.Now()
		r.Await("the backlog", func() bool { return r.Sides[a].Status().CaughtUp })
		if took := time.Since(began); took > seconds*time.Second*5/3 {
			t.Errorf("%d s of mail took %v", seconds, took)
		}
	})
}

// Clients of b are reading through many backlogs, each smaller than one live message.
func TestALargeLiveMessagePassesOpenedBacklogs(t *testing.T) {
	rig.Long(t)
	rig.AtEachHome(t, "restart", func(r *rig.Rig, account string) {
		r.Stop(b)
		const accounts = 40
		for i := range accounts * 16 {
			r.Must(r.Send(a, fmt.Sprint("m", i%accounts), fmt.Sprint(i), 64<<10))
		}
		r.Wire.Limit(8 << 20)
		r.Wire.SetRoundTrip(2 * time.Millisecond)
		r.Restart(b, r.Sides[b].FS)
		r.Await("the link", func() bool { return r.Sides[a].Status().Linked })
		r.Must(r.Read(a, account))
		var clients sync.WaitGroup
		defer clients.Wait()
		for i := range accounts {
			clients.Go(func() { r.Must(r.Read(b, fmt.Sprint("m", i))) })
		}
		time.Sleep(300 * time.Millisecond)
		r.KeepsTheLink(func() {
			began := time.Now()
			r.Must(r.Send(a, account, "live", 2<<20))
			acked := time.Since(began)
			r.Must(r.Status(a, account))
			if acked > rig.LinkedBound {
				r.T.Error("the delivery waited behind the backlogs")
			}
		})
	})
}

// Bug N10. On a narrow link with one queue, a burst holds up the heartbeats and keepalives that come behind it. At 16 KB/s the first window
// of a catch-up takes 4 s, and some pushed bodies 8. The link ended, though bytes were crossing all the while.

func burstOnANarrowLink(t *testing.T, messages int) {
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		time.Sleep(5 * time.Second)
		r.Wire.Limit(16 << 10)
		r.Wire.OneQueue.Store(true)
		r.KeepsTheLink(func() {
			var senders sync.WaitGroup
			for i := range messages {
				senders.Go(func() { r.Must(r.Send(a, fmt.Sprint("m", i), "burst", 20_000*(1-min(i%20, 1)))) })
			}
			senders.Wait()
			time.Sleep(time.Minute)
		})
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

// Bug N10.
func TestABurstEndsNoNarrowLink(t *testing.T) {
	t.Parallel()
	burstOnANarrowLink(t, 300)
}

// Bug N10. New work was not paced, so enough of it made a queue that outlasted any patience.
func TestABurstOfOverHalfAMinuteEndsNoNarrowLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	burstOnANarrowLink(t, 5000)
}

// Bug N10. Only signals cross, on a link too long for detours. A busy store's notices passed for a queue, and clients waited half a minute.
func TestNoticesThatCrossPromptlyKeepNoStuckLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.SetRoundTrip(450 * time.Millisecond)
		time.Sleep(rig.Bound)
		mail := r.Every(time.Second/200, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(a, fmt.Sprint("m", i%200), fmt.Sprint(i), 100)) })
		})
		time.Sleep(time.Second)
		r.Wire.HoldUpAllButSignals(a, 12*time.Second)
		time.Sleep(10 * time.Second)
		if r.Sides[b].Status().Linked {
			r.T.Error("the link lives")
		}
		mail()
		r.Wire.SetRoundTrip(0)
		r.Converge()
	})
}

// Bug W1. While a burst crosses a narrow link, the leases wait behind it, and so do the clients of every account. Bytes keep
// coming, so the link stays. A sender that dies meanwhile can't be told from one that lives until the queue is empty.
func TestABurstOnANarrowLinkDelaysNoClientOfAnotherAccount(t *testing.T) {
	rig.Long(t)
	const whileItCrosses = `([\d.]+|1m[1-3]?\d(\.\d+)?)s` // under 100 s
	if isolate.KnownBug(t, "W1", `a listing on b at \S+ took `+whileItCrosses+`, with error <nil>`) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		time.Sleep(5 * time.Second)
		r.Wire.Limit(16 << 10)
		r.Wire.OneQueue.Store(true)
		var senders sync.WaitGroup
		for i := range 1000 {
			senders.Go(func() { r.Must(r.Send(a, fmt.Sprint("m", i), "burst", 20_000*(1-min(i%20, 1)))) })
		}
		time.Sleep(rig.Bound)
		r.Promptly("a listing on b", func() error { return r.Current(b, "u0") })
		senders.Wait()
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

// Bug W2, a limit. Bodies are pushed by what the path was last seen to carry: a quarter of a second's worth. If it
// has become a hundred times narrower meanwhile, heartbeats wait behind them for longer than any reprieve.
func TestAPathThatHasNarrowedAHundredfoldIsSoonLinkedAgain(t *testing.T) {
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.SetRoundTrip(100 * time.Millisecond)
		time.Sleep(rig.Bound)
		burst := func(account string, pause time.Duration) {
			var senders sync.WaitGroup
			for i := range 60 {
				senders.Go(func() { r.Must(r.Send(a, account, fmt.Sprint(i), 50_000)) })
				time.Sleep(pause)
			}
			senders.Wait()
		}
		r.Wire.Limit(4 << 20)
		burst("wide", 25*time.Millisecond)
		r.Settle()
		r.Wire.Limit(16 << 10)
		r.Wire.OneQueue.Store(true)
		links := r.Sides[a].Status().Links
		burst("narrow", 0)
		time.Sleep(90 * time.Second) // for the path's queue to empty
		r.KeepsTheLink(func() { time.Sleep(time.Minute) })
		if ended := r.Sides[a].Status().Links - links; ended > 1 {
			r.T.Errorf("the link ended %d times", ended)
		}
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}

// Bug Z9. A guard for the fix of R7. It PASSES without any fix and with a right one, and fails if up to 64 KiB of messages are sent
// again beside the signals. On a narrow link the connection for rounds stands still without being stuck, the copies then hold up
// the heartbeats, and the link ends. A narrow link must never set the sides apart (promise 3).
func TestACatchUpBesideNewMailEndsNoNarrowLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, oneQueue := range []bool{false, true} {
		t.Run(fmt.Sprint("one queue ", oneQueue), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				r.Stop(b)
				for i := range 1500 {
					r.Must(r.Send(a, fmt.Sprint("m", i), "backlog", 20_000*(1-min(i%20, 1))))
				}
				r.Wire.Limit(16 << 10)
				r.Wire.OneQueue.Store(oneQueue)
				r.Restart(b, r.Sides[b].FS)
				r.AwaitLink()
				stop := r.Every(20*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { _ = r.Send(i%2, fmt.Sprint("live", i%200), fmt.Sprint(i), 0) })
				})
				r.KeepsTheLink(func() { time.Sleep(30 * time.Second) })
				r.Wire.Limit(0)
				stop()
			})
		})
	}
}

// Bug W1. A new link's first 128 KiB of bodies were pushed in the hope that it is wide.
func TestTheFirstLargeMessageOnANarrowLinkDelaysNoClientOfAnotherAccount(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		time.Sleep(5 * time.Second)
		r.Wire.Limit(22 << 10)
		r.Wire.OneQueue.Store(true)
		stop := r.Every(time.Second/2, func(_ int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Promptly("a listing on b", func() error { return r.Current(b, "u0") }) })
		})
		r.Must(r.Send(a, "m0", "large", 127_000))
		time.Sleep(15 * time.Second)
		stop()
		r.ConvergeWithin(0)
	})
}

// Bug W1. Its cure costs a wide link a round trip for its first large messages, and no more.
func TestAWideLinkSoonHasLargeBodiesPushed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Wire.SetRoundTrip(rig.FarAway)
		rig.Stock(r)
		account := rig.AccountAt(a)
		for i := range 10 {
			limit := rig.FarAway * 3 / 2
			if i < 2 {
				limit = rig.LinkedBound
			}
			r.InTime(limit, fmt.Sprint("delivery ", i), func() error { return r.Send(a, account, fmt.Sprint(i), 100_000) })
			time.Sleep(20 * time.Second)
		}
		r.ConvergeWithin(0)
	})
}
