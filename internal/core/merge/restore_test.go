package merge_test

import (
	"fmt"
	"math"
	"slices"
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
	r.must(on.Remove(f.Ref(), []mailbox.UID{on.Ledger.Entries(f, 0, mailbox.MaxUID)[0].UID}))
}

// Bug T11. Side a is away with the original, and b restores it. Any part of each log crosses, and neither side ever has both.
func TestASideThatWasAwayDoublesNoRestoredMail(t *testing.T) {
	for _, folder := range []string{mailbox.Inbox, "Junk"} {
		for crossed := range 9 {
			t.Run(fmt.Sprint(folder, crossed), func(t *testing.T) {
				r := newRace(t)
				r.deliver(r.a, 'x', "")
				r.restore(r.b, 'x', folder)
				ofA, _ := r.a.ChangesAfter(0, math.MaxInt)
				ofB, _ := r.b.ChangesAfter(0, math.MaxInt)
				r.b.Merge(ofA[:min(len(ofA), crossed/3)])
				r.a.Merge(ofB[:min(len(ofB), crossed%3)])
				if r.a.Ledger.Messages != 1 || r.b.Ledger.Messages != 1 {
					t.Errorf("half way the sides have %d and %d copies", r.a.Ledger.Messages, r.b.Ledger.Messages)
				}
				r.endsWithCopies(1)
			})
		}
	}
}

