// Package memory is the process's one budget. In a container Pebble's cache gets a quarter of the limit, Go's heap gets what
// is found to be left, and caches and windows are sized from that. journal/one-budget-for-memory.md has the figures.
package memory

import (
	"cmp"
	"context"
	"os"
	"runtime/metrics"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"github.com/prometheus/procfs"
)

const (
	// mostHeap is the share of a limit that Go gets while little lies outside it, and leastHeap the share that it always gets.
	mostHeap, leastHeap = 0.6, 0.25
	// reserve is the share left for the kernel: sockets, the program's pages, and those that are being read or written.
	reserve = 0.15
	// ampleHeap is the least with which nothing is made smaller. Nothing is cut to less than an eighth.
	ampleHeap = 1 << 30

	measureEvery = 100 * time.Millisecond
)

// ShareVariable is the one by which a host's agent tells each of its processes how many bytes it may take.
const ShareVariable = "TWINBOX_MEMORY"

// Limit returns the container's, or the process's share if that is less, or 0 if there is neither.
var Limit = sync.OnceValue(func() int64 {
	limit, _ := memlimit.FromCgroup() // one that can't be read is as good as none
	if share, err := strconv.ParseUint(os.Getenv(ShareVariable), 10, 63); err == nil && share > 0 && (limit == 0 || share < limit) {
		limit = share
	}
	return int64(limit)
})

// Total returns how many bytes the machine has, or its container.
var Total = sync.OnceValue(func() int64 {
	total, _ := memlimit.FromSystem() // which every supported system knows
	return min(cmp.Or(Limit(), int64(total)), int64(total))
})

// outside is what the process held besides Go's own memory, when that was last measured.
var outside atomic.Int64

// heapFor returns what Go may take of a total.
func heapFor(total, outside int64) int64 {
	share := 1 - reserve - float64(outside)/float64(total)
	return int64(float64(total) * min(max(share, leastHeap), mostHeap))
}

// Fit returns the size for a cache or a window which has that size when memory is ample.
func Fit[N int | int64](ample N) N { return fit(ample, heapFor(Total(), outside.Load())) }

func fit[N int | int64](ample N, heap int64) N {
	return N(float64(ample) * min(max(float64(heap)/ampleHeap, 1.0/8), 1))
}

// A session that idles over TLS takes 31 KiB, and the collector needs some room beside that. The rest of the server needs besideSessions.
const (
	perSession     = 48 << 10
	besideSessions = 128 << 20
	leastSessions  = 1000
)

// Sessions returns how many clients' sessions fit in Go's share.
func Sessions() int { return sessionsIn(Total()) }

func sessionsIn(total int64) int {
	return int(max(leastSessions, (heapFor(total, 0)-besideSessions)/perSession))
}

// Govern keeps Go within what the rest of the process leaves of the container's limit, until ctx ends. GOMEMLIMIT overrides it.
// That rest is mostly Pebble's, in C, and can be much more than its cache.
func Govern(ctx context.Context) {
	if Limit() == 0 {
		return
	}
	var mayTrim time.Time
	_, _ = memlimit.Set(memlimit.WithRatio(1), memlimit.WithRefreshInterval(ctx, measureEvery), memlimit.WithProvider(func() (uint64, error) {
		if now := time.Now(); now.After(mayTrim) && heapFor(Limit(), outside.Load()) < heapFor(Limit(), 0) {
			trim()
			mayTrim = now.Add(max(time.Second, 100*time.Since(now))) // the cache can't allocate meanwhile
		}
		outside.Store(measureOutside())
		return uint64(heapFor(Limit(), outside.Load())), nil
	}))
}

// measureOutside leaves out the pages of files, which the kernel can take back.
func measureOutside() int64 {
	self, err := procfs.Self()
	if err != nil {
		return Limit() / 2
	}
	status, err := self.NewStatus()
	if err != nil {
		return Limit() / 2
	}
	ours := []metrics.Sample{{Name: "/memory/classes/total:bytes"}, {Name: "/memory/classes/heap/released:bytes"}}
	metrics.Read(ours)
	return max(0, int64(status.RssAnon)-int64(ours[0].Value.Uint64()-ours[1].Value.Uint64()))
}
