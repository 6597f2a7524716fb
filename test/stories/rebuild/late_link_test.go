package rebuild_test

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// comeBackLate replaces side b's disk, and links the two shortly before side a would serve alone.
func comeBackLate(r *rig.Rig) {
	r.AwaitClearWitness(b)
	r.Wire.Cut()
	r.Restore(b, vfs.NewCrashableMem())
	time.Sleep(1400 * time.Millisecond)
	r.Wire.Repair()
	r.Start(b)
	r.AwaitLink()
}

// Bug S92.
func TestLargeMailIsPulledAtOnceOverAWideLinkThatCameLateInASilence(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		deepAccounts(r, 1)
		comeBackLate(r)
		const patience = 100 * time.Millisecond // less than a side waits for a peer that lags
		r.InTime(patience, "a delivery", func() error { return r.Send(b, "other", "too large to push", 3<<20) })
		r.ConvergeWithin(0)
	})
}