// Bug T11.
func TestALateDiskDoublesNoRestoredMail(t *testing.T) {
	for _, lateHasTheCopy := range []bool{false, true} {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		r.restore(r.b, 'x', mailbox.Inbox)
		late, host := r.a, r.b
		if lateHasTheCopy {
			late, host = host, late
		}
		log, _ := late.ChangesAfter(0, math.MaxInt)
		if host.MergeLate(log); host.Ledger.Messages != 1 || host.Ledger.Survivor(mailbox.ID{'x'}) == nil {
			t.Errorf("with the copy on the late disk (%v), %d messages are left, want the original", lateHasTheCopy, host.Ledger.Messages)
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
		before := r.b.Ledger.Seq
		r.restore(r.b, 'x', mailbox.Inbox)
		onlyTheCopy, _ := r.b.ChangesAfter(before, math.MaxInt)
		if r.a.Merge(onlyTheCopy); r.a.Ledger.Survivor(mailbox.ID{'x'}.Restored()) == nil {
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

func TestUndoingARestoreSparesAnOriginalThatTurnsUp(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.restoreBatch(r.b, mailbox.Inbox, merge.Provenance{}, 'x')
	returner := r.b.Returner(merge.AllKnown)
	if taken, _, _ := returner.Unrestore(returner.Batches(), mailbox.ID{}, math.MaxInt, false); taken != 1 || r.b.Ledger.Messages != 0 {
		t.Fatalf("it took %d, and left %d", taken, r.b.Ledger.Messages)
	}
	r.endsWithCopies(1)
}

// Bug OY7.
func TestDeletingRestoredMailDeletesAnOriginalThatTurnsUp(t *testing.T) {
	for name, c := range map[string]struct {
		meanwhile func(r race)
		left      int64
	}{
		"at once":               {func(r race) { r.removeFirst(r.b, mailbox.Inbox) }, 0},
		"by way of Trash":       {func(r race) { r.moveAll(r.b, mailbox.Inbox, "Trash"); r.removeFirst(r.b, "Trash") }, 0},
		"the original is filed": {func(r race) { r.moveAll(r.a, mailbox.Inbox, "Sent"); r.removeFirst(r.b, mailbox.Inbox) }, 1},
		"as the double of the original": {func(r race) {
			r.moveAll(r.b, mailbox.Inbox, "Trash")
			tell(r.a, r.b)
			r.removeFirst(r.b, "Trash")
			r.a.Retell()
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			r.b.Self.Bin.Keeps = true
			r.deliver(r.a, 'x', "")
			r.restore(r.b, 'x', mailbox.Inbox)
			c.meanwhile(r)
			r.endsWithCopies(c.left)
		})
	}
}

func TestRestoredMailStaysBesideTheSameMailSentAgain(t *testing.T) {
	r := newRace(t)
	r.restore(r.b, 'x', mailbox.Inbox)
	r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{Date: 99}, "", mailbox.Quota{}))
	r.endsWithCopies(2)
}

// Bug T11. Side b has restored mail on a new disk. Side a comes back with the original, and is lost at any line of the rebuild.
func TestADropDoesNotOvertakeTheOriginalInARebuild(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.a.Ledger.Trim(r.a.Ledger.Seq, 0)
	r.restore(r.b, 'x', mailbox.Inbox)
	r.a.Self.PeerBirth++
	log, _ := r.b.ChangesAfter(0, math.MaxInt)
	r.a.MergeLate(log)
	r.a.Resupply(new(merge.Offering), math.MaxInt)
	for through := r.a.Ledger.Covered; through < r.a.Ledger.Own; {
		log, through = r.a.ChangesAfter(through, 1)
		if r.b.Merge(log); r.b.Ledger.Messages != 1 {
			t.Fatalf("the log through line %d leaves the peer %d copies", through, r.b.Ledger.Messages)
		}
	}
	r.endsWithCopies(1)
}

// Bug T11. Both disks were lost. One machine then brings the original, and another its deletion. If that was made after the drop, it is final.
func TestRestoredMailOutlastsADeletionThatTurnsUpAfterItsOriginal(t *testing.T) {
	for _, afterTheDrop := range []bool{false, true} {
		lost, r := newRace(t), newRace(t)
		r.a.Self.Epoch, r.b.Self.Epoch = 3, 4
		lost.deliver(lost.a, 'x', "")
		r.restore(r.b, 'x', mailbox.Inbox)
		log, _ := lost.a.ChangesAfter(0, math.MaxInt)
		r.b.Inherit(log)
		r.endsWithCopies(1)
		want := int64(1)
		if afterTheDrop {
			tell(r.b, lost.a)
			want = 0
		}
		lost.removeFirst(lost.a, mailbox.Inbox)
		log, _ = lost.a.ChangesAfter(0, math.MaxInt)
		r.a.Inherit(log) // not the side that dropped the copy
		r.endsWithCopies(want)
	}
}

// Bug T11. The second restore is on a side that has not heard of the first, nor that its copy has been deleted.
func TestRestoredMailOutlastsTheDeletionOfAnEarlierCopy(t *testing.T) {
	for name, take := range map[string]func(*merge.Account, []merge.Change){
		"on a link": (*merge.Account).Merge, "from an old disk": (*merge.Account).MergeLate, "from a replaced machine": (*merge.Account).Inherit} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			r.restore(r.a, 'x', mailbox.Inbox)
			r.removeFirst(r.a, mailbox.Inbox)
			r.restore(r.b, 'x', mailbox.Inbox)
			log, _ := r.b.ChangesAfter(0, math.MaxInt)
			if take(r.a, log); name != "on a link" && r.a.Ledger.Messages != 1 {
				t.Error("the copy is left to a disk that will never store the deletion")
			}
			r.endsWithCopies(1)
			r.removeFirst(r.a, mailbox.Inbox)
			r.endsWithCopies(0)
		})
	}
}

func TestDeletingMailThatBothSidesRestoredIsFinalOnceTheyHaveMet(t *testing.T) {
	r := newRace(t)
	r.restore(r.a, 'x', mailbox.Inbox)
	r.restore(r.b, 'x', mailbox.Inbox)
	r.endsWithCopies(1)
	r.removeFirst(r.a, mailbox.Inbox)
	r.endsWithCopies(0)
}

