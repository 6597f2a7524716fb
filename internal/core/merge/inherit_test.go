package merge_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func handOver(from, to *merge.Account) {
	changes, through := from.ChangesAfter(from.Ledger.Stored, 1000)
	to.Merge(changes)
	from.Ledger.Confirm(through)
}

// Bug L16.
func TestALateDiskBringsBackNoImportedMailThatWasDeleted(t *testing.T) {
	first, second := emptyAccount(1), emptyAccount(2)
	second.Self.Birth, second.Ledger.Birth = 1, 1
	second.Self.Age = 10 * second.Self.RetryWindow // the import is run again long after the loss
	for _, a := range []*merge.Account{first, second} {
		if _, err := a.Import(&merge.Import{Name: mailbox.Inbox, Validity: 7, Through: 2, Entries: []mailbox.Entry{{UID: 1}}}); err != nil {
			t.Fatal(err)
		}
	}
	second.Discard(second.Ledger.Recount()[0].ID)
	if _, err := second.OpenName(mailbox.Inbox); err != nil {
		t.Fatal(err)
	}
	second.Ledger.Trim(second.Ledger.Seq, 1000)
	changes, _ := first.ChangesAfter(0, 1000)
	if second.MergeLate(changes); second.Ledger.Messages != 0 {
		t.Error("the deleted message is back")
	}
}

// Bug K2. Side a has the move, and leaves the rescue to b. But b turns out to be an old disk before it has stored the deletion.
func TestAMoveThatHadCrossedStillRescues(t *testing.T) {
	a, b, id := emptyAccount(1), emptyAccount(2), mailbox.ID{1}
	b.Self.Side = mailbox.B
	takeMail(t, a, 1)
	handOver(a, b)
	inbox, err := b.OpenName(mailbox.Inbox)
	if err == nil {
		_, _, err = b.Move(inbox.Ref(), []mailbox.UID{b.Ledger.Message(id).UIDIn(mailbox.InboxID)}, "Sent")
	}
	if err != nil {
		t.Fatal(err)
	}
	a.Discard(id)
	handOver(b, a)

	b.Empty(b.Ledger.Own)
	a.Resupply(new(merge.Offering), 1000)
	handOver(a, b)
	handOver(b, a)
	for side, acc := range []*merge.Account{a, b} {
		if m := acc.Ledger.Survivor(id); m == nil || acc.Ledger.Folder(m.Folder).Fact.Name != "Sent" {
			t.Errorf("side %d has %+v", side, m)
		}
	}
}

// movedApart returns two sides of which the second has moved a message, unknown to the first. Its clock is ahead by so much.
func movedApart(t *testing.T, id mailbox.ID, ahead time.Duration) (a, b *merge.Account) {
	t.Helper()
	a, b = emptyAccount(1), emptyAccount(2)
	a.Self.Now = time.Unix(1e9, 0)
	b.Self.Side, b.Self.Now = mailbox.B, a.Self.Now.Add(ahead)
	takeMail(t, a, id[0])
	handOver(a, b)
	inbox, err := b.OpenName(mailbox.Inbox)
	if err == nil {
		_, _, err = b.Move(inbox.Ref(), []mailbox.UID{b.Ledger.Message(id).UIDIn(mailbox.InboxID)}, "Sent")
	}
	if err != nil {
		t.Fatal(err)
	}
	return a, b
}

// Bug K2. The deletion is made while b's second disk is out, to have the first put back. That one's clock had been ahead.
func TestAFastClockDoesNotMakeAnOldMoveRescue(t *testing.T) {
	id := mailbox.ID{1}
	a, first := movedApart(t, id, time.Hour)
	second := emptyAccount(3)
	a.Resupply(new(merge.Offering), 1000)
	handOver(a, second)

	a.Discard(id)
	a.NoteLostPeer()
	changes, _ := first.ChangesAfter(0, 1000)
	a.MergeLate(changes)
	first.Ledger.Confirm(first.Ledger.Own)
	first.Empty(first.Ledger.Own)
	a.Resupply(new(merge.Offering), 1000)
	handOver(a, first)
	if a.Ledger.Messages != 0 || first.Ledger.Messages != 0 {
		t.Errorf("the deleted message is back: the sides have %d and %d", a.Ledger.Messages, first.Ledger.Messages)
	}
}

