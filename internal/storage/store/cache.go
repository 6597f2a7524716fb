package store

import (
	"cmp"
	"runtime"

	"twinbox.dev/twinbox/internal/support/memory"
)

// CacheSize returns that of Pebble's cache, which counts the memtables too. wanted is 0 if the operator has not said.
func CacheSize(wanted int64) int64 {
	return cacheFor(wanted, runtime.GOMAXPROCS(0), memory.Total(), uint64(memory.Limit()))
}

// cacheFor keeps to a quarter of a limit on memory, as Go's heap gets most of the rest, but leaves room for two memtables and as much as one of blocks.
// Pebble gives its cache four locks for each CPU, but only four in all unless each then has 4 MiB, and on a large machine those are fought over.
// A large machine spares it more, as each miss allocates under one lock. It fills only with what is read. See journal/where-the-time-goes.md.
func cacheFor(wanted int64, cores int, total int64, limit uint64) int64 {
	size := cmp.Or(wanted, max(min(max(320, 16*int64(cores)), 1024)<<20, min(total/32, 4<<30)))
	if limit > 0 {
		size = min(size, int64(limit/4))
	}
	return max(size, 3*memTableSize)
}
