package catchup_test

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug S56. Each link ends once it has carried a small share of what the catch-up needs.
func TestALargeJoinGoesOnWhereItBrokeOff(t *testing.T) {
	rig.Long(t)
	const eachLink, mostLinks = 70_000, 18
	for name, c := range map[string]struct {
		accounts  []string
		doublings int
		sides     []int
	}{
		"after a split brain":     {[]string{"u0"}, 13, []int{a, b}},
		"with mail on the leader": {[]string{rig.AccountAt(a)}, 14, []int{a}},
		"of several accounts":     {[]string{"u0", "u1", "u2", "u3"}, 11, []int{a, b}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				for _, account := range c.accounts {
					r.Must(rig.Deliver(r.T.Context(), r.Sides[a].Node, account, "old\n"))
				}
				r.Settle()
				r.Part()
				for _, account := range c.accounts {
					for _, side := range c.sides {
						rig.RunCommands(r, side, account, slices.Repeat([]string{"COPY 1:* INBOX", "SELECT INBOX"}, c.doublings)...)
					}
				}
				carried := func() int64 { return r.Wire.Carried[a].Load() + r.Wire.Carried[b].Load() }
				caughtUp := func() bool { return r.Sides[a].Status().CaughtUp && r.Sides[b].Status().CaughtUp }
				r.Wire.Limit(120_000)
				links := 0
				for ; !caughtUp(); links++ {
					if links == mostLinks {
						t.Fatalf("%d links have not been enough", links)
					}
					r.Wire.Cut()
					r.Wire.Repair()
					for end := carried() + eachLink; carried() < end && !caughtUp(); {
						time.Sleep(5 * time.Millisecond)
					}
				}
				t.Logf("it took %d links", links)
				r.Wire.Limit(0)
				r.Settle()
				r.Part()
				for _, account := range c.accounts {
					onA, errA := r.List(a, account)
					onB, errB := r.List(b, account)
					same := slices.EqualFunc(onA.Listed, onB.Listed, func(x, y rig.Shown) bool { return x.UID == y.UID && x.Message == y.Message })
					if want := 1 + len(c.sides)*(1<<c.doublings-1); errA != nil || errB != nil || !same || len(onA.Listed) != want {
						t.Errorf("the sides show %d and %d messages, want the same %d: %v, %v", len(onA.Listed), len(onB.Listed), want, errA, errB)
					}
				}
			})
		})
	}
}
