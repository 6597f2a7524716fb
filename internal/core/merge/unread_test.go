package merge_test

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// In these a lodges a change, and is lost. Side b links with a new disk, and its clients go on, before it reads that stream.

// unread begins that time, and returns a function that has the new disk agree to all that b has done.
func (o *outage) unread() (agree func()) {
	o.answer()
	o.b.Self.Unread = true
	o.b.NoteLostPeer()
	return func() {
		for _, f := range o.b.Tree() {
			_, err := o.b.OpenName(f.Name)
			o.must(err)
		}
		o.b.Ledger.Trim(o.b.Ledger.Seq, 0)
		o.must(nil)
	}
}

// Bug RD1.
func TestMailThatALateStreamSavesKeepsTheFlagsThatItHasGotSince(t *testing.T) {
	o := newOutage(t)
	o.move(o.a, mailbox.Inbox, "Sent")
	agree := o.unread()
	o.turned().flagSole(mailbox.Inbox, mailbox.AddFlags, mailbox.Seen)
	agree()
	o.removeFirst(o.b, mailbox.Inbox)
	o.read()
	if o.wantIn('x', "Sent"); !o.b.Ledger.Survivor(mailbox.ID{'x'}).Has(mailbox.Seen) {
		t.Error("it is unread again")
	}
}

// Bug RD2.
func TestALateStreamBringsTheBodyOfMailThatWasDeletedWhileItPassedForLost(t *testing.T) {
	o := newOutage(t)
	o.bring('y')
	o.unread()
	handOver(o.a, o.b)
	inbox, err := o.b.OpenName(mailbox.Inbox)
	o.must(err)
	uid := o.b.Ledger.Message(mailbox.ID{'y'}).UIDIn(mailbox.InboxID)
	o.b.SetLost(mailbox.ID{'y'}, true)
	o.b.Stance = merge.Joined
	o.b.Tree()
	o.must(o.b.Remove(inbox.Ref(), []mailbox.UID{uid}))
	o.read()
	if binned := o.b.Ledger.AllBinned(); len(binned) != 1 || binned[0].Content != (mailbox.ContentID{'y'}) {
		t.Errorf("the bin has %+v", binned)
	}
}

// Bug RD3.
func TestALateStreamsRenameSavesTheMailOfAFolderThatHasBeenDeletedSince(t *testing.T) {
	for _, onNewDisk := range []bool{false, true} {
		o := newOutage(t)
		o.must(o.a.Create("Work", ""))
		o.move(o.a, mailbox.Inbox, "Work")
		handOver(o.a, o.b)
		deleter := o.b
		if onNewDisk {
			deleter = newRace(t).a
			deleter.Self.Epoch, deleter.Self.Now = 9, o.a.Self.Now
			tell(o.a, deleter)
			deleter.Ledger.Confirm(deleter.Ledger.Seq)
		}
		o.must(o.a.Rename("Work", "Done"))
		agree := o.unread()
		if o.must(deleter.Delete("Work")); onNewDisk {
			handOver(deleter, o.b)
		}
		agree()
		o.read()
		o.wantIn('x', "Done")
	}
}

// Bug RD4.
func TestALateStreamRevivesNoMailThatHasBeenMovedAlikeSince(t *testing.T) {
	o := newOutage(t)
	o.move(o.a, mailbox.Inbox, "Sent")
	agree := o.unread()
	o.move(o.b, mailbox.Inbox, "Sent")
	agree()
	o.move(o.b, "Sent", "Trash")
	agree()
	o.removeFirst(o.b, "Trash")
	agree()
	o.read()
	o.wantIn('x', "")
}

// Bug OG4.
func TestMailThatLeavesForAnotherAccountIsKeptWhileAHoldMayLieUnread(t *testing.T) {
	for _, unread := range []bool{false, true} {
		ann, team := newRace(t), newRace(t)
		ann.deliver(ann.a, 'x', "")
		ann.a.Self.Bin.Keeps, ann.a.Self.Unread = true, unread
		ann.must(give(ann, team, "ann", "team", nil))
		if kept := len(ann.a.Ledger.AllBinned()) > 0; kept != unread {
			t.Errorf("with unread=%v, it is kept: %v", unread, kept)
		}
	}
}

