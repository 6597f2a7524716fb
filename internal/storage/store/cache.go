package store

import (
	"runtime"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// cacheSize is that of Pebble's cache, and counts the memtables too.
var cacheSize = sync.OnceValue(func() int64 {
	limit, _ := memlimit.FromCgroup() // 0 if there is none
	return cacheFor(runtime.GOMAXPROCS(0), limit)
})

// cacheFor keeps to a quarter of a limit on memory, but leaves room for two memtables and as much as one of blocks.
// Pebble gives its cache four locks for each CPU, but only four in all unless each then has 4 MiB, and on a large machine those are fought over.
func cacheFor(cores int, limit uint64) int64 {
	size := min(max(320, 16*int64(cores)), 1024) << 20
	if limit == 0 {
		return size
	}
	return min(size, max(int64(limit/4), 3*memTableSize))
}