// Bug T11. The copy has been deleted, and is restored from a later backup, which knows nothing of the original.
func TestMailThatWasRestoredTwiceIsNotDoubledByItsOriginal(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	r.restore(r.b, 'x', mailbox.Inbox)
	r.removeFirst(r.b, mailbox.Inbox)
	_, _, err := r.b.Add(mailbox.Inbox, merge.Mail{Restores: mailbox.ID{'x'}.Restored(), UIDL: mailbox.ID{'x'}.String()}, mailbox.Quota{})
	r.must(err)
	r.endsWithCopies(1)
}

// Bug T11. Side a has deleted the original, and has yet to say so. A late disk brings b a copy, which b drops for that original before a has had it.
func TestACopyThatWasDroppedAtOnceOutlastsItsOriginalsDeletion(t *testing.T) {
	lost, r := newRace(t), newRace(t)
	lost.b.Self.Epoch = 3
	r.deliver(r.a, 'x', "")
	tell(r.a, r.b)
	r.removeFirst(r.a, mailbox.Inbox)
	lost.restore(lost.b, 'x', mailbox.Inbox)
	log, _ := lost.b.ChangesAfter(0, math.MaxInt)
	r.b.Inherit(log)
	r.endsWithCopies(1)
}

// The backup has an original, and a copy that a client had moved.
func TestBothOfTwoMessagesWithOneUIDLAreRestored(t *testing.T) {
	r := newRace(t)
	r.restore(r.a, 'x', mailbox.Inbox)
	_, _, err := r.a.Add("Junk", merge.Mail{Restores: mailbox.ID{'x'}.Restored(), UIDL: mailbox.ID{'x'}.String()}, mailbox.Quota{})
	r.must(err)
	r.endsWithCopies(2)
}

// Bug T11. An earlier release keeps no stamp of a restore, so its deletions never seem to know of one.
func TestADeletionWithNoStampIsFinalOnceTheDropIsAgreed(t *testing.T) {
	r := newRace(t)
	r.deliver(r.b, 'x', "")
	r.restore(r.a, 'x', mailbox.Inbox)
	tell(r.b, r.a)
	r.a.Ledger.Trim(r.a.Ledger.Seq, 0)
	r.removeFirst(r.b, mailbox.Inbox)
	if tell(r.b, r.a); r.a.Ledger.Messages != 0 {
		t.Error("the mail is back")
	}
}

// markFirst sets \Deleted on the first message of INBOX.
func (r race) markFirst(on *merge.Account) {
	f, err := on.OpenName(mailbox.Inbox)
	r.must(err)
	_, err = on.Store(f.Ref(), []mailbox.UID{on.Ledger.Entries(f, 0, mailbox.MaxUID)[0].UID}, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Deleted}})
	r.must(err)
}

// endsMarked lets the sides meet, and checks whether an EXPUNGE would take the one message of INBOX.
func (r race) endsMarked(want bool) {
	r.Helper()
	r.endsWithCopies(1)
	for _, side := range []*merge.Account{r.a, r.b} {
		f, err := side.OpenName(mailbox.Inbox)
		r.must(err)
		if marked := slices.Contains(side.Ledger.Entries(f, 0, mailbox.MaxUID)[0].Flags, mailbox.Deleted); marked != want {
			r.Errorf(`on side %v \Deleted is %v, want %v`, side.Self.Side, marked, want)
		}
	}
}

// Bug J21. Side a has marked the mail \Deleted, and b restores it without having heard of that.
func TestRestoredMailTakesNoEarlierMark(t *testing.T) {
	for what, get := range map[string]func(race){
		"the original":    func(r race) { r.deliver(r.a, 'x', "") },
		"an earlier copy": func(r race) { r.restore(r.a, 'x', mailbox.Inbox) },
	} {
		for how, take := range map[string]func(*merge.Account, []merge.Change){
			"a link": (*merge.Account).Merge, "an old disk": (*merge.Account).MergeLate, "a replaced machine": (*merge.Account).Inherit} {
			for _, markCrossesFirst := range []bool{false, true} {
				t.Run(fmt.Sprint(what, ", ", how, ", ", markCrossesFirst), func(t *testing.T) {
					r := newRace(t)
					get(r)
					r.markFirst(r.a)
					r.restore(r.b, 'x', mailbox.Inbox)
					from, to := r.b, r.a
					if markCrossesFirst {
						from, to = to, from
					}
					log, _ := from.ChangesAfter(0, math.MaxInt)
					take(to, log)
					r.endsMarked(false)
					r.markFirst(r.a)
					r.endsMarked(true)
				})
			}
		}
	}
}