// Bugs OG2, OG14 and CV12. The new disk is lost too.
func TestALateStreamsGrantShowsNoMailThatHasBeenPutBack(t *testing.T) {
	for _, rights := range []mailbox.Rights{mailbox.MayRead, mailbox.MayAdminister} {
		for _, knows := range []merge.Knowledge{merge.PeerUnknown, merge.GuestsUnknown} {
			o := newOutage(t)
			o.removeFirst(o.b, mailbox.Inbox)
			tell(o.b, o.a)
			o.must(o.a.Create("Old", ""))
			handOver(o.a, o.b)
			o.share(o.a, "Old", rights)
			o.b.Self.Losses++
			agree := o.unread()
			if o.b.Self.Unread = knows == merge.GuestsUnknown; o.b.Self.Unread {
				o.b.Stance = merge.Joined
			}
			_, _, err := o.b.Returner(knows).Undelete(o.b.Ledger.AllBinned()[0], "Old")
			o.must(err)
			agree()
			o.b.Self.Losses++
			o.b.NoteLostPeer()
			o.read()
			if o.b.Ledger.Folder(o.b.FolderNamed("Old")).Holds > 0 || o.b.Ledger.Folder(o.b.FolderNamed("Old"+merge.Recovered)).Holds != 1 {
				t.Errorf("with %q and knowledge %d, a guest can read it", rights, knows)
			}
		}
	}
}

// Bug OG1.
func TestMailThatAScriptHasDiscardedIsPutBackWhereNoGuestReadsIt(t *testing.T) {
	r := newRace(t)
	r.a.Self.Bin.Keeps = true
	r.share(r.a, mailbox.Inbox, mailbox.MayRead)
	_, err := r.a.FileOrSpare(mailbox.ID{'x'}, merge.Mail{}, mailbox.Filing{}, mailbox.Quota{})
	r.must(err)
	_, _, err = r.a.Returner(merge.AllKnown).Undelete(r.a.Ledger.AllBinned()[0], "")
	r.must(err)
	r.wantShownIn(mailbox.Inbox + merge.Recovered)
}

// Bug OG3.
func TestADeletionApartCountsOnlyTheGuestsThatItsSideKnew(t *testing.T) {
	for known, want := range map[bool]string{true: "Sent", false: "Sent" + merge.Recovered} {
		r := newRace(t)
		r.b.Self.Bin.Keeps = true
		r.deliver(r.a, 'x', "Sent")
		tell(r.a, r.b)
		if r.share(r.a, "Sent", mailbox.MayRead); known {
			tell(r.a, r.b)
		}
		r.removeFirst(r.b, "Sent")
		tell(r.a, r.b)
		_, _, err := r.b.Returner(merge.AllKnown).Undelete(r.b.Ledger.AllBinned()[0], "")
		r.must(err)
		r.wantShownIn(want)
	}
}

// Bug OG11.
func TestAnImportGivesAFolderThatIsInUseNoNewReader(t *testing.T) {
	for _, inUse := range [][]string{nil, {"Staff"}} {
		r := newRace(t)
		r.importMail(merge.SourceReaders{Listed: true}, 1)
		refused := r.a.ImportRights(map[string]map[string]mailbox.Rights{"Staff": {"bob": mailbox.MayList | mailbox.MayRead}}, inUse...)
		if reads := merge.Reads(r.a.Ledger.RightsOf(r.a.FolderNamed("Staff"), "bob")); reads == slices.Contains(inUse, "Staff") || len(refused) != len(inUse) {
			t.Errorf("with %q in use, bob reads: %v; refused: %v", inUse, reads, refused)
		}
	}
}

// Bug CR1.
func TestMailThatALostDisksRenameSavesKeepsThatDisksFlags(t *testing.T) {
	o := newOutage(t)
	o.must(o.a.Create("Work", ""))
	o.move(o.a, mailbox.Inbox, "Work")
	handOver(o.a, o.b)
	o.flagSole("Work", mailbox.AddFlags, mailbox.Seen)
	o.answer()
	o.must(o.a.Rename("Work", "Done"))
	o.answer()
	o.must(o.b.Delete("Work"))
	o.read()
	if o.wantIn('x', "Done"); !o.b.Ledger.Survivor(mailbox.ID{'x'}).Has(mailbox.Seen) {
		t.Error("it is unread again")
	}
}

