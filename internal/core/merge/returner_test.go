package merge_test

import (
	"fmt"
	"math"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// restoreBatch brings back the messages of some letters, as `restore account` does.
func (r race) restoreBatch(on *merge.Account, folder string, was merge.Provenance, letters ...byte) {
	var entries []mailbox.Entry
	for _, letter := range letters {
		entries = append(entries, mailbox.Entry{Message: mailbox.ID{letter}})
	}
	_, err := on.Returner(merge.AllKnown).Restore(merge.RestoreBatch{Folder: folder}, was, "", entries)
	r.must(err)
}

// quarantineFirst has a machine that may be a clone delete a's only message.
func (r race) quarantineFirst() {
	tombstone := r.a.Ledger.Recount()[0].Tombstone()
	r.a.KeepingDeleted([]merge.Change{{Position: ledger.Position{Epoch: 99, Seq: 1}, Deletes: true, Message: &tombstone}}, (*merge.Account).MergeLate)
	r.a.Retell()
	r.must(nil)
}

// importMail brings Staff's messages with some UIDs. They follow those of any earlier call.
func (r race) importMail(readers merge.SourceReaders, uids ...mailbox.UID) merge.Imported {
	from := max(r.a.Ledger.Name("Staff").Fact.Arrival.Next, 1)
	next := from + mailbox.UID(len(uids))
	in := &merge.Import{Name: "Staff", Validity: 7, HighWater: mailbox.HighWater{Next: next}, From: from, Through: next, Readers: readers}
	for _, uid := range uids {
		in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: mailbox.ContentID{byte(uid)}})
	}
	r.a.Tree()
	out, err := r.a.Import(in)
	r.must(err)
	return out
}

// waysBack each take a message out of Staff, note who could read it, and return how to put it back.
var waysBack = map[string]func(r race) (putBack func(into string)){
	"undelete": func(r race) func(string) {
		r.a.Self.Bin.Keeps = true
		r.removeFirst(r.a, "Staff")
		return func(into string) {
			_, _, err := r.a.Returner(merge.AllKnown).Undelete(r.a.Ledger.AllBinned()[0], into)
			r.must(err)
		}
	},
	"restore": func(r race) func(string) {
		was := merge.Provenance{Folder: r.a.FolderNamed("Staff")}
		for _, entry := range r.a.Ledger.AccessTo(was.Folder) {
			was.Readers = append(was.Readers, entry.Who)
		}
		r.removeFirst(r.a, "Staff")
		return func(into string) {
			_, err := r.a.Returner(merge.AllKnown).Restore(merge.RestoreBatch{Folder: "Staff"}, was, into, []mailbox.Entry{{Message: mailbox.ID{'x'}}})
			r.must(err)
		}
	},
	"release": func(r race) func(string) {
		r.quarantineFirst()
		return func(into string) { r.release(r.a, into) }
	},
}

