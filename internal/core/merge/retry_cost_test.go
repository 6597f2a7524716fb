package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

type countedReads struct {
	*memkv.KV
	reads int
}

func (kv *countedReads) Get(key []byte) []byte {
	kv.reads++
	return kv.KV.Get(key)
}

// Bug DD1.
func TestRetriesDoNotEachGoThroughALongLog(t *testing.T) {
	const messages = 5000
	r, kv := newRace(t), &countedReads{KV: new(memkv.KV)}
	a := r.a
	a.Ledger = ledger.Open(kv, 3000)
	deliver := func(i int) {
		id := mailbox.ID{1, byte(i), byte(i >> 8)}
		if err := a.Deliver(id, merge.Mail{Content: mailbox.ContentID{id[1], id[2]}}, "", mailbox.Quota{}); err != nil {
			t.Fatal(err)
		}
		a.Ledger.Flush()
	}
	for i := range messages {
		deliver(i)
	}
	inbox := a.Ledger.Folder(mailbox.InboxID)
	inbox.Withholds = true // as when the peer's disk is lost
	a.Ledger.PutFolder(inbox)
	a.Ledger.Flush()
	a.Ledger, kv.reads = ledger.Open(kv, 3000), 0
	for i := range 20 {
		deliver(i)
	}
	if a.Ledger.Messages != messages || kv.reads > 2*messages {
		t.Errorf("twenty retries have read %d records, and left %d messages", kv.reads, a.Ledger.Messages)
	}
}