// Bug SD1. The new disk has got the message, but not the line that says which rebuild this is. The operator resumes it.
func TestAMoveOnAHalfRebuiltDiskThatWasResumedRescues(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', mailbox.Inbox)
	r.b.Empty(0)
	r.a.Resupply(new(merge.Offering), 1000)
	r.b.Merge(slices.DeleteFunc(wholeLog(r.a), func(ch merge.Change) bool { return len(ch.Heard) > 0 }))
	r.must(r.a.Remove(r.sole(mailbox.Inbox)))

	r.b.Self.Fill = merge.Resumed
	r.b.Begin(r.b.Self)
	r.b.Stance = merge.Apart
	r.moveAll(r.b, mailbox.Inbox, "Sent")

	r.a.NoteLostPeer()
	r.a.MergeLate(wholeLog(r.b))
	if m := r.a.Ledger.Survivor(mailbox.ID{'x'}); m == nil || m.Folder != r.a.FolderNamed("Sent") {
		t.Errorf("the message that was moved is %+v", m)
	}
}

// Bug K2. Side a knows where the message was moved to, and nobody else is left to rescue it.
func TestAMoveThatCrossedBeforeItsDiskWasLostForGoodStillRescues(t *testing.T) {
	id := mailbox.ID{1}
	a, b := movedApart(t, id, 0)
	a.Discard(id)
	handOver(b, a)
	a.Resupply(new(merge.Offering), 1000)
	if a.Ledger.Survivor(id) == nil {
		t.Error("the moved message is gone")
	}
}

// Bug K2. The deletion has been logged again. The mover's disk confirms its first line, which was left out, and turns up after the rebuild.
func TestAMoveRescuesFromADeletionThatWasLoggedAgain(t *testing.T) {
	id := mailbox.ID{1}
	a, b := movedApart(t, id, 0)
	r := race{t, a, b}
	for _, hop := range [][2]string{{mailbox.Inbox, "Trash"}, {"Trash", "Junk"}} {
		ref, uids := r.sole(hop[0])
		_, _, err := a.Copy(ref, uids, hop[1], mailbox.Quota{})
		r.must(err)
		r.must(a.Remove(ref, uids))
	}
	logDeletionAgain(a, id)
	for !b.Ledger.Omitted(id) {
		changes, through := a.ChangesAfter(a.Ledger.Stored, 1)
		b.Merge(changes)
		a.Ledger.Confirm(through)
	}
	a.Resupply(new(merge.Offering), 1000)
	changes, _ := b.ChangesAfter(b.Ledger.Stored, 1000)
	if a.MergeLate(changes); a.Ledger.Survivor(id) == nil {
		t.Error("the moved message is gone")
	}
}

// Bug K2. The mover went on to delete the message. Its disk says so before the rebuild, or long after.
func TestAMoveThatWasFollowedByADeletionRevivesNothing(t *testing.T) {
	for _, late := range []bool{false, true} {
		id := mailbox.ID{1}
		a, b := movedApart(t, id, 0)
		a.Discard(id)
		handOver(b, a)
		b.Discard(id)
		if late {
			a.Resupply(new(merge.Offering), 1000)
		}
		changes, _ := b.ChangesAfter(b.Ledger.Stored, 1000)
		a.MergeLate(changes)
		if a.Resupply(new(merge.Offering), 1000); a.Ledger.Messages != 0 {
			t.Errorf("late=%v: the deleted message is back", late)
		}
	}
}

