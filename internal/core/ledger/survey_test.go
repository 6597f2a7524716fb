package ledger_test

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestASurveyMissesNothingThatChangesBetweenItsSteps(t *testing.T) {
	for seed := range uint64(200) {
		dice, l := rand.New(rand.NewPCG(seed, 0)), ledger.Open(new(memkv.KV), 3000)
		f := l.Folder(mailbox.InboxID)
		f.Next = 40
		change := func(n int) {
			f.ModSeq++
			for _, i := range dice.Perm(39)[:n] {
				if uid := mailbox.UID(i + 1); dice.IntN(3) > 0 {
					l.PutEntry(f, mailbox.Entry{UID: uid, ModSeq: f.ModSeq})
				} else {
					l.Vanish(f, mailbox.Vanished{UID: uid, ModSeq: f.ModSeq}, 0, 0)
				}
			}
			l.Flush()
			l.Shrink()
		}
		for range 5 {
			change(15)
		}
		survey, steps := ledger.Survey{Since: 3}, 0
		for done := false; !done; steps++ {
			change(dice.IntN(3))
			l.Survey(f, survey, 5, math.MaxInt) // a look that was not shown
			survey, done = l.Survey(f, survey, 5, math.MaxInt)
		}
		want := l.Since(f, survey.Since)
		sameEntry := func(a, b mailbox.Entry) bool { return a.UID == b.UID && a.ModSeq == b.ModSeq }
		sameUID := func(uid mailbox.UID, v mailbox.Vanished) bool { return uid == v.UID }
		if steps < 3 || !slices.EqualFunc(survey.Entries, want.Entries, sameEntry) || !slices.EqualFunc(survey.Vanished, want.Vanished, sameUID) {
			t.Fatalf("seed %d: %d steps found %v and %v, want %v", seed, steps, survey.Entries, survey.Vanished, want)
		}
	}
}

// Bug Q4. Damage can take a folder's record and spare its mail. If that is miscounted, the next audit gives the folder a new UIDVALIDITY.
func TestMailWhoseFolderWasUnreadableIsCountedOnce(t *testing.T) {
	const folder mailbox.FolderID = 1 << 40
	fact := mailbox.Message{ID: mailbox.ID{1}, Folder: folder, Size: 1}
	damaged := ledger.Open(new(memkv.KV), 0)
	damaged.PutFact(fact, 0)
	damaged.Flush()

	l := ledger.Open(new(memkv.KV), 0)
	l.Recover(damaged, nil, 0, 0)
	if holds := l.Folder(folder).Holds; holds != 1 {
		t.Errorf("after the recovery the folder holds %d, want 1", holds)
	}
	l.Flush()
	l.Shrink()
	for _, m := range l.Recount() { // as a rebuild does, before the peer's facts come
		l.Doubt(m)
	}
	l.PutFact(fact, 0)
	if holds := l.Folder(folder).Holds; holds != 1 {
		t.Errorf("after the rebuild the folder holds %d, want 1", holds)
	}
}
