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

// flagApart has both sides change a message's flags. Only for \Seen is b's change the last.
func flagApart(t *testing.T) race {
	r := newRace(t)
	_, _, err := r.a.Add(mailbox.Inbox, merge.Mail{Flags: []string{mailbox.Flagged}}, mailbox.Quota{})
	r.must(err)
	handOver(r.a, r.b)
	r.store(mailbox.SetFlags, mailbox.Answered, mailbox.Seen, mailbox.Deleted, "Paid")
	r.turned().store(mailbox.AddFlags, mailbox.Seen)
	r.turned().store(mailbox.RemoveFlags, mailbox.Seen)
	return r
}

func (r race) store(op mailbox.FlagOp, flags ...string) {
	ref, uids := r.sole(mailbox.Inbox)
	_, err := r.a.Store(ref, uids, mailbox.FlagChange{Op: op, Flags: flags})
	r.must(err)
}

// Bug KC5.
func TestRescuedMailHasTheLastChangeOfEachFlag(t *testing.T) {
	for how, remove := range map[string]func(race){
		"expunged":   func(r race) { r.must(r.a.Expunge(r.sole(mailbox.Inbox))) },
		"given away": func(r race) { handOn(r.T, "ann", "bob", r.a, newRace(r.T).a) },
	} {
		t.Run(how, func(t *testing.T) {
			r := flagApart(t)
			remove(r)
			r.move(r.b, mailbox.Inbox, "Sent")
			r.endsWithCopies(1)
			for _, side := range []*merge.Account{r.a, r.b} {
				if _, e := r.only(side, "Sent"); !slices.Equal(e.Flags, []string{"Paid", mailbox.Answered}) {
					t.Errorf("side %v shows it with %v", side.Self.Side, e.Flags)
				}
			}
		})
	}
}
