package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Damage can take a folder's record and spare its mail. If that is miscounted, the next audit gives the folder a new UIDVALIDITY.
func TestBugQ4MailWhoseFolderWasUnreadableIsCountedOnce(t *testing.T) {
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
