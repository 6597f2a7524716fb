package catchup_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// returnToABacklog restarts b after a has served alone, and has taken mail that needs half a
// minute to cross. Before the link is up, b has run for a while and taken a delivery of some size.
func returnToABacklog(r *rig.Rig, account string, while time.Duration, early int) {
	const messages, size = 30, 1 << 20
	rig.Stock(r)
	r.Stop(b)
	for i := range messages {
		r.Must(r.Send(a, account, fmt.Sprint("kept ", i), size))
	}
	r.Must(r.Read(a, account))
	r.Wire.Cut()
	r.Wire.Limit(size)
	r.Restart(b, r.Sides[b].FS)
	r.Must(r.Send(b, account, "early", early))
	time.Sleep(while)
	r.Wire.Repair()
	r.Await("the link", func() bool { return r.Sides[b].Status().Linked })
	time.Sleep(time.Second)
}

func TestASideThatWasDownShowsAllMailWhileABacklogCrosses(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		while       time.Duration
		early, live int
	}{
		"much live mail":  {while: rig.Bound, early: 10, live: 300},
		"a large message": {early: 5 << 20},
	} {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					returnToABacklog(r, account, c.while, c.early)
					var senders sync.WaitGroup
					for i := range c.live {
						senders.Go(func() {
							r.Quickly("a delivery", func() error { return r.Send(b, account, fmt.Sprint("live ", i), 10) })
						})
					}
					senders.Wait()
					r.KeepsTheLink(func() {
						r.Quickly("a listing on b", func() error { return r.Current(b, account) })
						r.Quickly("a listing on a", func() error { return r.Current(a, account) })
						r.Must(r.Read(b, account))
						r.Promptly("a read on a", func() error { return r.Read(a, account) })
						r.ConvergeWithin(0)
					})
				})
			})
		}
	}
}

// Each hold-up is shorter than peer.wait, since a peer that is further behind is not waited for.
// Where signals still cross, a side that did not wait would answer as soon as the peer had its notice.
func TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, c := range map[string]struct {
		holdUp      func(*rig.Wire, int, time.Duration)
		while, wait time.Duration
	}{
		"all is held up":                  {holdUp: (*rig.Wire).HoldUp, while: time.Second / 5},
		"signals cross":                   {holdUp: (*rig.Wire).HoldUpAllButSignals, while: time.Second / 5},
		"all is held up, and a long wait": {holdUp: (*rig.Wire).HoldUp, while: time.Second / 2, wait: time.Second},
		"signals cross, and a long wait":  {holdUp: (*rig.Wire).HoldUpAllButSignals, while: time.Second / 2, wait: time.Second},
	} {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					r.Tweak = func(o *node.Options) { o.Wait = c.wait }
					returnToABacklog(r, account, 0, 10)
					for i := range 5 {
						r.Must(r.Send(b, account, fmt.Sprint("live ", i), 64<<10))
					}
					c.holdUp(&r.Wire, b, c.while)
					r.Must(r.Send(b, account, "last", 10))
					r.Wire.Cut()
					r.Restore(b, vfs.NewCrashableMem())
					r.Wire.Limit(0)
					r.Wire.Repair()
					r.Start(b)
					r.Converge()
				})
			})
		}
	}
}

func TestAReaderSeesAllOfABacklogThatIsNumberedInParts(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for home := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			const messages = 2000
			account := rig.AccountAt(home)
			r.Pair()
			r.Stop(b)
			for i := range messages {
				r.Must(r.Send(a, account, fmt.Sprint(i), 10))
			}
			r.Wire.SetRoundTrip(2 * time.Millisecond)
			r.Start(b)
			h := r.Sides[b].Open(account)
			defer h.Close()
			if status, err := h.Status(r.T.Context(), mailbox.Inbox); err != nil || status.Messages != messages {
				t.Errorf("b shows %d of %d messages, with error %v", status.Messages, messages, err)
			}
			r.Converge()
		})
	}
}

