package agent

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// Bug XS2.
func TestAHeartBeatsOnlyWhileTheReportIsVouchedFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var begun, beating atomic.Int32
		h := heart{beat: func(ctx context.Context, _ time.Duration) {
			begun.Add(1)
			beating.Add(1)
			defer beating.Add(-1)
			<-ctx.Done()
		}}
		defer h.stop()
		for i, step := range []struct {
			grace, then    time.Duration
			begun, beating int32
		}{{time.Minute, lookEvery, 1, 1}, {time.Minute, lookEvery, 1, 1}, {time.Minute, 2 * vouchFor, 1, 0}, {time.Minute, lookEvery, 2, 1}, {time.Hour, lookEvery, 3, 1}} {
			h.vouch(t.Context(), step.grace)
			time.Sleep(step.then)
			if synctest.Wait(); begun.Load() != step.begun || beating.Load() != step.beating {
				t.Errorf("step %d: %d have begun, and %d beat", i, begun.Load(), beating.Load())
			}
		}
	})
}
