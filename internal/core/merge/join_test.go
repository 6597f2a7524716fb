package merge_test

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func views(of *merge.Account) *merge.Views {
	all, _ := of.NextPart(new(merge.Bookmark), math.MaxInt, false)
	return all
}

// Side a has taken one of b's numbers back and then restored it, in joins that b never heard the end of. Then b leads.
func TestANumberThatWasRestoredStaysInAClientsCache(t *testing.T) {
	r := newRace(t)
	r.deliver(r.b, 'b', "")
	theirs, _ := r.b.OpenName(mailbox.Inbox)
	shown := r.b.Ledger.Entries(theirs, 0, mailbox.MaxUID)[0]
	tell(r.b, r.a)

	ours, restored := r.a.Ledger.Folder(mailbox.InboxID), shown
	r.a.Ledger.Vanish(ours, mailbox.Vanished{UID: shown.UID, ModSeq: shown.ModSeq + 1, Why: mailbox.Unshown}, 0, 0)
	restored.ModSeq += 2
	ours.HighWater = mailbox.HighWater{Next: theirs.Next, ModSeq: restored.ModSeq}
	r.a.Ledger.PutEntry(ours, restored)

	r.b.Join(r.b.BeginJoin(views(r.a), 10), 10)
	r.a.Apply(views(r.b), r.a.Ledger.Seq)
	if changes := r.a.Ledger.Since(ours, shown.ModSeq); ours.Messages != 1 || len(changes.Vanished) > 0 {
		t.Errorf("it has %d messages, and tells a client that has them %+v", ours.Messages, changes)
	}
}

// Bug E4. The new pair is younger, so its default folders are ready with higher UIDVALIDITYs. Home has the copy, and stops before its verdict has crossed.
func TestACopysUIDValiditySurvivesThePeersLeading(t *testing.T) {
	source, next := newRace(t), newRace(t)
	source.deliver(source.a, 'x', "")
	source.must(source.a.Rename("Drafts", "Notes"))
	source.must(source.a.Delete("Junk"))
	for _, a := range []*merge.Account{next.a, next.b} {
		a.Ledger, a.Self.Base, a.Stance = ledger.Open(new(memkv.KV), 9000), 9000, merge.Joined
	}
	next.a.Vacate()
	sent, _ := source.a.Pack(next.a.Outline())
	next.must(next.a.Mirror(sent))
	tell(next.a, next.b)

	report := &merge.Views{Mark: 1}
	for _, f := range sent.Folders {
		f.Served = report.Mark
		f.Agreed = mailbox.HighWater{Next: 1, ModSeq: 1}
		report.Folders = append(report.Folders, merge.FolderView{ID: f.ID, View: f.View, Delta: f.Delta})
	}
	for j := next.b.BeginJoin(report, 100); !next.b.Join(j, 100); {
	}
	if got := next.b.Outline(); !sent.Matches(got) {
		t.Errorf("the copy has %+v, want %+v", got.Folders, sent.Folders)
	}
}

// Bug E10. Side a has shown another folder under the name, with a higher UIDVALIDITY than b's. The link ends in mid-join, and the next when only b's log has crossed.
func TestAJoinThatIsCutShortLowersNoUIDValidity(t *testing.T) {
	r := newRace(t)
	r.must(r.a.Create("Old", ""))
	handOver(r.a, r.b)
	r.must(r.a.Rename("Old", "Work"))
	r.must(r.b.Create("Work", ""))
	r.b.Tree()
	shown, err := r.a.OpenName("Work")
	r.must(err)
	before := shown.Validity
	handOver(r.b, r.a)
	r.a.BeginJoin(views(r.b), 1)

	handOver(r.a, r.b)
	r.b.Tree()
	handOver(r.b, r.a)
	r.a.Stance = merge.Apart
	if f, err := r.a.OpenName("Work"); err != nil || f.Validity <= before {
		t.Errorf("the name had UIDVALIDITY %d, and now has %+v (%v)", before, f, err)
	}
}
