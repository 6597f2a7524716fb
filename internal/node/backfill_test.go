package node_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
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
	if s := r.sides[b].Status(); s.Bodies.Bytes > backfilled*3/4 {
		r.t.Fatalf("the cut came too late: %+v", s)
	}
}

// deleteUnread is mark for a client that fetches no body.
func (r *rig) deleteUnread(side int, account, prefix string) {
	r.t.Helper()
	v, err := r.list(side, account)
	r.must(err)
	r.must(r.markIn(v, side, account, prefix, mailbox.Deleted))
}

func TestABackfillThatIsCutSendsNothingTwiceAndNothingDeleted(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		cutInMidBackfill(r)
		r.deleteUnread(b, accountAt(b), "old 0") // so that b collects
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

// The bodies that had crossed may be the only ones now.
func TestASideServesAndThenCollectsWhatCrossedBeforeItsPeerDied(t *testing.T) {
	t.Parallel()
	skipIfRacing(t)
	story(t, func(r *rig) {
		r.keepDeleted = 0
		cutInMidBackfill(r)
		r.wire.limit(backfilled / 8)
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[b].Status().Linked })
		time.Sleep(2 * time.Second)
		r.wire.cut()
		r.stop(a)
		crossed := r.sides[b].Status().Bodies.Bytes
		time.Sleep(10 * time.Minute)
		var served int64
		for home := range 2 {
			for _, m := range r.readWhatIsLeft(b, accountAt(home)).messages {
				served += m.Size
			}
			r.deleteUnread(b, accountAt(home), "")
		}
		if served < crossed*9/10 { // records have headers
			t.Errorf("%d bytes had crossed, and %d can be read", crossed, served)
		}
		r.awaitSpace(b)
	})
}
