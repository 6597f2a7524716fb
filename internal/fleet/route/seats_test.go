package route

import (
	"testing"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

func TestANewMachineGetsNoClientsUntilItIsCurrent(t *testing.T) {
	last := newPairHealth([2]directory.Side{{Admin: "a:1"}, {Admin: "b:1"}}, nil)
	last.said = [2]condition{alone, down}
	last.judge(last.said)
	p := newPairHealth([2]directory.Side{{Admin: "a:1"}, {Admin: "c:1"}}, nil)
	p.succeed(*last, [2]bool{})
	for _, next := range []condition{down, catchingUp, current} {
		if p.inUse != [2]bool{true, false} {
			t.Errorf("before it says %d, the sides in use are %v", next, p.inUse)
		}
		p.judge([2]condition{current, next})
	}
	if !p.inUse[1] {
		t.Error("it is never used")
	}
}
