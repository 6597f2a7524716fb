package merge

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A message is made on one disk, and an old copy of the other brings it across a gap. Each case takes away one ground for deleting it.
func TestBugO9ALateDiskDeletesOnlyWhatItMustHaveHad(t *testing.T) {
	type world struct {
		older, late *Account
		fact        mailbox.Message
	}
	made := ledger.Position{Epoch: 7, Seq: 3}
	nothing := func(*world) {}
	for name, c := range map[string]struct {
		before, after func(*world)
		deleted       bool
	}{
		"control":                   {nothing, nothing, true},
		"it has heard less":         {func(w *world) { w.older.NoteHeard(ledger.Position{Epoch: 7, Seq: 10}) }, nothing, false},
		"it has missed a start":     {func(w *world) { w.older.NoteHeard(ledger.Position{Epoch: 8, Seq: 1}) }, nothing, false},
		"it has the message":        {func(w *world) { w.late.PutFact(w.fact, 0) }, nothing, false},
		"it knew of a gap":          {func(w *world) { w.late.Self.Unbroken = false }, nothing, false},
		"it was recovered":          {func(w *world) { w.late.Recover(nil, nil, 0, 0) }, nothing, false},
		"the copy was recovered":    {func(w *world) { w.older.Recover(nil, nil, 0, 0) }, nothing, false},
		"the copy was half rebuilt": {func(w *world) { w.older.Rebuilding = true }, nothing, false},
		"the account had left it": {func(w *world) {
			w.late.recordName(mailbox.Name{Name: mailbox.Inbox, Arrival: mailbox.Arrival{At: 1, Vacated: true}}, theirs)
		}, nothing, false},
		"the copy changed it while old": {func(w *world) {
			w.older.noteKnown()
			w.older.recordMessage(w.fact, false, ours)
		}, nothing, false},
		"a client has moved it since": {nothing, func(w *world) { w.fact.Moves[0] = 2 }, false},
		"this is a copy of it":        {nothing, func(w *world) { w.fact.ID = w.fact.ID.Rescued() }, false},
	} {
		w := &world{fact: mailbox.Message{ID: mailbox.ID{1}, Folder: mailbox.InboxID}}
		w.older = &Account{Ledger: ledger.Open(new(memkv.KV), 1), Self: Self{Epoch: 20}}
		w.late = &Account{Ledger: ledger.Open(new(memkv.KV), 1), Self: Self{Epoch: 21, Births: Births{Late: 1, Unbroken: true}}}
		w.older.Merge([]Change{{Position: made, Creates: true, Message: new(w.fact)}})
		w.late.NoteHeard(ledger.Position{Epoch: 7, Seq: 9})
		c.before(w)
		w.older.Salvage()
		w.fact = w.older.Message(w.fact.ID).Message
		c.after(w)
		w.late.offerAll()
		w.late.Confirm(w.late.Seq)
		w.late.Empty(w.late.Seq)
		for _, n := range w.older.AllNotes() {
			w.late.mergeNote(n)
		}
		w.late.Merge([]Change{{Position: ledger.Position{Epoch: 20, Seq: 1}, Creates: true, Message: &w.fact}})
		if gone := w.late.Message(w.fact.ID).Gone; gone != c.deleted {
			t.Errorf("%s: deleted is %v", name, gone)
		}
	}
}
