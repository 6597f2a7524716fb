package sim

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

// Bugs DR2 and AT1.
func TestASnapshotWithItsMemoryLosesNoMail(t *testing.T) {
	for seed := uint64(1); seed <= 200; seed++ {
		if err := runRelapse(seed, nil, Stats{}); err != nil {
			t.Error(err)
		}
	}
}

// Bug SD7.
func TestASecondRunIsNoticedWhereverItStops(t *testing.T) {
	if isolate.KnownBug(t, "SD7", `seed \d+: `+string(Unnoticed)) {
		return
	}
	for _, seed := range []uint64{7400006547, 9400012832} {
		if err := runRelapse(seed, nil, Stats{}); err != nil {
			t.Error(err)
		}
	}
}
