package merge_test

import (
	"errors"
	"math"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug S32.
func TestMailThatIsPurgedDuringAMoveIsNotKeptByTheNewPair(t *testing.T) {
	from, to := emptyAccount(1), emptyAccount(2)
	from.Self.Bin.Keeps, to.Self.Bin.Keeps = true, true
	r := race{t, from, to}
	takeMail(t, from, 1)
	to.Vacate()
	r.must(mirror(from, to))
	from.Watch(func() { r.must(from.Purge(r.sole(mailbox.Inbox))) })
	r.must(mirror(from, to))
	if to.Ledger.Messages != 0 || to.Ledger.Bin.Messages != 0 {
		t.Errorf("the new pair has %d messages, and keeps %d deleted ones", to.Ledger.Messages, to.Ledger.Bin.Messages)
	}
}

// Bug S34.
func TestQuarantinedMailIsNotDiscardedUnderALegalHold(t *testing.T) {
	r := newRace(t)
	r.a.Inherit(logOfFormat4(t))
	r.a.SetLegalHold(true)
	if err := r.a.DiscardQuarantined(r.a.Quarantined()); !errors.Is(err, merge.ErrHeld) {
		t.Errorf("got %v", err)
	}
	r.shows(mailbox.Inbox, 0, 2)
	r.a.SetLegalHold(false)
	r.must(r.a.DiscardQuarantined(r.a.Quarantined()))
	r.shows(mailbox.Inbox, 0, 0)
}

// Bug S71. Side a has rescued b's move from a deletion, and deleted that copy too. Side b is an old disk, and hears of both.
func TestARescueThatThePeerHasDeletedIsBinnedOnce(t *testing.T) {
	for first := range 2 {
		r := newRace(t)
		r.b.Self.Bin.Keeps = true
		r.deliver(r.b, 'x', "")
		r.move(r.b, mailbox.Inbox, "Junk")
		moved := r.b.Ledger.Recount()[0].Message
		r.b.Ledger.Stored = r.b.Ledger.Seq
		r.b.Empty(r.b.Ledger.Seq)
		tombstones := [2]mailbox.Message{
			{ID: moved.ID, Gone: true, Folder: mailbox.InboxID, Unheard: 1},
			{ID: moved.ID.Rescued(), Gone: true, Folder: moved.Folder, Moves: moved.Moves},
		}
		for i := range tombstones {
			r.b.Merge([]merge.Change{{Position: ledger.Position{Epoch: 77, Seq: uint64(1 + i)}, Creates: true, Message: &tombstones[first^i]}})
		}
		r.b.Agree(r.b.Issue())
		if l := r.b.Ledger; l.Messages != 0 || l.Bin.Messages != 1 {
			t.Errorf("in order %d it has %d messages, and keeps %d deleted ones", first, l.Messages, l.Bin.Messages)
		}
	}
}

// Bug RC10. Undelete knows a filed copy by its having come just before its original was marked.
func TestDeletedMailKeepsWhenItFirstCameThroughMoves(t *testing.T) {
	from := emptyAccount(1)
	takeMail(t, from, 1)
	var came mailbox.Stamp
	from.EachMessage(func(m *mailbox.Message) { came = m.Arrived })
	for epoch := range uint64(2) {
		to := emptyAccount(2 + epoch)
		to.Self.Bin.Keeps, to.Self.Now = true, time.Unix(int64(2e9+epoch), 0)
		to.Vacate()
		race{t, from, to}.must(mirror(from, to))
		from = to
	}
	r := race{t, from, emptyAccount(9)}
	r.must(from.Remove(r.sole(mailbox.Inbox)))
	if kept := from.Ledger.AllBinned()[0].Arrived; kept != came {
		t.Errorf("it came at %d, and the bin says %d", came, kept)
	}
}

// Bug KL8.
func TestDeletedMailKeepsWhenItWasMarkedThroughAMove(t *testing.T) {
	for _, copiedBefore := range []bool{false, true} {
		r := newRace(t)
		from, to := r.a, emptyAccount(2)
		to.Self.Bin.Keeps, to.Self.Now = true, from.Self.Now
		to.Vacate()
		r.deliver(from, 'x', "")
		if copiedBefore {
			r.must(mirror(from, to))
		}
		ref, uids := r.sole(mailbox.Inbox)
		_, err := from.Store(ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Deleted}})
		r.must(err)
		marked := from.Ledger.Message(mailbox.ID{'x'}).Flags[0].Changed
		to.Self.Now = from.Self.Now.Add(time.Hour)
		r.must(mirror(from, to))
		r.must(to.Remove(race{t, to, from}.sole(mailbox.Inbox)))
		if kept := to.Ledger.AllBinned()[0].Marked; kept != marked {
			t.Errorf("it was marked at %d, and the bin says %d", marked, kept)
		}
	}
}

