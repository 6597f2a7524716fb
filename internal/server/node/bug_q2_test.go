package node_test

// A client had waited on a link for its account's records, for longer than one waits for a peer that is away. When that
// link broke, it was refused at once, though the side was healthy and could serve it alone within a lease.

import (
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
