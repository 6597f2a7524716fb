package merge_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug WA1. An old disk's move had crossed, and has been rescued. It had flagged the message since. The log
// brings it the tombstone first, and a snapshot the rescued copy.
func TestARescuedCopyGetsAnOldDisksFlagsInEitherOrder(t *testing.T) {
	id := mailbox.ID{1}
	for _, order := range [][]mailbox.ID{{id, id.Rescued()}, {id.Rescued(), id}} {
		a, old := movedApart(t, id, 0)
		a.Discard(id)
		handOver(old, a)
		r := race{t, old, a}
		ref, uids := r.sole("Sent")
		_, err := old.Store(ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged, mailbox.Deleted}})
		r.must(err)
		a.Resupply(new(merge.Offering), 1000)

		old.Ledger.Confirm(old.Ledger.Own)
		old.Empty(old.Ledger.Own)
		for i, each := range order {
			ch := merge.Change{Creates: true, Message: &a.Ledger.Message(each).Message}
			ch.Epoch, ch.Seq = 9, uint64(i+1)
			old.Merge([]merge.Change{ch})
		}
		if flags := old.Ledger.Message(id.Rescued()).FlagsOn(); !slices.Equal(flags, []string{mailbox.Flagged}) {
			t.Errorf("in the order %v, the copy has %v", order, flags)
		}
	}
}
