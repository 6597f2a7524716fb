package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/node"
)

// returnToABacklog restarts b after a has served alone, and has taken mail that needs half a
// minute to cross. Before the link is up, b has run for a while and taken a delivery of some size.
func (r *rig) returnToABacklog(account string, while time.Duration, early int) {
	const messages, size = 30, 1 << 20
	stock(r)
	r.stop(b)
	for i := range messages {
		r.must(r.send(a, account, fmt.Sprint("kept ", i), size))
	}
	r.must(r.read(a, account))
	r.wire.cut()
	r.wire.limit(size)
	r.restart(b, r.sides[b].disk)
	r.must(r.send(b, account, "early", early))
	time.Sleep(while)
	r.wire.repair()
	r.await("the link", func() bool { return r.sides[b].Status().Linked })
	time.Sleep(time.Second)
}

func TestASideThatWasDownShowsAllMailWhileABacklogCrosses(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, c := range map[string]struct {
		while       time.Duration
		early, live int
	}{
		"much live mail":  {while: bound, early: 10, live: 300},
		"a large message": {early: 5 << 20},
	} {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.returnToABacklog(account, c.while, c.early)
					var senders sync.WaitGroup
					for i := range c.live {
						senders.Go(func() {
							r.quickly("a delivery", func() error { return r.send(b, account, fmt.Sprint("live ", i), 10) })
						})
					}
					senders.Wait()
					r.keepsTheLink(func() {
						r.quickly("a listing on b", func() error { return r.current(b, account) })
						r.quickly("a listing on a", func() error { return r.current(a, account) })
						r.must(r.read(b, account))
						r.promptly("a read on a", func() error { return r.read(a, account) })
						r.convergeWithin(0)
					})
				})
			})
		}
	}
}

// Each hold-up is shorter than peer.wait, since a peer that is further behind is not waited for.
// Where signals still cross, a side that did not wait would answer as soon as the peer had its notice.
func TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, c := range map[string]struct {
		holdUp      func(*wire, int, time.Duration)
		while, wait time.Duration
	}{
		"all is held up":                  {holdUp: (*wire).holdUp, while: time.Second / 5},
		"signals cross":                   {holdUp: (*wire).holdUpAllButSignals, while: time.Second / 5},
		"all is held up, and a long wait": {holdUp: (*wire).holdUp, while: time.Second / 2, wait: time.Second},
		"signals cross, and a long wait":  {holdUp: (*wire).holdUpAllButSignals, while: time.Second / 2, wait: time.Second},
	} {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.tweak = func(o *node.Options) { o.Wait = c.wait }
					r.returnToABacklog(account, 0, 10)
					for i := range 5 {
						r.must(r.send(b, account, fmt.Sprint("live ", i), 64<<10))
					}
					c.holdUp(&r.wire, b, c.while)
					r.must(r.send(b, account, "last", 10))
					r.wire.cut()
					r.restore(b, vfs.NewCrashableMem())
					r.wire.limit(0)
					r.wire.repair()
					r.start(b)
					r.converge()
				})
			})
		}
	}
}

func TestAReaderSeesAllOfABacklogThatIsNumberedInParts(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			const messages = 2000
			account := accountAt(home)
			r.pair()
			r.stop(b)
			for i := range messages {
				r.must(r.send(a, account, fmt.Sprint(i), 10))
			}
			r.wire.setRoundTrip(2 * time.Millisecond)
			r.start(b)
			h := r.sides[b].Open(account)
			defer h.Close()
			if status, err := h.Status(r.t.Context(), mailbox.Inbox); err != nil || status.Messages != messages {
				t.Errorf("b shows %d of %d messages, with error %v", status.Messages, messages, err)
			}
			r.converge()
		})
	}
}

// A delivery that comes during the join may not be in the verdict that lets readers in.
func TestAReaderSeesMailThatWasAcknowledgedBehindABacklog(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const size = 64 << 10
	for _, kept := range []int64{24, 100} {
		for home := range 2 {
			t.Run(fmt.Sprint(kept, " messages, home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.pair()
					r.stop(b)
					for i := range kept {
						r.must(r.send(a, account, fmt.Sprint("kept ", i), size))
					}
					r.wire.setRoundTrip(80 * time.Millisecond)
					r.wire.limit(8 << 20)
					r.start(b)
					var acknowledged atomic.Int64
					var clients sync.WaitGroup
					for i := range 100 {
						clients.Go(func() {
							r.quickly("a delivery", func() error { return r.send(a, account, fmt.Sprint("live ", i), size/4) })
							due := kept + acknowledged.Add(1)
							h := r.sides[b].Open(account)
							defer h.Close()
							if status, err := h.Status(r.t.Context(), mailbox.Inbox); err != nil || int64(status.Messages) < due {
								t.Errorf("b shows %d of %d messages, with error %v", status.Messages, due, err)
							}
						})
						time.Sleep(20 * time.Millisecond)
					}
					clients.Wait()
					r.convergeWithin(0)
				})
			})
		}
	}
}

func TestAPeerThatReturnsToABacklogCostsLittleWait(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			account := accountAt(home)
			r.returnToABacklog(account, 0, 10)
			began := time.Now()
			if err := r.read(a, account); err != nil || time.Since(began) > time.Second/2 {
				t.Errorf("a read on the side that had stayed up took %v, with error %v", time.Since(began), err)
			}
			r.convergeWithin(0)
		})
	}
}

