package merge_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// undeleted has a message in INBOX, on both sides, that was deleted and restored.
func undeleted(t *testing.T) race {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.removeFirst(r.a, mailbox.Inbox)
	r.restore(r.a, 'x', mailbox.Inbox)
	handOver(r.a, r.b)
	return r
}

// Bug RX1. It comes back under a new identity with the old UIDL, as an original would.
func TestRestoredMailOutlastsAMoveToAnotherAccountAndBack(t *testing.T) {
	ann, team := undeleted(t), newRace(t)
	ann.must(give(ann, team, "ann", "team", nil))
	ann.must(give(team, ann, "team", "ann", nil))
	for _, m := range ann.a.Ledger.MessagesWhere(func(m *ledger.Message) bool { return m.Handoff != nil }) {
		ann.a.EndHandoff(merge.Handed{Sent: merge.Sent{ID: m.ID}}, false)
	}
	ann.endsIn(mailbox.Inbox)
}

// Bug RX2. The move to a private folder is nobody's wish, so it neither undoes a user's move nor rescues from a deletion.
func TestShieldingGivesWayToWhatTheUserHasDoneSince(t *testing.T) {
	for _, fate := range []string{"Trash", ""} {
		t.Run(fmt.Sprintf("%q", fate), func(t *testing.T) {
			r := newRace(t)
			r.share(r.b, mailbox.Inbox, mailbox.MayRead)
			r.restore(r.a, 'x', mailbox.Inbox)
			sent, _ := r.a.ChangesAfter(0, 1000)
			r.dispose(fate)
			r.b.Self.Now = r.a.Self.Now.Add(time.Minute)
			r.b.Merge(sent)
			r.endsIn(fate)
		})
	}
}

// Bug RX2. Side b has shared the folder, and then taken the original.
func TestShieldedMailIsStillTheDoubleOfItsOriginal(t *testing.T) {
	for first := range 2 {
		r := newRace(t)
		r.share(r.b, mailbox.Inbox, mailbox.MayRead)
		r.deliver(r.b, 'x', "")
		r.restore(r.a, 'x', mailbox.Inbox)
		sides := []*merge.Account{r.a, r.b}
		tell(sides[first], sides[1-first])
		r.endsWithCopies(1)
	}
}

// Bug RX1. Side b knew of the original, so its copy stands for nothing that a has done to that.
func TestARescueOutlastsTheDeletionOfARestoredCopy(t *testing.T) {
	for first := range 2 {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		handOver(r.a, r.b)
		r.moveAll(r.a, mailbox.Inbox, "Sent")
		r.b.Self.Now = r.a.Self.Now.Add(time.Minute)
		r.removeFirst(r.b, mailbox.Inbox)
		r.restore(r.b, 'x', mailbox.Inbox)
		r.removeFirst(r.b, mailbox.Inbox)
		sides := []*merge.Account{r.a, r.b}
		tell(sides[first], sides[1-first])
		r.endsIn("Sent")
	}
}
