// Package contention tells when the host's other processes keep this one waiting for the cores.
package contention

import (
	"os"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/procfs"
)

const (
	// Glance is how long an answer stands at least.
	Glance = 50 * time.Millisecond
	// A new one takes a read for each thread, so with many it stands longer.
	glancePerThread = 2 * time.Millisecond
	// A host is crowded once a thread waits longWait for a core on average, and waitsPerRun times as long as it then runs.
	// The first alone would hold for a few busy processes, and the second for short runs on a host that is half idle.
	longWait    = 500 * time.Microsecond
	waitsPerRun = 4
)

// A Gauge is safe for concurrent use, and ready when it is zero.
type Gauge struct {
	crowded atomic.Bool

	mu   sync.Mutex
	next time.Time
	last usage
}

// usage is the scheduler's account of all our threads.
type usage struct {
	ran, waited time.Duration
	runs        int64
}

// Crowded answers for the time since its last answer. It never waits.
func (g *Gauge) Crowded() bool {
	if !g.mu.TryLock() {
		return g.crowded.Load()
	}
	defer g.mu.Unlock()
	if time.Now().After(g.next) {
		now, threads := readUsage()
		g.crowded.Store(now.crowdedSince(g.last))
		g.next, g.last = time.Now().Add(max(Glance, time.Duration(threads)*glancePerThread)), now
	}
	return g.crowded.Load()
}

func (u usage) crowdedSince(last usage) bool {
	ran, waited, runs := u.ran-last.ran, u.waited-last.waited, u.runs-last.runs
	if ran <= 0 || runs <= 0 { // a thread has ended, and taken its counts with it
		return false
	}
	return waited > waitsPerRun*ran && waited > longWait*time.Duration(runs)
}

// readUsage returns zeros if the kernel doesn't say.
func readUsage() (sum usage, threads int) {
	all, _ := procfs.AllThreads(os.Getpid())
	for _, thread := range all {
		s, _ := thread.Schedstat()
		sum.ran += time.Duration(s.RunningNanoseconds)
		sum.waited += time.Duration(s.WaitingNanoseconds)
		sum.runs += int64(s.RunTimeslices)
	}
	return sum, len(all)
}