// Bug K2. Only the first move had crossed. A user who has moved the rescued copy since wants it, whatever the late disk's clock said.
func TestALateDeletionAfterASecondMoveTakesTheRescuedCopy(t *testing.T) {
	move := func(a *merge.Account, id mailbox.ID, to string) {
		f, err := a.OpenName("Sent")
		if err == nil {
			_, _, err = a.Move(f.Ref(), []mailbox.UID{a.Ledger.Message(id).UIDIn(f.ID())}, to)
		}
		if err != nil {
			t.Fatal(err)
		}
	}
	for _, c := range []struct {
		via        string
		movedSince bool
	}{{"Trash", false}, {mailbox.Inbox, false}, {"Trash", true}} {
		id := mailbox.ID{1}
		a, b := movedApart(t, id, 0)
		a.Discard(id)
		handOver(b, a)
		b.Self.Now = b.Self.Now.Add(time.Hour)
		move(b, id, c.via)
		b.Discard(id)
		if a.Resupply(new(merge.Offering), 1000); c.movedSince {
			a.Self.Side = mailbox.B // as the successor would
			move(a, id.Rescued(), "Drafts")
		}
		changes, _ := b.ChangesAfter(b.Ledger.Stored, 1000)
		if a.MergeLate(changes); (a.Ledger.Survivor(id) != nil) != c.movedSince {
			t.Errorf("%+v: the account has %d messages", c, a.Ledger.Messages)
		}
	}
}

// Bug K2. A double that had been moved away and back is rescued in the very folder of its tombstone, and with the same stamps.
func TestALateTombstoneSparesWhatWasRescuedFromIt(t *testing.T) {
	id, moves := mailbox.ID{1}, [2]mailbox.Stamp{2}
	tombstone := mailbox.Message{ID: id, Gone: true, Folder: mailbox.InboxID, Moves: moves}
	a := emptyAccount(1)
	a.Merge([]merge.Change{
		{Position: ledger.Position{Epoch: 2, Seq: 1}, Message: &tombstone},
		{Position: ledger.Position{Epoch: 2, Seq: 2}, Creates: true, Message: &mailbox.Message{ID: id.Rescued(), Folder: mailbox.InboxID, Moves: moves}},
	})
	if a.MergeLate([]merge.Change{{Position: ledger.Position{Epoch: 3, Seq: 1}, Message: &tombstone}}); a.Ledger.Survivor(id) == nil {
		t.Error("the rescued copy is lost")
	}
}

// Bug K2. The tombstone that would have told of the rescue went with the account's old copy.
func TestAMoveOnALateDiskIsKeptThoughTheAccountHasLeft(t *testing.T) {
	id := mailbox.ID{1}
	a, late := movedApart(t, id, 0)
	a.Discard(id)
	a.Resupply(new(merge.Offering), 1000)
	a.Vacate()
	changes, _ := late.ChangesAfter(0, 1000)
	if a.MergeLate(changes); a.Ledger.Survivor(id) == nil || !a.HasLateMailBeside(merge.Stay{}) {
		t.Error("the only copy of the moved message is dropped, and nobody is told")
	}
}

// Bug H1. The old pair's tombstones go when the account leaves, so they must come back with it.
func TestAMoveOnALateDiskRescuesThoughTheAccountHasBeenAway(t *testing.T) {
	for _, deletedInTime := range []bool{true, false} {
		id := mailbox.ID{1}
		a, late := movedApart(t, id, 0)
		if deletedInTime {
			a.Discard(id)
		}
		a.Resupply(new(merge.Offering), 1000)
		a.Discard(id) // one that follows the rebuild is final
		if _, err := a.OpenName(mailbox.Inbox); err != nil {
			t.Fatal(err)
		}
		other := emptyAccount(3)
		for _, trip := range [][2]*merge.Account{{a, other}, {other, a}} {
			trip[1].Vacate()
			if err := mirror(trip[0], trip[1]); err != nil {
				t.Fatal(err)
			}
		}
		changes, _ := late.ChangesAfter(0, 1000)
		if a.MergeLate(changes); (a.Ledger.Survivor(id) != nil) != deletedInTime {
			t.Errorf("deleted before the rebuild=%v, and the account has %d messages", deletedInTime, a.Ledger.Messages)
		}
	}
}