// A delivery that comes during the join may not be in the verdict that lets readers in.
func TestAReaderSeesMailThatWasAcknowledgedBehindABacklog(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const size = 64 << 10
	for _, kept := range []int64{24, 100} {
		for home := range 2 {
			t.Run(fmt.Sprint(kept, " messages, home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					account := rig.AccountAt(home)
					r.Pair()
					r.Stop(b)
					for i := range kept {
						r.Must(r.Send(a, account, fmt.Sprint("kept ", i), size))
					}
					r.Wire.SetRoundTrip(80 * time.Millisecond)
					r.Wire.Limit(8 << 20)
					r.Start(b)
					var acknowledged atomic.Int64
					var clients sync.WaitGroup
					for i := range 100 {
						clients.Go(func() {
							r.Quickly("a delivery", func() error { return r.Send(a, account, fmt.Sprint("live ", i), size/4) })
							due := kept + acknowledged.Add(1)
							h := r.Sides[b].Open(account)
							defer h.Close()
							if status, err := h.Status(r.T.Context(), mailbox.Inbox); err != nil || int64(status.Messages) < due {
								t.Errorf("b shows %d of %d messages, with error %v", status.Messages, due, err)
							}
						})
						time.Sleep(20 * time.Millisecond)
					}
					clients.Wait()
					r.ConvergeWithin(0)
				})
			})
		}
	}
}

func TestAPeerThatReturnsToABacklogCostsLittleWait(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for home := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			account := rig.AccountAt(home)
			returnToABacklog(r, account, 0, 10)
			began := time.Now()
			if err := r.Read(a, account); err != nil || time.Since(began) > time.Second/2 {
				t.Errorf("a read on the side that had stayed up took %v, with error %v", time.Since(began), err)
			}
			r.ConvergeWithin(0)
		})
	}
}

// slowTail gives a side mail that takes four leases to cross, once the link is repaired.
func slowTail(r *rig.Rig, side int, account string) {
	time.Sleep(2 * time.Second) // the backfill goes by the second of arrival
	const messages, size = 40, 128 << 10
	for i := range messages {
		r.Must(r.Send(side, account, fmt.Sprint("large ", i), size))
	}
	r.Wire.Limit(messages * size / 8)
}

// A client on b reads through a backlog that takes four leases to cross.
func TestALargeBacklogEndsNoLinkAndHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a read on b", func(r *rig.Rig, account string) {
		r.Part()
		slowTail(r, a, account)
		r.Rejoin()
		r.KeepsTheLink(func() {
			r.Quickly("a listing", func() error { return r.Current(b, account) })
			var reading sync.WaitGroup
			reading.Go(func() { r.Must(r.Read(b, account)) })
			time.Sleep(2 * time.Second)
			r.Quickly("a delivery", func() error { return r.Send(b, account, "live", 10) })
			reading.Wait()
			r.ConvergeWithin(0)
		})
	})
}

// b's clients read every backlog through at once, which takes five leases.
func TestManyOpenedBacklogsEndNoLinkAndHoldUpNoDelivery(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const count, messages, size = 6, 28, 128 << 10
	var accounts []string
	for i := 0; len(accounts) < count; i++ {
		if name := fmt.Sprint("m", i); mailbox.Home(name) == mailbox.A {
			accounts = append(accounts, name)
		}
	}
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.Cut()
		time.Sleep(rig.Bound)
		for i := range count * messages {
			r.Must(r.Send(a, accounts[i%count], fmt.Sprint("kept ", i), size))
		}
		r.Wire.Limit(count * messages * size / 10)
		r.Wire.Repair()
		r.Await("the link", func() bool { return r.Sides[a].Status().Linked })
		links := r.Sides[a].Status().Links
		var clients sync.WaitGroup
		for _, account := range accounts {
			clients.Go(func() {
				r.Quickly("a listing on b", func() error { return r.Current(b, account) })
				r.Must(r.Read(b, account))
			})
			clients.Go(func() {
				time.Sleep(time.Second / 2)
				r.Quickly("a read on a", func() error { return r.Read(a, account) })
				r.Quickly("a delivery", func() error { return r.Send(a, account, "live", 10) })
			})
		}
		clients.Wait()
		r.ConvergeWithin(0)
		if n := r.Sides[a].Status().Links - links; n != 0 {
			t.Errorf("the link ended %d times", n)
		}
	})
}

