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
