package load

import (
	"context"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// A server that stalls for a second delays everything that falls due in that
// second, not only the one call that it holds.
func TestPaceCountsAStallInFull(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second-time.Millisecond)
		defer cancel()
		var took Latencies
		var stalled sync.WaitGroup
		stalled.Go(func() { time.Sleep(time.Second) })
		err := Pace(ctx, 100, func(due time.Time) error {
			stalled.Wait()
			took.Add(due, time.Since(due))
			return nil
		})
		p99 := took.Quantile(0.99).Round(time.Millisecond)
		if err != nil || took.Len() != 1000 || took.Quantile(0.5) != 0 || p99 != 900*time.Millisecond {
			t.Errorf("%d calls, p50 %v, p99 %v, error %v", took.Len(), took.Quantile(0.5), p99, err)
		}
	})
}