func TestAnAccountWithABacklogOnEachSideIsReadAtOnce(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a read on b", func(r *rig.Rig, account string) {
		const messages, size = 24, 128 << 10
		r.DeliverApart(a, account, 1)
		for i := range messages {
			r.Must(r.Send(b, account, fmt.Sprint("large ", i), size))
		}
		r.Wire.Limit(messages * size / 8)
		r.Rejoin()
		r.KeepsTheLink(func() {
			r.Quickly("a listing on b", func() error { return r.Current(b, account) })
			r.Quickly("a read on b", func() error { return r.Read(b, account) })
			r.Quickly("a listing on a", func() error { return r.Current(a, account) })
			r.ConvergeWithin(0)
		})
	})
}

// Mail that was on its way at a cut is not backfilled. So little is asked for that it all takes the urgent connection.
func TestALinkThatIsFullOfUrgentBodiesIsKept(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const accounts, size = 4, 200 << 10
		each := func(client func(account string)) (wait func()) {
			var clients sync.WaitGroup
			for i := range accounts {
				clients.Go(func() { client(fmt.Sprint("m", i)) })
			}
			time.Sleep(time.Millisecond)
			return clients.Wait
		}
		r.Pair()
		r.Wire.HoldUp(a, time.Second/2)
		sent := each(func(account string) { r.Must(r.Send(a, account, account, size)) })
		r.Wire.Cut()
		sent()
		time.Sleep(time.Second)
		links := r.Sides[b].Status().Links
		read := each(func(account string) {
			r.Must(r.Current(b, account))
			r.Must(r.Read(b, account))
		})
		r.Wire.Limit(size)
		r.Wire.Repair()
		read()
		r.ConvergeWithin(0)
		if n := r.Sides[b].Status().Links - links; n != 1 {
			t.Errorf("it took %d links", n)
		}
	})
}

// One account has many small messages, and the last of them lies behind slow mail on the disk.
func TestSlowBodiesHoldUpNoChangesAndNoDelivery(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.DeliverApart(a, "busy", 1024)
		slowTail(r, a, "slow")
		r.Must(r.Send(a, "busy", "last", 0))
		r.Rejoin()
		r.KeepsTheLink(func() {
			r.Await("the changes", func() bool { return r.Sides[a].Status().Current })
			if had := r.Sides[b].Status().Bodies.Bytes; had > r.Sides[a].Status().Bodies.Bytes/4 {
				r.T.Errorf("they came only after %d bytes", had)
			}
			r.Quickly("a listing", func() error { return r.Current(b, "busy") })
			r.Quickly("a delivery", func() error { return r.Send(a, "busy", "live", 10) })
			r.ConvergeWithin(0)
		})
	})
}

func TestAPairIsCurrentAtOnceAndCaughtUpOnlyWhenBodiesHaveCrossed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.DeliverApart(b, "slow", 1)
		r.Must(r.Send(b, "quick", "kept", 10))
		slowTail(r, a, "slow")
		r.Rejoin()
		time.Sleep(rig.LinkedBound)
		for side, server := range r.Sides {
			if s := server.Status(); !s.Current || s.CaughtUp || side == a && s.Backlog.Messages == 0 {
				r.T.Errorf("the status is %+v", s)
			}
		}
		r.InTime(10*time.Second, "8 s of mail", func() error {
			r.Await("the bodies", func() bool { return r.Sides[a].Status().CaughtUp })
			return nil
		})
		r.ConvergeApart()
	})
}

// It has no dirty account of its own, but reads as much for the peer's.
func TestASideThatWasDownReadsItsMetadataInARowForABacklog(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		var warmed atomic.Bool
		r.Inject(func(side int, op errorfs.Op) error {
			const endOfPiece = 1<<20 - 1 // which Pebble doesn't read in a smaller file
			if side == b && strings.HasSuffix(op.Path, ".sst") && op.Offset == endOfPiece {
				warmed.Store(true)
			}
			return nil
		})
		for _, backlog := range []bool{false, true} {
			r.Stop(b)
			if backlog {
				r.Must(r.Send(a, rig.AccountAt(a), "late", 10))
			}
			r.Restart(b, r.Sides[b].FS)
			if r.Settle(); warmed.Load() != backlog {
				t.Errorf("with a backlog: %v, but warmed: %v", backlog, warmed.Load())
			}
		}
	})
}
