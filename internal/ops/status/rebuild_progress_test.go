package status

import "testing"

// Bug S90.
func TestARebuildsRecordsAreCountedByTheSideThatSendsThem(t *testing.T) {
	sound := Side{Unrebuilt: 0.75, Stored: 100}
	empty := Side{Unrebuilt: 1, Stored: 100, Refilling: true}
	restored := Side{Unrebuilt: 0.5, Stored: 100, Refilling: true}
	got := [...]float64{rebuild([2]Side{sound, empty}).Done, rebuild([2]Side{empty, sound}).Done, rebuild([2]Side{restored, empty}).Done}
	if got != [...]float64{0.25, 0.25, 0} {
		t.Errorf("the shares that are done are %v", got)
	}
}
