package store

import (
	"cmp"
	"runtime"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

var memoryLimit = sync.OnceValue(func() uint64 {
	limit, _ := memlimit.FromCgroup() // 0 if there is none
	return limit
})

// Memory returns how many bytes the machine has, or its container.
func Memory() int64 {
	total, _ := memlimit.FromSystem() // which every supported system knows
	return int64(min(cmp.Or(memoryLimit(), total), total))
}

// CacheSize returns that of Pebble's cache, which counts the memtables too. wanted is 0 if the operator has not said.
func CacheSize(wanted int64) int64 { return cacheFor(wanted, runtime.GOMAXPROCS(0), memoryLimit()) }

// cacheFor keeps to a quarter of a limit on memory, as Go's heap gets most of the rest, but leaves room for two memtables and as much as one of blocks.
// Pebble gives its cache four locks for each CPU, but only four in all unless each then has 4 MiB, and on a large machine those are fought over.
func cacheFor(wanted int64, cores int, limit uint64) int64 {
	size := cmp.Or(wanted, min(max(320, 16*int64(cores)), 1024)<<20)
	if limit > 0 {
		size = min(size, int64(limit/4))
	}
	return max(size, 3*memTableSize)
}
