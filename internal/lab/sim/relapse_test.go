package sim

import "testing"

// Bugs DR2 and AT1.
func TestASnapshotWithItsMemoryLosesNoMail(t *testing.T) {
	for seed := uint64(1); seed <= 200; seed++ {
		if err := runRelapse(seed, nil, Stats{}); err != nil {
			t.Error(err)
		}
	}
}
