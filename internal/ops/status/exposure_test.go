package status

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

func judged(r *rig.Rig) Pair {
	return Judge("", [2]Side{NewMonitor(r.Sides[rig.A].Node, "").Side(false), NewMonitor(r.Sides[rig.B].Node, "").Side(false)})
}

func calledSafe(r *rig.Rig) bool {
	p := judged(r)
	return p.Sides[0].CaughtUp || p.Sides[1].CaughtUp
}

// Bug ST4.
func TestThePairIsNotSafeUntilMailUnderANewHoldIsOnBothDisks(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		const count = 20
		r.Tweak = func(o *node.Options) {
			if o.Side == mailbox.B {
				o.KeepDeleted = 0
			}
		}
		r.Pair()
		r.Part()
		r.SendAndDelete(rig.A, "u0", "evidence", count, 100<<10)
		r.Rejoin()
		r.Settle()
		time.Sleep(5 * time.Second)
		r.WantBinned("before the hold", "u0", count, 0)
		r.Wire.Limit(100 << 10)
		r.SetHold("u0", true)
		if p := judged(r); p.Health == OK || p.Sides[rig.A].Backlog.Messages != count {
			r.T.Errorf("status says %q, and counts %+v", p.Headline(), p.Sides[rig.A].Backlog)
		}
		r.Await("the pair to be called safe", func() bool { return calledSafe(r) })
		if n := len(r.BinOf(rig.B, "u0")); n != count {
			r.T.Errorf("the pair is called safe, and side b has %d of %d held messages", n, count)
		}
	})
}

// Bug ST2.
func TestDamagedMailCountsAsOnOneDiskUntilItIsFetched(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		for i := range 90 {
			r.Must(r.Send(rig.A, "u0", fmt.Sprint("m", i), 100<<10))
		}
		r.Settle()
		r.Stop(rig.B)
		r.HarmSegments(rig.B, func(disk vfs.FS, path string) error { return disk.Remove(path) })
		r.Wire.Limit(80 << 10)
		r.Start(rig.B)
		time.Sleep(70 * time.Second)
		if p := judged(r); calledSafe(r) || p.Health != Critical || p.Sides[rig.B].Awaited == 0 {
			r.T.Errorf("side b lacks %d messages and awaits %d, and status says %q", p.Sides[rig.B].DamagedBodies, p.Sides[rig.B].Awaited, p.Headline())
		}
		r.Wire.Limit(0)
		r.Await("the pair to be called safe", func() bool { return calledSafe(r) })
	})
}

// Bug TB6.
func TestStatusSaysWhenOnlyDeletedMailHasYetToCross(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.SendAndDelete(rig.A, "u0", "gone", 20, 100<<10)
		r.Must(r.Send(rig.A, "u1", "live", 1<<20))
		r.Wire.Limit(50 << 10)
		r.Rejoin()
		time.Sleep(10 * time.Second)
		if p := judged(r); p.OnlyDeletedLeft {
			r.T.Errorf("while live mail crosses, status says %q", p.Headline())
		}
		r.Settle()
		if p := judged(r); !p.OnlyDeletedLeft || calledSafe(r) || !strings.Contains(p.Headline(), "deleted mail") {
			r.T.Errorf("while deleted mail crosses, status says %q", p.Headline())
		}
		var text strings.Builder
		judged(r).Print(&text)
		if strings.Count(text.String(), "about 20 deleted messages") != 2 {
			r.T.Errorf("while deleted mail crosses, status counts\n%s", &text)
		}
		r.Await("the pair to be called safe", func() bool { return calledSafe(r) && !judged(r).OnlyDeletedLeft })
	})
}

// Bugs TB6 and DB1.
func TestDeletedMailOnOneDiskIsCriticalAfterAMinute(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.SendAndDelete(rig.A, "u0", "gone", 20, 100<<10)
		time.Sleep(time.Minute)
		r.Wire.Limit(10 << 10)
		r.Rejoin()
		for _, want := range []string{"WARNING: live mail", "CRITICAL: live mail"} {
			time.Sleep(35 * time.Second)
			if got := judged(r).Headline(); !strings.HasPrefix(got, want) {
				r.T.Errorf("status says %q, want %q", got, want)
			}
		}
		r.Wire.Limit(1 << 20)
		r.Await("the pair to be called safe", func() bool { return calledSafe(r) })
	})
}

// Bugs ST2 and ST15.
func TestADeadVolumesMailIsAwaitedUntilItIsRefilled(t *testing.T) {
	const count = 90
	rig.Story(t, func(r *rig.Rig) {
		disk := r.Sides[rig.B].FS
		use := func(volumes ...string) {
			r.Must(disk.MkdirAll(volumes[len(volumes)-1], 0o700))
			r.Tweak = func(o *node.Options) {
				if o.Side == mailbox.B {
					o.Volumes, o.VolumeGrace = volumes, time.Second
				}
			}
		}
		use("/doomed")
		r.Pair()
		for i := range count {
			r.Must(r.Send(rig.A, "u0", fmt.Sprint("m", i), 100<<10))
		}
		r.Settle()
		r.Stop(rig.B)
		r.Must(errors.Join(disk.RemoveAll("/doomed"), disk.MkdirAll("/doomed", 0o700)))
		use("/doomed", "/other")
		r.Wire.Limit(60 << 10)
		r.Start(rig.B)
		m := NewMonitor(r.Sides[rig.B].Node, "")
		r.Await("the refill to begin", func() bool { return m.Side(false).RefillBytes > 0 })
		time.Sleep(70 * time.Second)
		if b := m.Side(false); b.Awaited < count/4 || b.Awaited >= count || b.DamagedFor <= exposedAfter { // as the alert asks
			r.T.Errorf("side b lacks %d bytes, and has awaited %d messages for %v", b.RefillBytes, b.Awaited, b.DamagedFor)
		}
		r.Wire.Limit(0)
		r.Await("the pair to be called safe", func() bool { return calledSafe(r) })
		if n := judged(r).Sides[rig.B].Awaited; n != 0 {
			r.T.Errorf("it still awaits %d", n)
		}
	})
}