// Bug TB3. The tombstones of 1.1.0 don't say when.
func TestAPurgeSparesACopyWhoseUndatedDeletionComesLater(t *testing.T) {
	r := newRace(t)
	r.b.Self.Bin.Keeps = true
	r.deliver(r.b, 'x', "")
	m := r.b.Ledger.Recount()[0].Message
	purge := mailbox.Note{NoteKey: ledger.PurgeOf(m.Content), Exists: true, Changed: m.Arrived + 1}
	r.b.Merge([]merge.Change{
		{Position: ledger.Position{Epoch: 77, Seq: 1}, Note: &purge},
		{Position: ledger.Position{Epoch: 77, Seq: 2}, Message: &mailbox.Message{ID: m.ID, Gone: true, Folder: m.Folder}},
	})
	if l := r.b.Ledger; l.Messages != 0 || l.Bin.Messages != 1 {
		t.Errorf("it has %d messages, and keeps %d deleted ones", l.Messages, l.Bin.Messages)
	}
}

// Bug RJ2.
func TestAPurgeMovesWithItsAccountAndSparesLaterDeletions(t *testing.T) {
	from := emptyAccount(1)
	takeMail(t, from, 1)
	m := from.Ledger.Recount()[0].Message
	first := race{t, from, emptyAccount(9)}
	first.must(from.Purge(first.sole(mailbox.Inbox)))
	before := ledger.Binned{ID: m.ID, Content: m.Content, Arrived: m.Arrived}
	after := before
	after.Deleted = from.Ledger.Clock + 1
	for epoch := range uint64(2) {
		to := emptyAccount(2 + epoch)
		to.Self.Now = time.Unix(int64(2e9+epoch), 0)
		to.Vacate()
		first.must(mirror(from, to))
		if takes, takesLater := to.Ledger.IsPurged(&before), to.Ledger.IsPurged(&after); !takes || takesLater {
			t.Errorf("after move %d it takes an old disk's copy: %v, and one that was deleted later: %v", epoch+1, takes, takesLater)
		}
		from = to
	}
}

// Bug GX4.
func TestHeldMailWhoseRecordHasOvertakenItsDeletionIsBinnedOnce(t *testing.T) {
	r := newRace(t)
	r.a.SetLegalHold(true)
	r.deliver(r.a, 'x', "")
	told, _ := r.a.ChangesAfter(0, math.MaxInt)
	r.b.Merge(told)
	crossed := r.a.Ledger.Seq
	r.flagSole(mailbox.Inbox, mailbox.AddFlags, mailbox.Deleted)
	ref, uids := r.sole(mailbox.Inbox)
	r.must(r.a.Remove(ref, uids))
	r.a.Ledger.EachBinned(0, func(m *ledger.Binned) bool {
		copied := *m
		copied.Line = 0
		r.b.Ledger.PutBinned(copied)
		return true
	})
	told, _ = r.a.ChangesAfter(crossed, math.MaxInt)
	if r.b.Merge(told); r.b.Ledger.Messages != 0 || r.b.Ledger.Bin.Messages != 1 {
		t.Errorf("the peer has %d messages, and keeps %d deleted ones", r.b.Ledger.Messages, r.b.Ledger.Bin.Messages)
	}
}