// slowTail gives a side mail that takes four leases to cross, once the link is repaired.
func (r *rig) slowTail(side int, account string) {
	time.Sleep(2 * time.Second) // the backfill goes by the second of arrival
	const messages, size = 40, 128 << 10
	for i := range messages {
		r.must(r.send(side, account, fmt.Sprint("large ", i), size))
	}
	r.wire.limit(messages * size / 8)
}

// A client on b reads through a backlog that takes four leases to cross.
func TestALargeBacklogEndsNoLinkAndHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a read on b", func(r *rig, account string) {
		r.part()
		r.slowTail(a, account)
		r.rejoin()
		r.keepsTheLink(func() {
			r.quickly("a listing", func() error { return r.current(b, account) })
			var reading sync.WaitGroup
			reading.Go(func() { r.must(r.read(b, account)) })
			time.Sleep(2 * time.Second)
			r.quickly("a delivery", func() error { return r.send(b, account, "live", 10) })
			reading.Wait()
			r.convergeWithin(0)
		})
	})
}

// b's clients read every backlog through at once, which takes five leases.
func TestManyOpenedBacklogsEndNoLinkAndHoldUpNoDelivery(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const count, messages, size = 6, 28, 128 << 10
	var accounts []string
	for i := 0; len(accounts) < count; i++ {
		if name := fmt.Sprint("m", i); mailbox.Home(name) == mailbox.A {
			accounts = append(accounts, name)
		}
	}
	story(t, func(r *rig) {
		r.pair()
		r.wire.cut()
		time.Sleep(bound)
		for i := range count * messages {
			r.must(r.send(a, accounts[i%count], fmt.Sprint("kept ", i), size))
		}
		r.wire.limit(count * messages * size / 10)
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[a].Status().Linked })
		links := r.sides[a].Status().Links
		var clients sync.WaitGroup
		for _, account := range accounts {
			clients.Go(func() {
				r.quickly("a listing on b", func() error { return r.current(b, account) })
				r.must(r.read(b, account))
			})
			clients.Go(func() {
				time.Sleep(time.Second / 2)
				r.quickly("a read on a", func() error { return r.read(a, account) })
				r.quickly("a delivery", func() error { return r.send(a, account, "live", 10) })
			})
		}
		clients.Wait()
		r.convergeWithin(0)
		if n := r.sides[a].Status().Links - links; n != 0 {
			t.Errorf("the link ended %d times", n)
		}
	})
}

func TestAnAccountWithABacklogOnEachSideIsReadAtOnce(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a read on b", func(r *rig, account string) {
		const messages, size = 24, 128 << 10
		r.deliverApart(a, account, 1)
		for i := range messages {
			r.must(r.send(b, account, fmt.Sprint("large ", i), size))
		}
		r.wire.limit(messages * size / 8)
		r.rejoin()
		r.keepsTheLink(func() {
			r.quickly("a listing on b", func() error { return r.current(b, account) })
			r.quickly("a read on b", func() error { return r.read(b, account) })
			r.quickly("a listing on a", func() error { return r.current(a, account) })
			r.convergeWithin(0)
		})
	})
}

// Mail that was on its way at a cut is not backfilled. So little is asked for that it all takes the urgent connection.
func TestALinkThatIsFullOfUrgentBodiesIsKept(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const accounts, size = 4, 200 << 10
		each := func(client func(account string)) (wait func()) {
			var clients sync.WaitGroup
			for i := range accounts {
				clients.Go(func() { client(fmt.Sprint("m", i)) })
			}
			time.Sleep(time.Millisecond)
			return clients.Wait
		}
		r.pair()
		r.wire.holdUp(a, time.Second/2)
		sent := each(func(account string) { r.must(r.send(a, account, account, size)) })
		r.wire.cut()
		sent()
		time.Sleep(time.Second)
		links := r.sides[b].Status().Links
		read := each(func(account string) {
			r.must(r.current(b, account))
			r.must(r.read(b, account))
		})
		r.wire.limit(size)
		r.wire.repair()
		read()
		r.convergeWithin(0)
		if n := r.sides[b].Status().Links - links; n != 1 {
			t.Errorf("it took %d links", n)
		}
	})
}

// One account has many small messages, and the last of them lies behind slow mail on the disk.
func TestSlowBodiesHoldUpNoChangesAndNoDelivery(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.deliverApart(a, "busy", 1024)
		r.slowTail(a, "slow")
		r.must(r.send(a, "busy", "last", 0))
		r.rejoin()
		r.keepsTheLink(func() {
			r.await("the changes", func() bool { return r.sides[a].Status().Current })
			if had := r.sides[b].Status().Bodies.Bytes; had > r.sides[a].Status().Bodies.Bytes/4 {
				r.t.Errorf("they came only after %d bytes", had)
			}
			r.quickly("a listing", func() error { return r.current(b, "busy") })
			r.quickly("a delivery", func() error { return r.send(a, "busy", "live", 10) })
			r.convergeWithin(0)
		})
	})
}

func TestAPairIsCurrentAtOnceAndCaughtUpOnlyWhenBodiesHaveCrossed(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.deliverApart(b, "slow", 1)
		r.must(r.send(b, "quick", "kept", 10))
		r.slowTail(a, "slow")
		r.rejoin()
		time.Sleep(linkedBound)
		for side, server := range r.sides {
			if s := server.Status(); !s.Current || s.CaughtUp || side == a && s.Backlog.Messages == 0 {
				r.t.Errorf("the status is %+v", s)
			}
		}
		r.inTime(10*time.Second, "8 s of mail", func() error {
			r.await("the bodies", func() bool { return r.sides[a].Status().CaughtUp })
			return nil
		})
		r.convergeApart()
	})
}
