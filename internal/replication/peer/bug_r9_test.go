package peer

import (
	"testing"
	"time"
)

// The window's alarm was set for centuries while it had yet to admit anything. So the first bodies of a link, which
// had given way to new work that was late, waited on an idle link until more mail came, and stayed on one disk.
func TestBugR9BodiesThatHaveGivenWayCrossOnceTheLinkIsIdle(t *testing.T) {
	overStickyLink(t, true, func(t *testing.T, a, b *Link) {
		const frames = 2 * minFlow >> 10
		stick(a.Rounds, 0, time.Second)
		for range frames {
			a.Rounds.Send(make([]byte, 1<<10))
		}
		for range frames {
			expect(t, b.Rounds, make([]byte, 1<<10))
		}
		defer time.AfterFunc(2*flowTime, func() { a.Close(nil) }).Stop()
		if _, err := a.Admit(Place{Class: Bodies}, 1); err != nil {
			t.Error("a body still waits")
		}
	})
}

// Pushes measure a path's rate with no ping, so its window may be the first one though it is known to be wide.
func TestOnlyAWidePathIsForgotten(t *testing.T) {
	for rate, kept := range map[float64]bool{64 << 10: true, 2 << 20: false} {
		g := newGauge()
		g.rates[0] = rate
		if g.forget(); (g.rates[0] == rate) != kept {
			t.Errorf("a rate of %v has become %v", rate, g.rates[0])
		}
	}
}