// Bug O1. The host's disk is lost when its peer has a message, and none of the lines that follow it.
func TestMailThatWasHalfPassedOnIsNeitherLostNorRevived(t *testing.T) {
	old, host, successor := emptyAccount(1), emptyAccount(2), emptyAccount(3)
	takeMail(t, old, 1)
	takeMail(t, old, 2)
	changes, through := old.ChangesAfter(old.Ledger.Stored, 1000)
	host.Inherit(changes)
	backlog := old.Ledger.Backlog
	old.Ledger.NoteHandOver(through, changes[len(changes)-1].Position)
	for successor.Ledger.Messages == 0 {
		passed, through := host.ChangesAfter(host.Ledger.Stored, 1)
		successor.Merge(passed)
		host.Ledger.Confirm(through)
	}
	successor.Ledger.Forget(successor.Ledger.Message(mailbox.ID{1})) // as when it is deleted, and its tombstone pruned

	if successor.Ledger.HasHeard(old.Ledger.HandOver.Last) {
		t.Fatal("the machine would not offer the rest again")
	}
	if old.Ledger.Reclaim(); old.Ledger.Backlog != backlog {
		t.Errorf("the backlog is %+v, and was %+v", old.Ledger.Backlog, backlog)
	}
	changes, _ = old.ChangesAfter(old.Ledger.Stored, 1000)
	successor.Inherit(changes)
	if first, second := successor.Ledger.Survivor(mailbox.ID{1}), successor.Ledger.Survivor(mailbox.ID{2}); first != nil || second == nil {
		t.Errorf("the deleted message is %+v, and the other %+v", first, second)
	}
}

// Bug O1. A recovery keeps the lines that the machine has handed over too.
func TestAMachineWhoseMetadataWasRecoveredStillHandsOverAgain(t *testing.T) {
	old, recovered, successor := emptyAccount(1), emptyAccount(2), emptyAccount(3)
	takeMail(t, old, 1)
	changes, through := old.ChangesAfter(old.Ledger.Stored, 1000)
	old.Ledger.NoteHandOver(through, changes[len(changes)-1].Position)
	recovered.Ledger.Recover(old.Ledger, nil, 0, 0)
	recovered.Ledger.Reclaim()
	changes, _ = recovered.ChangesAfter(recovered.Ledger.Stored, 1000)
	if successor.Inherit(changes); successor.Ledger.Messages != 1 {
		t.Error("the pair lacks mail that the replaced machine still has")
	}
}

// flaggedBehindADeletion has a flag a message, be backed up, and delete it. Its log crosses as far as the line before the deletion.
func flaggedBehindADeletion(r race, flag string) (backup []merge.Change) {
	r.deliver(r.a, 'x', "")
	ref, uids := r.sole(mailbox.Inbox)
	handOver(r.a, r.b)
	_, err := r.a.Store(ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{flag}})
	r.must(err)
	backup, _ = r.a.ChangesAfter(r.a.Ledger.Stored, 1000)
	r.must(r.a.Create("Work", ""))
	r.must(r.a.Remove(ref, uids))
	crossed, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 1)
	if r.b.Merge(crossed); !r.b.Ledger.HasHeard(backup[0].Position) || r.b.Ledger.Messages != 1 || r.b.Ledger.Message(mailbox.ID{'x'}).Has(flag) {
		r.Fatal("the flag's line should count as heard, and no more")
	}
	return backup
}

// Bug E2.
func TestAnOldDiskHandsOverAFlagThatWasLeftOut(t *testing.T) {
	id := mailbox.ID{'x'}
	for name, take := range map[string]func(*merge.Account, []merge.Change){"restored": (*merge.Account).MergeLate, "replaced": (*merge.Account).Inherit} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			backup := flaggedBehindADeletion(r, mailbox.Flagged)
			successor := emptyAccount(3)
			r.b.Retell()
			handOver(r.b, successor)
			take(r.b, backup)
			if handOver(r.b, successor); !r.b.Ledger.Message(id).Has(mailbox.Flagged) || !successor.Ledger.Message(id).Has(mailbox.Flagged) {
				t.Error("the flag is lost")
			}
		})
	}
}

