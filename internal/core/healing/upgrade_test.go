package healing

import (
	"testing"
	"time"
)

// Bugs BU1 and BU2.
func TestAnUpgradeLeavesAStopAsItWasAndRunsOut(t *testing.T) {
	now := time.Unix(1_800_000_000, 0)
	soon, later := now.Add(time.Minute), now.Add(time.Hour)
	stopped := Host{Pulse: Alive, Wish: Wish{}.WithStop(later, now)}
	if w := stopped.WithUpgrade("2", soon, now); w.StopUntil != later || w.WithoutUpgrade() != stopped.Wish {
		t.Errorf("during a stop: %+v", w)
	}
	stopped.Restarted = true
	w := stopped.WithUpgrade("2", soon, now)
	if w.WithoutUpgrade() != (Wish{}) {
		t.Errorf("after a stop: %+v", w)
	}
	if got := w.WithStop(later, now).WithoutUpgrade(); got.StopUntil != later {
		t.Errorf("a stop during the upgrade: %+v", got)
	}
	if w.Upgrades(now) != "2" || w.Upgrades(soon) != "" || w.WithStop(later, soon).Upgrades(soon) != "" {
		t.Errorf("%+v does not count for just its time", w)
	}
}

// Bug BU7.
func TestAHostWithAnOldSeedIsNotUpgraded(t *testing.T) {
	for version, want := range map[string]bool{"1": false, "2": true, "": true} {
		h := Host{Pulse: Alive, Report: Report{Version: "2", Copies: map[string]Copy{"p": {State: Seeding, Version: version}}}}
		if h.Runs("2") != want {
			t.Errorf("with a seed of %q", version)
		}
	}
}