// Bug J21. Both disks were lost. One machine then brings the original, and another its mark.
func TestRestoredMailTakesNoMarkThatTurnsUpAfterItsOriginal(t *testing.T) {
	lost, r := newRace(t), newRace(t)
	r.a.Self.Epoch, r.b.Self.Epoch = 3, 4
	lost.deliver(lost.a, 'x', "")
	r.restore(r.b, 'x', mailbox.Inbox)
	log, _ := lost.a.ChangesAfter(0, math.MaxInt)
	r.b.Inherit(log)
	r.endsMarked(false)
	lost.markFirst(lost.a)
	log, _ = lost.a.ChangesAfter(0, math.MaxInt)
	r.a.Inherit(log)
	r.endsMarked(false)
}

func TestAMarkThatKnowsOfTheRestoreStays(t *testing.T) {
	t.Run("on the original, once it has taken the copy's place", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		r.restore(r.b, 'x', mailbox.Inbox)
		tell(r.b, r.a)
		r.markFirst(r.a)
		r.endsMarked(true)
	})
	t.Run("on both the original and the copy", func(t *testing.T) {
		r := newRace(t)
		r.deliver(r.a, 'x', "")
		r.markFirst(r.a)
		r.restore(r.b, 'x', mailbox.Inbox)
		r.markFirst(r.b)
		r.endsMarked(true)
	})
}

// Bug T11. Side b has restored imported mail from the backup of an earlier copy. That had been moved between pairs, and so did not name its original.
func TestALateCopyOfImportedMailThatNamesNoOriginalIsDropped(t *testing.T) {
	const uidl = "0000000158a4b1c2"
	r := newRace(t)
	r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{UIDL: uidl}, "", mailbox.Quota{}))
	earlierCopy := mailbox.ID{'x'}.First(uidl, mailbox.ContentID{}).Restored()
	_, _, err := r.b.Add(mailbox.Inbox, merge.Mail{Restores: earlierCopy, UIDL: uidl}, mailbox.Quota{})
	r.must(err)
	log, _ := r.b.ChangesAfter(0, math.MaxInt)
	if r.a.Inherit(log); r.a.Ledger.Messages != 1 {
		t.Errorf("there are %d copies", r.a.Ledger.Messages)
	}
}

// The restore was asked for though the original is there.
func TestImportedMailThatIsRestoredBesideItsOriginalStays(t *testing.T) {
	r := newRace(t)
	r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{UIDL: "1.7"}, "", mailbox.Quota{}))
	_, _, err := r.a.Add("Junk", merge.Mail{Restores: mailbox.ID{'y'}, UIDL: "1.7"}, mailbox.Quota{})
	r.must(err)
	r.endsWithCopies(2)
}

// Bug RD7. Both sides take one delivery. Side b files it, and a deletes it and brings it back.
func TestUndeletingAnAttemptDoublesNoOther(t *testing.T) {
	for later := range int64(3) {
		for first := range 2 {
			r := newRace(t)
			r.a.Self.Bin.Keeps = true
			for i, side := range []*merge.Account{r.a, r.b} {
				r.must(side.Deliver(mailbox.ID{'x'}, merge.Mail{Date: 1000 + later*int64(i^first)}, "", mailbox.Quota{}))
			}
			r.moveAll(r.b, mailbox.Inbox, "Sent")
			r.removeFirst(r.a, mailbox.Inbox)
			_, _, err := r.a.Returner(merge.AllKnown).Undelete(r.a.Ledger.AllBinned()[0], "")
			r.must(err)
			r.endsWithCopies(1)
		}
	}
}