// Bug E2.
func TestAFlagThatWasLeftOutUndoesNothing(t *testing.T) {
	for name, since := range map[string]func(race){
		"a move": func(r race) { r.moveAll(r.b, mailbox.Inbox, "Sent") },
		"a later change": func(r race) {
			f, err := r.b.OpenName(mailbox.Inbox)
			r.must(err)
			for _, op := range []mailbox.FlagOp{mailbox.AddFlags, mailbox.RemoveFlags} {
				_, err = r.b.Store(f.Ref(), []mailbox.UID{r.b.Ledger.Entries(f, 0, mailbox.MaxUID)[0].UID}, mailbox.FlagChange{Op: op, Flags: []string{mailbox.Deleted}})
				r.must(err)
			}
		},
		"a stay on another pair": func(r race) {
			p, _ := r.b.Pack(&merge.Parcel{})
			r.b.Vacate()
			r.must(r.b.Mirror(p))
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			backup := flaggedBehindADeletion(r, mailbox.Deleted)
			since(r)
			if r.b.MergeLate(backup); r.b.Ledger.Message(mailbox.ID{'x'}).Has(mailbox.Deleted) {
				t.Error("the message is marked")
			}
		})
	}
}

// Bug E2. Both sides move the message, a later than b, and a marks it there. Only b's folder is left, where nobody has marked it.
func TestAMarkThatWasLeftOutStaysInItsFolder(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	handOver(r.a, r.b)
	r.moveAll(r.b, mailbox.Inbox, "Sent")
	r.moveAll(r.a, mailbox.Inbox, "Trash")
	ref, uids := r.sole("Trash")
	_, err := r.a.Store(ref, uids, mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Deleted}})
	r.must(err)
	backup, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 1000)
	r.must(r.a.Create("Work", ""))
	r.must(r.a.Remove(ref, uids))
	crossed, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 1000)
	r.b.Merge(slices.DeleteFunc(crossed, func(ch merge.Change) bool { return ch.Message != nil }))
	r.b.MergeLate(backup)
	if m := r.b.Ledger.Message(mailbox.ID{'x'}); m.In(r.b.FolderNamed("Sent")) && m.Has(mailbox.Deleted) {
		t.Error("the next EXPUNGE would take the message from a folder in which nobody marked it")
	}
}

// Bug E2. One message is copied, moved and deleted at random, but never its last copy. Then the disk is lost when some of its log has crossed,
// and a backup from any earlier time turns up. That leaves the pair a copy, and adds none if all had crossed.
func TestABackupAndAnyPartOfTheLogLeaveACopy(t *testing.T) {
	folders := []string{"Trash", "Sent", "Junk"}
	for seed := range uint64(3000) {
		r, random := newRace(t), rand.New(rand.NewPCG(seed, 0))
		_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
		r.must(err)
		var backups [][]merge.Change
		for range 30 {
			backup, _ := r.a.ChangesAfter(0, math.MaxInt)
			backups = append(backups, backup)
			f, err := r.a.OpenName(folders[random.IntN(len(folders))])
			r.must(err)
			var uids []mailbox.UID
			if all := r.a.Ledger.Entries(f, 0, mailbox.MaxUID); len(all) > 0 {
				uids = append(uids, all[random.IntN(len(all))].UID)
			}
			switch n, to := random.IntN(10), folders[random.IntN(len(folders))]; {
			case n < 3:
				_, _, err = r.a.Copy(f.Ref(), uids, to, mailbox.Quota{})
			case n < 9 && r.a.Ledger.Messages > 1:
				err = r.a.Remove(f.Ref(), uids)
			case n == 9:
				_, _, err = r.a.Move(f.Ref(), uids, to)
			}
			r.must(err)
		}
		crossed, through := r.a.ChangesAfter(0, 1+random.IntN(int(r.a.Ledger.Own)))
		host := r.b
		if host.Merge(crossed); random.IntN(2) == 0 { // it has been rebuilt from its peer since
			host = emptyAccount(3)
			r.b.Resupply(new(merge.Offering), math.MaxInt)
			handOver(r.b, host)
		}
		host.Ledger.Trim(host.Ledger.Seq, 0)
		successor := emptyAccount(4)
		host.Retell()
		handOver(host, successor)
		if backup := backups[random.IntN(len(backups))]; random.IntN(2) == 0 {
			host.MergeLate(backup)
		} else {
			host.Inherit(backup)
			if handOver(host, successor); successor.Ledger.Messages != host.Ledger.Messages || successor.Ledger.Omissions != host.Ledger.Omissions {
				t.Fatalf("seed %d: the replaced machine's successor differs from its host", seed)
			}
		}
		if host.Ledger.Messages == 0 {
			t.Fatalf("seed %d: the pair lacks mail that the backup has", seed)
		}
		if through >= r.a.Ledger.Own && (host.Ledger.Messages != r.a.Ledger.Messages || host.Ledger.Omissions != 0) {
			t.Fatalf("seed %d: %d copies of %d, and %d omissions, though all had crossed", seed, host.Ledger.Messages, r.a.Ledger.Messages, host.Ledger.Omissions)
		}
	}
}

