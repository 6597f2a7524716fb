package sim

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
)

// GCPercent suits a process that plays many seeds. Its live heap is tiny, so the default collects all the time.
const GCPercent = 1600

// RunMany plays count seeds from first on, in parallel. It calls each for every one, never
// at the same time, with a nil failure if it passed. It stops early once each returns false.
func RunMany(ctx context.Context, first, count uint64, workers int, each func(Stats, *Failure) bool) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	var taken atomic.Uint64
	var mu sync.Mutex
	var wg sync.WaitGroup
	for range workers {
		wg.Go(func() {
			for n := taken.Add(1); n <= count && ctx.Err() == nil; n = taken.Add(1) {
				stats, err := Run(first+n-1, nil)
				failure, _ := errors.AsType[*Failure](err)
				mu.Lock()
				if !each(stats, failure) {
					stop()
				}
				mu.Unlock()
			}
		})
	}
	wg.Wait()
}
