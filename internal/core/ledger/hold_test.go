package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bugs UP1 and UP8. 1.0.0 has stored the note, and 1.1.0 has since kept a deleted message as if there were no hold.
func TestAHoldThatOnlyItsNoteHasIsObeyed(t *testing.T) {
	kv := new(memkv.KV)
	l := ledger.Open(kv, 1)
	l.PutNote(mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.LegalHold}, Exists: true, Changed: 2}, 0, 0)
	l.Bin = ledger.Bin{}
	l.PutBinned(ledger.Binned{Content: mailbox.ContentID{1}, Size: 1})
	l.Flush()
	first := mailbox.ID{15: 1}

	l = ledger.Open(kv, 1)
	if !l.Bin.Held || kv.Linked(first) {
		t.Fatalf("to a reader, which must write nothing, it is held: %v, and its body in use: %v", l.Bin.Held, kv.Linked(first))
	}
	if shed := l.Shed(ledger.BinConfirmed, 1, func(*ledger.Binned, int64) bool { return true }); len(shed) > 0 {
		t.Error("its deleted mail has expired")
	}
	if l.Flush(); !kv.Linked(first) {
		t.Error("nothing would repair the body")
	}
}
