package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

const (
	backfilledMessages = 600 // more than one offer
	backfilledSize     = 4 << 10
	backfilled         = backfilledMessages * backfilledSize
)

// cutInMidBackfill gives a a backlog, and cuts the link once b has a third of it, which takes under a second.
func cutInMidBackfill(r *rig.Rig) {
	rig.Stock(r)
	r.Wire.Cut()
	time.Sleep(rig.Bound)
	for i := range backfilledMessages {
		r.Must(r.Send(a, rig.AccountAt(i%2), fmt.Sprint("kept ", i), backfilledSize))
	}
	r.Wire.Limit(2 * backfilled)
	r.Wire.Repair()
	r.Await("the backfill", func() bool { return r.Sides[b].Status().Bodies.Bytes > backfilled/3 })
	r.Wire.Cut()
	if s := r.Sides[b].Status(); s.Bodies.Bytes > backfilled*3/4 {
		r.T.Fatalf("the cut came too late: %+v", s)
	}
}

func TestABackfillThatIsCutSendsNothingTwiceAndNothingDeleted(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		cutInMidBackfill(r)
		r.DeleteUnread(b, rig.AccountAt(b), "old 0") // so that b collects
		r.Must(r.Send(a, rig.AccountAt(a), "doomed", backfilled/2))
		had := r.Sides[b].Status().Bodies.Bytes
		time.Sleep(time.Minute)
		r.Must(r.Mark(a, rig.AccountAt(a), "doomed", mailbox.Deleted)) // too late for a to collect it

		before := r.Wire.Carried[a].Load()
		r.Wire.Repair()
		r.Settle()
		const perMessage = 400 // its fact, its number and the framing
		if sent, lacked := r.Wire.Carried[a].Load()-before, backfilled-had; sent > lacked+perMessage*backfilledMessages {
			t.Errorf("%d bytes crossed, and the peer lacked only %d", sent, lacked)
		}
		r.Converge()
	})
}

// The bodies that had crossed may be the only ones now.
func TestASideServesAndThenCollectsWhatCrossedBeforeItsPeerDied(t *testing.T) {
	t.Parallel()
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		cutInMidBackfill(r)
		r.Wire.Limit(backfilled / 8)
		r.Wire.Repair()
		r.Await("the link", func() bool { return r.Sides[b].Status().Linked })
		time.Sleep(2 * time.Second)
		r.Wire.Cut()
		r.Stop(a)
		crossed := r.Sides[b].Status().Bodies.Bytes
		time.Sleep(10 * time.Minute)
		var served int64
		for home := range 2 {
			for _, m := range r.ReadWhatIsLeft(b, rig.AccountAt(home)).Listed {
				served += m.Size
			}
			r.DeleteUnread(b, rig.AccountAt(home), "")
		}
		if served < crossed*9/10 { // records have headers
			t.Errorf("%d bytes had crossed, and %d can be read", crossed, served)
		}
		r.AwaitSpace(b)
	})
}