// Bugs CR2 and CR5. Side a puts a message in a folder, which it then deletes.
func TestARenameSavesNoMailThatItsSideNeverHadOrHasDeletedTheFolderOf(t *testing.T) {
	for name, c := range map[string]struct {
		put        func(*outage)
		deletesToo bool
	}{
		"a copy":      {func(o *outage) { o.copySole(mailbox.Inbox, "Work"); o.removeFirst(o.a, mailbox.Inbox) }, false},
		"new mail":    {func(o *outage) { o.removeFirst(o.a, mailbox.Inbox); o.deliver(o.a, 'y', "Work") }, false},
		"a moved one": {func(o *outage) { o.move(o.a, mailbox.Inbox, "Work") }, true},
	} {
		for _, lost := range []bool{false, true} {
			o := newOutage(t)
			o.must(o.a.Create("Work", ""))
			handOver(o.a, o.b)
			o.a.Unlinked = true
			c.put(o)
			o.answer()
			o.must(o.a.Delete("Work"))
			o.answer()
			if o.must(o.b.Rename("Work", "Done")); c.deletesToo {
				o.must(o.b.Delete("Done"))
			}
			if lost {
				o.read()
			} else {
				handOver(o.a, o.b)
			}
			if n := o.b.Ledger.Messages; n != 0 {
				t.Errorf("%s, with lost=%v: %d are back", name, lost, n)
			}
		}
	}
}

// Bugs CV1 and CV10. In the second, the stream is read before the account has heard of the new disk.
func TestALateGrantLeavesMailThatItsMakerKnewToBeBack(t *testing.T) {
	for _, lostBefore := range []bool{false, true} {
		o := newOutage(t)
		if lostBefore {
			o.b.NoteLostPeer()
		}
		o.removeFirst(o.b, mailbox.Inbox)
		_, _, err := o.b.Returner(merge.PeerUnknown).Undelete(o.b.Ledger.AllBinned()[0], "")
		o.must(err)
		handOver(o.b, o.a)
		o.b.Ledger.Trim(o.b.Ledger.Seq, 0)
		o.share(o.a, mailbox.Inbox, mailbox.MayRead)
		if o.b.Self.Losses++; lostBefore {
			o.answer()
		} else {
			o.unread()()
		}
		if o.read(); o.b.Ledger.Folder(mailbox.InboxID).Holds != 1 {
			t.Errorf("with lostBefore=%v, it has left the folder", lostBefore)
		}
	}
}

// successor returns a's new disk, which has all that b has.
func (o *outage) successor() *merge.Account {
	next := newRace(o.T).a
	next.Self.Epoch, next.Self.Now, next.Self.Unread = 9, o.b.Self.Now.Add(time.Minute), true
	o.must(next.Deliver(mailbox.ID{'x'}, merge.Mail{Content: mailbox.ContentID{'x'}}, "", mailbox.Quota{}))
	handOver(next, o.b)
	o.b.Ledger.Renewed = mailbox.StampAt(o.b.Self.Now.Add(time.Second).UnixMicro())
	return next
}

// Bug CV7.
func TestALostDisksMoveSavesMailThatItsSuccessorHasMovedAndDeleted(t *testing.T) {
	for to, want := range map[string]string{"Sent": "Sent", "Trash": ""} {
		o := newOutage(t)
		o.move(o.a, mailbox.Inbox, to)
		agree := o.unread()
		next := o.successor()
		o.move(next, mailbox.Inbox, "Trash")
		handOver(next, o.b)
		o.removeFirst(next, "Trash")
		handOver(next, o.b)
		agree()
		o.read()
		o.wantIn('x', want)
	}
}

// Bug CV8.
func TestMailThatAStreamHasDeletedIsNotSavedWhereItOnlyPassed(t *testing.T) {
	o := newOutage(t)
	o.removeFirst(o.a, mailbox.Inbox)
	o.unread()
	next := o.successor()
	o.move(o.b, mailbox.Inbox, "Sent")
	handOver(o.b, next)
	o.move(o.b, "Sent", mailbox.Inbox)
	o.read()
	o.wantIn('x', "")
	if handOver(o.b, next); next.Ledger.Messages != 0 {
		t.Error("the new disk has brought it back")
	}
}
