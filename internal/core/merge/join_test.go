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
	shown := r.b.Entries(theirs, 0, mailbox.MaxUID)[0]
	tell(r.b, r.a)

	ours, restored := r.a.Folder(mailbox.InboxID), shown
	r.a.Vanish(ours, mailbox.Vanished{UID: shown.UID, ModSeq: shown.ModSeq + 1, Why: mailbox.Unshown}, 0, 0)
	restored.ModSeq += 2
	ours.HighWater = mailbox.HighWater{Next: theirs.Next, ModSeq: restored.ModSeq}
	r.a.PutEntry(ours, restored)

	r.b.Join(r.b.BeginJoin(views(r.a), 10), 10)
	r.a.Apply(views(r.b), r.a.Seq)
	if changes := r.a.Since(ours, shown.ModSeq); ours.Messages != 1 || len(changes.Vanished) > 0 {
		t.Errorf("it has %d messages, and tells a client that has them %+v", ours.Messages, changes)
	}
}

// The new pair is younger, so its default folders are ready with higher UIDVALIDITYs. Home has the copy, and stops before its verdict has crossed.
func TestBugE4ACopysUIDValiditySurvivesThePeersLeading(t *testing.T) {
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
