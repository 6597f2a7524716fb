package turns

import (
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// play keeps eight turns busy beside live work, which takes as long as the number of running workers makes it.
// It returns how many ran on average in the last of ten seconds, and then how many a second after the live work has ended.
func play(t *testing.T, takes func(running int64) time.Duration) (meanwhile float64, afterwards int64) {
	synctest.Test(t, func(t *testing.T) {
		turns := New(8)
		var running, worked atomic.Int64
		var over atomic.Bool
		var workers sync.WaitGroup
		turns.Answered(time.Now().Add(-takes(0)))
		for range 16 {
			workers.Go(func() {
				for !over.Load() {
					done := turns.Take(nil)
					running.Add(1)
					time.Sleep(10 * time.Millisecond)
					running.Add(-1)
					worked.Add(1)
					done()
				}
			})
		}
		time.Sleep(time.Millisecond / 2) // so that nothing is counted as turns change hands
		for i := range 1000 {
			if i == 900 {
				worked.Store(0)
			}
			began := time.Now()
			time.AfterFunc(takes(running.Load()), func() { turns.Answered(began) })
			time.Sleep(10 * time.Millisecond)
		}
		meanwhile = float64(worked.Load()) / 100
		time.Sleep(time.Second)
		afterwards = running.Load()
		over.Store(true)
		workers.Wait()
	})
	return meanwhile, afterwards
}

func TestTurnsFollowLiveWork(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		takes       func(running int64) time.Duration
		least, most float64
	}{
		"prompt":           {func(n int64) time.Duration { return time.Duration(2+n) * ms }, 8, 8},
		"slow in itself":   {func(n int64) time.Duration { return time.Duration(100+10*n) * ms }, 8, 8},
		"late beyond five": {func(n int64) time.Duration { return time.Duration(2+40*max(0, n-5)) * ms }, 4, 6},
		"late beside any":  {func(n int64) time.Duration { return time.Duration(2+40*min(n, 1)) * ms }, 3, 4},
	} {
		if meanwhile, afterwards := play(t, c.takes); meanwhile < c.least || meanwhile > c.most || afterwards != 8 {
			t.Errorf("%s: %.1f ran, and %d afterwards; want %v to %v, and 8", name, meanwhile, afterwards, c.least, c.most)
		}
	}
}

func TestLatenessWithNoBackgroundWorkCostsNoTurn(t *testing.T) {
	turns := New(8)
	turns.Answered(time.Now())
	if turns.Cut(); turns.Answered(time.Now().Add(-time.Hour)) || turns.owed != 0 {
		t.Error("it has cost one")
	}
}
