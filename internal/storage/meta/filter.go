package meta

import (
	"bytes"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
)

// New mail is looked for under several keys that aren't there, and a table's filter spares each the read of a block. But Pebble reads a
// filter whole, so one that is not cached costs more than it spares. Most keys are only scanned, or looked for where they are known to be.
// The filters leave those out, and so fit the cache of a store several times as large. See journal/metadata-beyond-memory.md.

// worthFiltering is part of the tables' format: if it ever takes in a key that it left out, smallFilter needs another name.
// It need not be right about what a key is, as one that it leaves out is only looked for.
func worthFiltering(key []byte) bool {
	const bodyEntry, shelfPrefix = 1 + 32, 1 + 8
	if len(key) == 0 {
		return true
	}
	switch key[0] {
	case BodyKey:
		return len(key) <= bodyEntry
	case AccountKey:
		return !isOfView(key)
	case ShelfKey:
		return !isOfView(key[min(len(key), shelfPrefix):])
	case LineKey, ReminderKey, RetainedKey, UnsentKey:
		return false
	}
	return true
}

// isOfView takes an account's name, 0, and a ledger's key. It looks for entries, their order of change, and vanished UIDs.
func isOfView(key []byte) bool {
	kind := bytes.IndexByte(key, 0) + 1
	return kind > 0 && kind < len(key) && (key[kind] == 'e' || key[kind] == 's' || key[kind] == 'v')
}

const (
	bitsPerKey = bloom.FilterPolicy(10)
	// These are the tables' bytes for each of their filters': with ours, and with those of format 6 and before, which have every key.
	perSmallFilter, perWholeFilter = 110, 40
)

// smallFilter is a Bloom filter of the keys that are worthFiltering.
type smallFilter struct{}

func (smallFilter) Name() string { return "twinbox.small-1" }

func (smallFilter) MayContain(kind pebble.FilterType, filter, key []byte) bool {
	return !worthFiltering(key) || bitsPerKey.MayContain(kind, filter, key)
}

func (smallFilter) NewWriter(kind pebble.FilterType) pebble.FilterWriter {
	return smallFilterWriter{bitsPerKey.NewWriter(kind)}
}

type smallFilterWriter struct{ pebble.FilterWriter }

func (w smallFilterWriter) AddKey(key []byte) {
	if worthFiltering(key) {
		w.FilterWriter.AddKey(key)
	}
}

func fitsCache(filters, cache int64) bool { return filters <= cache*2/3 }

// useWholeFilters has Pebble read those of older tables too, if they would fit. Otherwise such a table does without, until it is rewritten.
func (db *DB) useWholeFilters(p *pebble.Options) {
	names, _ := db.o.FS.List(db.o.Dir) // a new database has no folder yet
	var tables int64
	for _, name := range TablesAmong(names) {
		if info, err := db.o.FS.Stat(db.o.FS.PathJoin(db.o.Dir, name)); err == nil {
			tables += info.Size()
		}
	}
	if fitsCache(tables/perWholeFilter, db.o.Cache) {
		p.Filters = map[string]pebble.FilterPolicy{bitsPerKey.Name(): bitsPerKey}
	}
}

// outgrown says that the filters of the database that this process serves no longer fit its cache. It changes only what lookups cost.
var outgrown atomic.Bool

// Weigh is told the sizes of that database's tables and cache. See journal/new-bodies.md.
func Weigh(tables, cache int64) {
	outgrown.Store(!fitsCache(tables/perSmallFilter, cache))
	cold.Store(tables > 8*cache)
}

var cold atomic.Bool

// MostlyCold reports whether they are so much larger that a read will probably wait for the disk.
func MostlyCold() bool { return cold.Load() }
