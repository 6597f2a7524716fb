package sim

import "testing"

// A leader's look finds a folder past its limit while the peer is overdue, and no verdict can leave. The run never ended.
func TestALookAtItsLimitDoesNotSpin(t *testing.T) {
	err := runTight(7700000201, nil, Stats{})
	if err != nil {
		t.Error(err)
	}
}
