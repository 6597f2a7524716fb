package replica

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// Bug S54.
func TestASmallSnapshotPassesALargeOneThatWaitsForRoom(t *testing.T) {
	for haste := range protocol.Hastes {
		synctest.Test(t, func(t *testing.T) {
			s := newSnapshots(0)
			var granted atomic.Int64
			for _, messages := range []int64{1_000_000, 500_000, 1000} {
				go s.holdRoom(t.Context(), messages, haste, func() { granted.Add(messages) })
				synctest.Wait()
			}
			if got := granted.Load(); got != 1_001_000 {
				t.Errorf("at haste %d, snapshots of %d messages have room", haste, got)
			}
		})
	}
}