// copyToAndFro copies a's message from one folder to the other and expunges it, so many times.
func (r race) copyToAndFro(times int) {
	folders := []string{"Trash", "Sent"}
	for i := range times {
		ref, uids := r.sole(folders[i%2])
		_, _, err := r.a.Copy(ref, uids, folders[(i+1)%2], mailbox.Quota{})
		r.must(err)
		r.must(r.a.Remove(ref, uids))
	}
}

// Bug E2. A backup's mail is taken once. Neither it nor the original that it had expunged comes back when it turns up again.
func TestMailThatWasLeftOutComesOnlyOnce(t *testing.T) {
	r := newRace(t)
	_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
	r.must(err)
	handOver(r.a, r.b)
	r.copyToAndFro(1)
	backup, _ := r.a.ChangesAfter(0, math.MaxInt)
	ref, uids := r.sole("Sent")
	_, _, err = r.a.Copy(ref, uids, "Junk", mailbox.Quota{})
	r.must(err)
	r.must(r.a.Remove(ref, uids))
	crossed, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 2)
	r.b.Merge(crossed)
	r.b.MergeLate(backup)
	f, err := r.b.OpenName("Sent")
	if r.must(err); f.Holds != 1 || r.b.Ledger.Messages != 1 {
		t.Fatalf("the pair has %d copies, %d of them where the backup has its one", r.b.Ledger.Messages, f.Holds)
	}
	r.must(r.b.Delete("Sent"))
	r.b.Tree()
	r.b.Ledger.Trim(r.b.Ledger.Seq, 0)
	if r.b.MergeLate(backup); r.b.Ledger.Messages != 0 {
		t.Error("the deleted mail is back")
	}
}

// Bug E2. However long a chain is, no deletion in it crosses ahead of its copy.
func TestABackupFromBeforeAVeryLongChainOfCopies(t *testing.T) {
	r := newRace(t)
	_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
	r.must(err)
	backup, _ := r.a.ChangesAfter(0, math.MaxInt)
	r.copyToAndFro(70)
	for through := uint64(0); r.b.Ledger.Message(backup[0].Message.ID) == nil; {
		var changes []merge.Change
		changes, through = r.a.ChangesAfter(through, 1)
		r.b.Merge(changes)
	}
	if r.b.MergeLate(backup); r.b.Ledger.Messages == 0 {
		t.Error("the pair lacks mail that the backup has")
	}
}

