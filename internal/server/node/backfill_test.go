package node_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
)

const (
	backfilledMessages = 600 // more than one offer
	backfilledSize     = 4 << 10
	backfilled         = backfilledMessages * backfilledSize
)

// cutInMidBackfill gives a a backlog, and cuts the link once b has a third of it, which takes under a second.
func cutInMidBackfill(r *rig) {
	stock(r)
	r.wire.cut()
	time.Sleep(bound)
	for i := range backfilledMessages {
		r.must(r.send(a, accountAt(i%2), fmt.Sprint("kept ", i), backfilledSize))
	}
	r.wire.limit(2 * backfilled)
	r.wire.repair()
	r.await("the backfill", func() bool { return r.sides[b].Status().Bodies.Bytes > backfilled/3 })
	r.wire.cut()
	if s := r.sides[a].Status(); s.Backlog.Messages != backfilledMessages {
		r.t.Fatalf("the cut came too late: %+v", s)
	}
}

func TestABackfillThatIsCutSendsNothingTwiceAndNothingDeleted(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		cutInMidBackfill(r)
		r.must(r.mark(b, accountAt(b), "old 0", mailbox.Deleted)) // so that b collects
		r.must(r.send(a, accountAt(a), "doomed", backfilled/2))
		had := r.sides[b].Status().Bodies.Bytes
		time.Sleep(time.Minute)
		r.must(r.mark(a, accountAt(a), "doomed", mailbox.Deleted)) // too late for a to collect it

		before := r.wire.carried[a].Load()
		r.wire.repair()
		r.settle()
		const perMessage = 400 // its fact, its number and the framing
		if sent, lacked := r.wire.carried[a].Load()-before, backfilled-had; sent > lacked+perMessage*backfilledMessages {
			t.Errorf("%d bytes crossed, and the peer lacked only %d", sent, lacked)
		}
		r.converge()
	})
}

func TestASideCollectsAfterItsPeerHasDiedInMidBackfill(t *testing.T) {
	t.Parallel()
	skipIfRacing(t)
	story(t, func(r *rig) {
		cutInMidBackfill(r)
		r.wire.limit(backfilled / 8)
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[b].Status().Linked })
		time.Sleep(2 * time.Second)
		r.wire.cut()
		r.stop(a)
		time.Sleep(10 * time.Minute)
		r.awaitSpace(b)
	})
}

// A client on b pulls forward a backlog that takes four leases to cross.
func TestALargeBacklogEndsNoLinkAndHoldsUpNoDelivery(t *testing.T) {
	t.Parallel()
	const messages, size = 40, 128 << 10
	for home := range 2 {
		story(t, func(r *rig) {
			stock(r)
			r.wire.cut()
			time.Sleep(bound)
			for i := range messages {
				r.must(r.send(a, accountAt(home), fmt.Sprint("kept ", i), size))
			}
			r.wire.limit(messages * size / 8)
			r.wire.repair()
			r.await("the link", func() bool { return r.sides[b].Status().Linked })
			links := r.sides[b].Status().Links
			if err := r.read(b, accountAt(home)); !errors.Is(err, backend.ErrUnavailable) {
				t.Errorf("a client that came too early got %v", err)
			}
			began := time.Now()
			r.must(r.send(b, accountAt(home), "live", 10))
			if waited := time.Since(began); waited >= 2*time.Second {
				t.Errorf("a delivery waited out the lease: %v", waited)
			}
			r.converge()
			if n := r.sides[b].Status().Links - links; n != 0 {
				t.Errorf("the link ended %d times", n)
			}
		})
	}
}

// Each backlog is so small that home's verdict goes with it once b has asked, but together they take five leases to cross.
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
			read := func(side int) {
				if err := r.read(side, account); err != nil && !errors.Is(err, backend.ErrUnavailable) {
					t.Error(err)
				}
			}
			clients.Go(func() { read(b) })
			clients.Go(func() {
				time.Sleep(time.Second / 2)
				read(a)
				began := time.Now()
				r.must(r.send(a, account, "live", 10))
				if waited := time.Since(began); waited >= 2*time.Second {
					t.Errorf("a delivery waited out the lease: %v", waited)
				}
			})
		}
		clients.Wait()
		r.converge()
		if n := r.sides[a].Status().Links - links; n != 0 {
			t.Errorf("the link ended %d times", n)
		}
	})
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

// Otherwise a client would wait for one backlog after the other.
func TestBothBacklogsOfAnOpenedAccountCrossAtOnce(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a read on b", func(r *rig, account string) {
		const messages, size = 24, 128 << 10
		held := func() (n int64) {
			r.must(r.sides[b].Peek(account, func(l *ledger.Ledger) { n = l.Messages }))
			return n
		}
		r.deliverApart(a, account, 1)
		for i := range messages {
			r.must(r.send(b, account, fmt.Sprint("large ", i), size))
		}
		before := held()
		r.wire.limit(messages * size / 8)
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[b].Status().Linked })
		if err := r.read(b, account); !errors.Is(err, backend.ErrUnavailable) {
			r.t.Errorf("a client that came too early got %v", err)
		}
		if held() == before {
			r.t.Error("a's mail waits for b's")
		}
		r.converge()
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
			if err := r.read(b, account); err != nil && !errors.Is(err, backend.ErrUnavailable) {
				t.Error(err)
			}
		})
		r.wire.limit(size)
		r.wire.repair()
		read()
		r.converge()
		if n := r.sides[b].Status().Links - links; n != 1 {
			t.Errorf("it took %d links", n)
		}
	})
}

// The first offer is all one account's. What is left of that is little, but shares an offer with slow mail.
func TestChangesFollowTheBackfillAndHoldUpNoDelivery(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(b, "other", "last", 0)) // or its bytes could be in mid-flight, among the slow mail's
		r.deliverApart(a, "busy", 1024)
		r.slowTail(a, "slow")
		r.must(r.send(a, "busy", "last", 0))
		r.wire.repair()
		r.await("the first changes", func() bool { return r.sides[a].Status().Backlog.Messages < 200 })
		if had := r.sides[b].Status().Bodies.Bytes; had > r.sides[a].Status().Bodies.Bytes*3/4 {
			r.t.Errorf("they came only after %d bytes", had)
		}
		began := time.Now()
		r.must(r.send(a, "busy", "live", 10))
		if waited := time.Since(began); waited >= 2*time.Second {
			r.t.Errorf("a delivery waited out the lease: %v", waited)
		}
		r.converge()
	})
}

// Otherwise the side with little would pull the other's bodies out of the disk's order.
func TestNoAccountJoinsBeforeThePeersBodiesHaveGone(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.deliverApart(b, "slow", 1)
		r.must(r.send(b, "quick", "kept", 10))
		r.slowTail(a, "slow")
		r.wire.repair()
		time.Sleep(4 * time.Second)
		if s := r.sides[b].Status(); s.Backlog.Accounts != 1 || s.Backlog.Messages != 1 {
			r.t.Errorf("one of b's accounts should have joined, and one not begun: %+v", s.Backlog)
		}
		r.converge()
	})
}
