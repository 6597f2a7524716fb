package ledger_test

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestAnOmissionIsKeptUntilItsDeletionComesInAnyStep(t *testing.T) {
	kv := new(memkv.KV)
	l := ledger.Open(kv, 0)
	omission := func(id byte) ledger.Omission { return ledger.Omission{Message: mailbox.ID{id}, Creates: true} }
	buryAndReopen := func(id byte, left ...ledger.Omission) {
		t.Helper()
		l.PutFact(mailbox.Message{ID: mailbox.ID{id}, Gone: true}, 0)
		l.Flush()
		l = ledger.Open(kv, 0)
		if got := l.AllOmissions(); !slices.Equal(got, left) || l.Omissions != int64(len(left)) || l.Omitted(mailbox.ID{id}) {
			t.Fatalf("after the deletion of %d it counts %d omissions, and has %v", id, l.Omissions, got)
		}
	}
	l.NoteOmission(omission(1))
	l.NoteOmission(omission(2))
	buryAndReopen(1, omission(2))
	l.NoteOmission(omission(3))
	l.NoteOmission(omission(2))
	buryAndReopen(2, omission(3))
	buryAndReopen(3)
}