// Bug E2. The chain goes on while its log crosses, through restarts and recoveries. At every line, a backup from any time leaves the pair a copy.
func TestABackupAndAnyPartOfAVeryLongChainLeaveACopy(t *testing.T) {
	for seed := range uint64(4) {
		r, kv, random := newRace(t), new(memkv.KV), rand.New(rand.NewPCG(seed, 0))
		r.a.Ledger = ledger.Open(kv, 3000)
		_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
		r.must(err)
		var backups [][]merge.Change
		backUp := func() {
			r.a.Ledger.Flush()
			kv.Commit()
			old := merge.Account{Ledger: ledger.Open(kv.Survivor(kv.Unsynced()), 3000), Self: r.a.Self}
			old.Self.Epoch += 1000
			backups = append(backups, wholeLog(&old))
		}
		for range 4 {
			backUp()
			if r.copyToAndFro(2 * (10 + random.IntN(20))); random.IntN(4) == 0 {
				r.a.Ledger.Flush()
				r.a.Ledger = ledger.Open(kv, 3000)
				r.a.Self.Epoch += 2
			}
		}
		recovered := seed%3 == 0
		if recovered {
			copies := []*ledger.Unconfirmed{r.a.Ledger.CopyAll()}
			r.a.Ledger = ledger.Open(new(memkv.KV), 3000)
			r.a.Ledger.Recover(nil, copies, 0, 0)
		}
		var crossed []merge.Change
		for through, more := uint64(0), 3; through < r.a.Ledger.Own; {
			var changes []merge.Change
			changes, through = r.a.ChangesAfter(through, 1)
			if crossed = append(crossed, changes...); !recovered && more > 0 && random.IntN(40) == 0 {
				r.copyToAndFro(2)
				more--
			}
		}
		for _, backup := range backups {
			for lines := 0; lines <= len(crossed); lines += 1 + random.IntN(24) {
				host := emptyAccount(3)
				host.Merge(crossed[:lines])
				if host.MergeLate(backup); host.Ledger.Messages == 0 {
					t.Fatalf("seed %d: after %d of %d changes, the pair lacks mail that the backup has", seed, lines, len(crossed))
				}
			}
			r.b.Merge(crossed)
			if r.b.MergeLate(backup); r.b.Ledger.Messages != 1 || r.b.Ledger.Omissions != 0 {
				t.Fatalf("seed %d: %d copies and %d omissions, though all had crossed", seed, r.b.Ledger.Messages, r.b.Ledger.Omissions)
			}
		}
	}
}

func wholeLog(a *merge.Account) (all []merge.Change) {
	for through := a.Ledger.Stored; through < a.Ledger.Own; {
		var changes []merge.Change
		changes, through = a.ChangesAfter(through, math.MaxInt)
		all = append(all, changes...)
	}
	return all
}

// Bug E2. The backup has mail that had not crossed. It is then copied and expunged, and the log crosses as far as the line before the copy.
func TestAnOldDiskHandsOverMailThatWasLeftOutForItsCopy(t *testing.T) {
	r := newRace(t)
	r.deliver(r.a, 'x', "")
	backup, _ := r.a.ChangesAfter(0, 1000)
	r.must(r.a.Create("Work", ""))
	ref, uids := r.sole(mailbox.Inbox)
	_, _, err := r.a.Copy(ref, uids, "Work", mailbox.Quota{})
	r.must(err)
	r.must(r.a.Remove(ref, uids))
	crossed, _ := r.a.ChangesAfter(0, 1)
	r.b.Merge(crossed)
	last := backup[len(backup)-1].Position
	if r.b.Ledger.HasAllThrough(last) {
		t.Error("a replaced machine would be told that it needn't hand its lines over again")
	}
	if r.b.MergeLate(backup); r.b.Ledger.Messages != 1 || !r.b.Ledger.HasAllThrough(last) {
		t.Error("the pair lacks mail that the backup has")
	}
}

// Bug E2. The pair has deleted the message, and pruned its tombstone. A replaced machine had deleted it too, and gets no further than to say so by an omission.
func TestADeletionThatWasLeftOutRevivesNothing(t *testing.T) {
	r := newRace(t)
	_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
	r.must(err)
	backup, _ := r.a.ChangesAfter(0, math.MaxInt)
	handOver(r.a, r.b)
	r.copyToAndFro(2)
	logDeletionAgain(r.a, backup[0].Message.ID)
	r.b.Ledger.Forget(r.b.Ledger.Message(backup[0].Message.ID))
	r.a.Self.Holds = func(mailbox.ContentID) bool { return false } // so that its first copy is left out too
	crossed, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 2)
	r.b.Inherit(crossed)
	if r.b.MergeLate(backup); r.b.Ledger.Messages != 0 {
		t.Error("the deleted message is back")
	}
}

