package node_test

// A client had waited on a link for its account's records, for longer than one waits for a peer that is away. When that
// link broke, it was refused at once, though the side was healthy and could serve it alone within a lease.

import (
	"sync"
	"testing"
	"time"
)

func TestBugQ2AClientThatWaitedLongOnALinkIsServedWhenThatBreaks(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const cutAfter = 20 * time.Second
	atEachHome(t, "a STATUS", func(r *rig, account string) {
		r.deliverApart(b, account, 6000)
		r.must(r.current(b, account))
		r.wire.limit(16 << 10)
		r.rejoin()
		began := time.Now()
		time.AfterFunc(cutAfter, r.wire.cut)
		r.inTime(cutAfter+bound, "a STATUS", func() error { return r.status(a, account) })
		if time.Since(began) < cutAfter {
			r.t.Fatal("the records crossed before the cut")
		}
		r.wire.limit(0)
		r.rejoin()
		r.converge()
	})
}

// No break is long enough for the side to go on alone, and no link for the records to cross. The breaks added up to a refusal.
func TestBugQ2ShortBreaksDoNotAddUpToARefusal(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	atEachHome(t, "a STATUS", func(r *rig, account string) {
		r.deliverApart(b, account, 300)
		r.must(r.current(b, account))
		r.wire.setRoundTrip(40 * time.Millisecond)
		relink := func() {
			r.wire.holdUpAllButSignals(b, 0)
			r.wire.repair()
			for !r.sides[a].Status().Linked {
				time.Sleep(time.Millisecond)
			}
			r.wire.holdUpAllButSignals(b, time.Second)
		}
		relink()
		var client sync.WaitGroup
		client.Go(func() { r.inTime(time.Minute, "a STATUS", func() error { return r.status(a, account) }) })
		for range 20 {
			time.Sleep(900 * time.Millisecond)
			r.wire.cut()
			time.Sleep(700 * time.Millisecond)
			relink()
		}
		client.Wait()
		r.converge()
	})
}