// Bugs K289 and KL12.
func TestMailIsPutBackOnlyWhereItsReadersCouldReadIt(t *testing.T) {
	share := func(folder string, rights mailbox.Rights) func(race) {
		return func(r race) { r.share(r.a, folder, rights) }
	}
	swap := func(r race) {
		r.must(r.a.Delete("Staff"))
		r.share(r.a, "Team", mailbox.MayRead)
		r.must(r.a.Rename("Team", "Staff"))
	}
	nothing, private := func(race) {}, "Staff"+merge.Recovered
	for way, takeOut := range waysBack {
		for name, c := range map[string]struct {
			before, meanwhile func(race)
			into, want        string
		}{
			"private":                 {nothing, nothing, "", "Staff"},
			"shared all along":        {share("Staff", mailbox.MayRead), nothing, "", "Staff"},
			"shared since":            {nothing, share("Staff", mailbox.MayRead), "", private},
			"given an administrator":  {nothing, share("Staff", mailbox.MayAdminister), "", private},
			"opened for posting":      {nothing, share("Staff", mailbox.MayInsert), "", "Staff"},
			"its name taken":          {nothing, swap, "", private},
			"revoked, its name taken": {share("Staff", mailbox.MayRead), swap, "", private},
			"into a private folder":   {share("Staff", mailbox.MayRead), nothing, "Team", "Team"},
			"into a stranger's sight": {nothing, share("Team", mailbox.MayRead), "Team", "Team" + merge.Recovered},
			"into its reader's sight": {share("Staff", mailbox.MayRead), share("Team", mailbox.MayRead), "Team", "Team"},
			"the private folder shared": {nothing, func(r race) {
				r.must(r.a.Create(private, ""))
				r.share(r.a, private, mailbox.MayRead)
				r.share(r.a, "Staff", mailbox.MayRead)
			}, "", private + merge.Recovered},
		} {
			t.Run(way+", "+name, func(t *testing.T) {
				r := newRace(t)
				r.must(r.a.Create("Staff", ""))
				r.must(r.a.Create("Team", ""))
				r.deliver(r.a, 'x', "Staff")
				c.before(r)
				putBack := takeOut(r)
				c.meanwhile(r)
				putBack(c.into)
				r.wantShownIn(c.want)
			})
		}
	}
}

// wantShownIn lets the sides meet, and checks the folders of their mail.
func (r race) wantShownIn(want ...string) {
	r.Helper()
	tell(r.a, r.b)
	tell(r.b, r.a)
	tell(r.a, r.b)
	for _, side := range []*merge.Account{r.a, r.b} {
		var got []string
		for _, m := range side.Ledger.MessagesWhere(func(m *ledger.Message) bool { return !m.Gone }) {
			got = append(got, side.FolderName(m.Folder))
		}
		if slices.Sort(got); !slices.Equal(got, want) {
			r.Errorf("side %v has mail in %q, want %q", side.Self.Side, got, want)
		}
	}
}

// Bug K289.
func TestMailThatIsPutBackApartMeetsNoGuestOfThePeers(t *testing.T) {
	for way, takeOut := range waysBack {
		for first := range 2 {
			t.Run(fmt.Sprint(way, first), func(t *testing.T) {
				r := newRace(t)
				r.must(r.a.Create("Staff", ""))
				r.deliver(r.a, 'x', "Staff")
				putBack := takeOut(r)
				tell(r.a, r.b)
				r.share(r.b, "Staff", mailbox.MayRead)
				putBack("")
				sides := []*merge.Account{r.a, r.b}
				tell(sides[first], sides[1-first])
				if holds := sides[1-first].Ledger.Folder(r.a.FolderNamed("Staff")).Holds; holds > 0 {
					t.Errorf("half way Staff has %d", holds)
				}
				r.wantShownIn("Staff" + merge.Recovered)
			})
		}
	}
}

// Bug K289. No guest here has seen it, and the disk that it comes from may have had a revocation.
func TestALateDisksMailIsReleasedToNoSharedFolder(t *testing.T) {
	r := newRace(t)
	r.share(r.a, mailbox.Inbox, mailbox.MayRead)
	r.a.Inherit(logOfFormat4(t)[:1])
	r.a.Retell()
	r.release(r.a, "")
	r.wantShownIn(mailbox.Inbox + merge.Recovered)
}

func TestNoMailReturnsToItsFolderWhileAGrantMayLieUnread(t *testing.T) {
	r := newRace(t)
	_, err := r.a.Returner(merge.GuestsUnknown).Restore(merge.RestoreBatch{Folder: "Sent"}, merge.Provenance{}, "", []mailbox.Entry{{Message: mailbox.ID{'x'}}})
	r.must(err)
	r.wantShownIn("Sent" + merge.Recovered)
}

