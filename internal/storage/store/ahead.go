package store

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// FetchAhead reads the blocks that an account's next step will begin with, so that it finds them in the cache. It needs no lock.
// It is only a short cut, so it leaves errors to that step.
func FetchAhead(s *Store, account string) {
	prefix, err := s.locate(s.db.Reader, account)
	if err != nil {
		return
	}
	key := func(kind byte) []byte { return append(slices.Clip(prefix), kind) }
	for _, kind := range ledger.FirstRead() { // one iterator for all would take them for a scan, and read ahead what lies between
		_, _ = s.db.HasAny(meta.Span{From: key(kind), To: key(kind + 1)})
	}
}