// Bug K2. The replaced machine had gone on to copy and expunge the message that its host has rescued. The host's disk is lost at any line.
func TestTheDeletionOfARescuedCopyDoesNotOvertakeAnInheritedOne(t *testing.T) {
	id, successor := mailbox.ID{1}, emptyAccount(3)
	host, old := movedApart(t, id, 0)
	host.Discard(id)
	handOver(old, host)
	host.Resupply(new(merge.Offering), 1000)
	handOver(host, successor)
	r := race{t, old, host}
	ref, uids := r.sole("Sent")
	_, _, err := old.Copy(ref, uids, "Junk", mailbox.Quota{})
	r.must(err)
	r.must(old.Remove(ref, uids))
	changes, _ := old.ChangesAfter(old.Ledger.Stored, 1000)
	host.Inherit(changes)
	for through := host.Ledger.Stored; through < host.Ledger.Own; {
		changes, through = host.ChangesAfter(through, 1)
		if successor.Merge(changes); successor.Ledger.Messages == 0 {
			t.Fatalf("the log through line %d leaves the peer no copy", through)
		}
	}
	if successor.Ledger.Messages != 1 {
		t.Errorf("the peer ends with %d copies", successor.Ledger.Messages)
	}
}

// Bug U10. A replaced machine has flagged, copied and expunged old mail. Its host has flagged it too, in a line that has yet to cross.
func TestAnInheritedDeletionDoesNotOvertakeItsCopy(t *testing.T) {
	r, successor := newRace(t), emptyAccount(3)
	r.deliver(r.a, 'x', "")
	handOver(r.a, r.b)
	r.b.Retell()
	handOver(r.b, successor)
	ref, uids := r.sole(mailbox.Inbox)
	_, _, err := r.a.Copy(ref, uids, "Junk", mailbox.Quota{})
	r.must(err)
	r.must(r.a.Remove(ref, uids))
	r.moveAll(r.b, mailbox.Inbox, mailbox.Inbox)
	changes, _ := r.a.ChangesAfter(r.a.Ledger.Stored, 1000)
	r.b.Inherit(changes)
	for through := r.b.Ledger.Stored; through < r.b.Ledger.Own; {
		changes, through = r.b.ChangesAfter(through, 1)
		if successor.Merge(changes); successor.Ledger.Messages == 0 {
			t.Fatalf("the log through line %d leaves the peer no copy", through)
		}
	}
	if successor.Ledger.Messages != 1 {
		t.Errorf("the peer ends with %d copies", successor.Ledger.Messages)
	}
}

// Bug E2. Two backups turn up, the older first. The later has copied and expunged what the older brings.
func TestALaterBackupExpungesWhatAnEarlierOneBrought(t *testing.T) {
	for _, rebuilt := range []bool{false, true} {
		r := newRace(t)
		_, _, err := r.a.Add("Trash", merge.Mail{}, mailbox.Quota{})
		r.must(err)
		older, _ := r.a.ChangesAfter(0, math.MaxInt)
		r.copyToAndFro(1)
		later, _ := r.a.ChangesAfter(0, math.MaxInt)
		r.must(r.a.Create("Work", ""))
		ref, uids := r.sole("Sent")
		_, _, err = r.a.Copy(ref, uids, "Junk", mailbox.Quota{})
		r.must(err)
		r.must(r.a.Remove(ref, uids))
		crossed, _ := r.a.ChangesAfter(0, math.MaxInt)
		r.b.Merge(slices.DeleteFunc(crossed, func(ch merge.Change) bool { return ch.Message != nil || ch.Seq > later[len(later)-1].Seq+1 }))
		host := r.b
		if rebuilt {
			host = emptyAccount(3)
			r.b.Resupply(new(merge.Offering), math.MaxInt)
			handOver(r.b, host)
		}
		host.MergeLate(older)
		if host.MergeLate(later); host.Ledger.Messages != 1 || host.Ledger.Omissions != 0 {
			t.Errorf("rebuilt=%v: the pair has %d copies, and %d omissions", rebuilt, host.Ledger.Messages, host.Ledger.Omissions)
		}
	}
}
