package merge_test

import (
	"fmt"
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// restore brings back the message of a letter, as from a backup.
func (r race) restore(to *merge.Account, letter byte, folder string) {
	_, _, err := to.Add(folder, merge.Mail{Restores: mailbox.ID{letter}}, mailbox.Quota{})
	r.must(err)
}

// removeFirst deletes the first message of a folder.
func (r race) removeFirst(on *merge.Account, folder string) {
	f, err := on.OpenName(folder)
	r.must(err)
	r.must(on.Remove(f.Ref(), []mailbox.UID{on.Entries(f, 0, mailbox.MaxUID)[0].UID}))
}

// Side a is away with the original, and b restores it. Any part of each log crosses, and neither side ever has both.
func TestBugT11ASideThatWasAwayDoublesNoRestoredMail(t *testing.T) {
	for _, folder := range []string{mailbox.Inbox, "Junk"} {
		for crossed := range 9 {
			t.Run(fmt.Sprint(folder, crossed), func(t *testing.T) {
				r := newRace(t)
				r.deliver(r.a, 'x', "")
				r.restore(r.b, 'x', folder)
				ofA, _ := r.a.Outbox(0, math.MaxInt)
				ofB, _ := r.b.Outbox(0, math.MaxInt)
				r.b.Merge(ofA[:min(len(ofA), crossed/3)])
				r.a.Merge(ofB[:min(len(ofB), crossed%3)])
				if r.a.Messages != 1 || r.b.Messages != 1 {
					t.Errorf("half way the sides have %d and %d copies", r.a.Messages, r.b.Messages)
				}
				r.endsWithCopies(1)
			})
		}
	}
}

func TestBugT11ALateDiskDoublesNoRestoredMail(t *testing.T) {
	for _, lateHasTheCopy := range []bool{false, true} {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		r.restore(r.b, 'x', mailbox.Inbox)
		late, host := r.a, r.b
		if lateHasTheCopy {
			late, host = host, late
		}
		log, _ := late.Outbox(0, math.MaxInt)
		if host.MergeLate(log); host.Messages != 1 || host.Survivor(mailbox.ID{'x'}) == nil {
			t.Errorf("with the copy on the late disk (%v), %d messages are left, want the original", lateHasTheCopy, host.Messages)
		}
	}
}

// The copy is all that is left of a message that was deleted, however late that deletion crosses.
func TestRestoredMailOutlastsItsOriginalsDeletion(t *testing.T) {
	t.Run("on its own side, crossing behind it", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.b, 'x', "")
		tell(r.b, r.a)
		r.removeFirst(r.b, mailbox.Inbox)
		before := r.b.Seq
		r.restore(r.b, 'x', mailbox.Inbox)
		onlyTheCopy, _ := r.b.Outbox(before, math.MaxInt)
		if r.a.Merge(onlyTheCopy); r.a.Survivor(mailbox.ID{'x'}.Restored()) == nil {
			t.Error("the copy was dropped for a message that is about to go")
		}
	})
	t.Run("on the side that was away", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		r.removeFirst(r.a, mailbox.Inbox)
		r.restore(r.b, 'x', mailbox.Inbox)
		r.endsWithCopies(1)
	})
}

func TestDeletingRestoredMailSparesAnOriginalThatTurnsUp(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.restore(r.b, 'x', mailbox.Inbox)
	r.removeFirst(r.b, mailbox.Inbox)
	r.endsWithCopies(1)
}

func TestRestoredMailStaysBesideTheSameMailSentAgain(t *testing.T) {
	r := newRace(t)
	r.restore(r.b, 'x', mailbox.Inbox)
	r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{Date: 99}, "", mailbox.Quota{}))
	r.endsWithCopies(2)
}