// Bug K290.
func TestAnImportBringsNoMailToAGuestWhomTheSourceLacks(t *testing.T) {
	const private = "Staff" + merge.Recovered
	nobody, bob := merge.SourceReaders{Listed: true}, merge.SourceReaders{Listed: true, Guests: []string{"bob"}}
	group := merge.SourceReaders{Listed: true, Unnamed: true}
	for name, c := range map[string]struct {
		source       merge.SourceReaders
		sharedBefore bool // or else between the batches
		want         []string
	}{
		"private there":            {nobody, true, []string{private, private}},
		"no access lists there":    {merge.SourceReaders{}, true, []string{private, private}},
		"shared there too":         {bob, true, []string{"Staff", "Staff"}},
		"public there":             {merge.SourceReaders{Guests: []string{mailbox.Anyone}}, true, []string{"Staff", "Staff"}},
		"shared in mid-import":     {nobody, false, []string{"Staff", private}},
		"a group's, and made here": {group, true, []string{private, private}},
		"a group's member added":   {group, false, []string{"Staff", "Staff"}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRace(t)
			if c.sharedBefore {
				r.must(r.a.Create("Staff", ""))
				r.share(r.a, "Staff", mailbox.MayRead)
			}
			r.importMail(c.source, 1)
			r.share(r.a, "Staff", mailbox.MayRead)
			if out := r.importMail(c.source, 2); (out.Diverted == 1 && out.Private == private) != (c.want[1] == private) {
				t.Errorf("the import says %+v", out)
			}
			r.importMail(c.source)
			r.wantShownIn(c.want...)
		})
	}
}

// Bug K290. The run follows the access lists only at its end, which it may never reach.
func TestAGuestWhomTheSourceHasShutOutGetsNoNewMail(t *testing.T) {
	r := newRace(t)
	r.importMail(merge.SourceReaders{Listed: true, Guests: []string{"bob"}}, 1)
	r.a.ImportRights(map[string]map[string]mailbox.Rights{"Staff": {"bob": mailbox.MayList | mailbox.MayRead}})
	r.wantShared(r.a, "Staff", mailbox.MayList|mailbox.MayRead)
	r.importMail(merge.SourceReaders{Listed: true}, 2)
	r.wantShared(r.a, "Staff", mailbox.MayList)
	r.wantShownIn("Staff", "Staff")
}

// Bug OT2.
func TestUndoingARestoreTakesOnlyWhatItAloneHasMade(t *testing.T) {
	for _, peerIsFirst := range []bool{true, false} {
		r := newRace(t)
		r.restoreBatch(r.a, "Drafts", merge.Provenance{}, 'e')
		if peerIsFirst {
			r.restore(r.b, 'p', "Sent")
		}
		r.restoreBatch(r.a, "Sent", merge.Provenance{}, 'p', 'x', 'y')
		if !peerIsFirst {
			r.restore(r.b, 'p', "Sent")
		}
		r.restore(r.a, 'u', mailbox.Inbox)
		r.wantShownIn("Drafts", mailbox.Inbox, "Sent", "Sent", "Sent")
		returner := r.b.Returner(merge.AllKnown)
		if taken, _, _ := returner.Unrestore(returner.Batches()[1:], mailbox.ID{}, math.MaxInt, false); taken != 2 {
			t.Errorf("it took %d", taken)
		}
		r.wantShownIn("Drafts", mailbox.Inbox, "Sent")
	}
}

// Bug PV2.
func TestARestoreIsTakenBackAfterItsAccountHasMoved(t *testing.T) {
	r, to := newRace(t), emptyAccount(2)
	r.deliver(r.a, 'k', "")
	r.restoreBatch(r.a, mailbox.Inbox, merge.Provenance{}, 'x', 'y')
	r.restore(r.a, 'u', mailbox.Inbox)
	to.Vacate()
	r.must(mirror(r.a, to))
	returner := to.Returner(merge.AllKnown)
	if taken, _, _ := returner.Unrestore(returner.Batches(), mailbox.ID{}, math.MaxInt, false); taken != 2 || to.Ledger.Messages != 2 {
		t.Errorf("it took %d, and left %d", taken, to.Ledger.Messages)
	}
}
