package status

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/storage/volume"
)

func gravest(s Side, waitsForRoom bool) healing.Ailment {
	var c healing.Copy
	c.SetAilments(s.ailments(waitsForRoom))
	return c.Ails
}

// Bugs FH2, FH5, PB1, PB11 and US10.
func TestASideTellsItsAgentWhyItCouldNotServeAlone(t *testing.T) {
	for want, s := range map[healing.Ailment]Side{
		"":                 {Stalled: 1},
		healing.Hung:       {Stalled: 60, DiskFull: true},
		healing.Diskless:   {DiskFull: true, Volumes: []Volume{{State: volume.Missing}}},
		healing.Full:       {DiskFull: true, Volumes: []Volume{{State: volume.Active}}},
		healing.Stranded:   {Volumes: []Volume{{State: volume.Active}, {State: volume.Missing, OnlyCopy: true}}},
		healing.Damaged:    {DamagedBodies: 1},
		healing.Unready:    {Unready: "waiting"},
		healing.Unroutable: {Findings: []Finding{{Kind: "route", Health: Warning}}},
	} {
		if got := gravest(s, false); got != want {
			t.Errorf("%q, not %q", got, want)
		}
	}
	if got := gravest(Side{Stalled: 60}, true); got != healing.Full {
		t.Errorf("a sync that waits for room: %q", got)
	}
	for behind, want := range map[Seconds]bool{0.5: false, 5: true} {
		if got := (Side{Linked: true, CaughtUp: true, PeerLags: true, PeerBehind: behind}).copy(time.Minute, 2*time.Second); got.Ahead != want {
			t.Errorf("beside a peer that is %v behind: %+v", behind, got)
		}
	}
}
