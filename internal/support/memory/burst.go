package memory

import (
	"context"
	"os"
	"runtime/debug"
	"runtime/metrics"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// Go collects whenever its heap has doubled. A catch-up makes garbage so fast that this took an eighth of its CPU.
// So meanwhile the garbage may take a share of the machine instead. See journal/a-backlog-is-read-once.md.
const (
	burstShare, mostBurst = 32, 3 << 30
	usualPercent          = 100
	mostPercent           = 800
)

var bursting sync.Mutex

// Burst has Go collect less often until ctx ends, if memory is ample. GOGC overrides it, and Govern's limit holds.
func Burst(ctx context.Context) {
	if os.Getenv("GOGC") != "" {
		return
	}
	bursting.Lock()
	defer bursting.Unlock()
	defer debug.SetGCPercent(usualPercent)
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for was := usualPercent; ctx.Err() == nil; sleep.For(ctx, 100*time.Millisecond) {
		metrics.Read(live)
		if now := burstPercent(Total(), int64(live[0].Value.Uint64())); now != was { // setting it stops all goroutines
			debug.SetGCPercent(now)
			was = now
		}
	}
}

func burstPercent(total, live int64) int {
	room := min(total/burstShare, mostBurst)
	return int(min(max(room/max(live, 1)*100, usualPercent), mostPercent))
}
