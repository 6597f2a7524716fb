package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A reading of the peer's bin may be ahead of its log, and what has been shed must not come back.
func TestARecordThatComesWithItsDeletionIsTakenOnlyIfItMustBeNew(t *testing.T) {
	record := ledger.Binned{ID: mailbox.ID{1}, Content: mailbox.ContentID{1}, Size: 1, At: 100}
	for name, c := range map[string]struct {
		before func(*ledger.Ledger)
		taken  bool
	}{
		"an earlier one has been copied": {func(l *ledger.Ledger) { l.PutBinned(ledger.Binned{ID: mailbox.ID{2}, At: 99}) }, true},
		"it has been copied":             {func(l *ledger.Ledger) { l.PutBinned(record) }, false},
		"it may have been shed":          {func(l *ledger.Ledger) { l.Bin.ShedThrough = record.At }, false},
		"the peer's bin is to be read":   {func(l *ledger.Ledger) { l.MissBinned(0) }, false},
	} {
		kv := new(memkv.KV)
		l := ledger.Open(kv, 1)
		c.before(l)
		l.Flush()

		l = ledger.Open(kv, 1)
		had := l.Bin.Messages
		taken := ledger.BinTraffic{Of: l}.Take(record)
		l.Flush()
		if taken != c.taken || (l.Bin.Messages > had) != c.taken || kv.AwaitsBinned(record.Content) != c.taken {
			t.Errorf("if %s: taken %v, %d more in the bin, and its body awaited %v", name, taken, l.Bin.Messages-had, kv.AwaitsBinned(record.Content))
		}
	}
}
