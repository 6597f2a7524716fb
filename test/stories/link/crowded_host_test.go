package link_test

import (
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// partOnACrowdedHost makes a partition in which so many accounts get mail on both sides. Side b's host is crowded until the result says otherwise.
func partOnACrowdedHost(r *rig.Rig, accounts int) (crowded *atomic.Bool) {
	crowded = new(atomic.Bool)
	crowded.Store(true)
	r.Tweak = func(o *node.Options) {
		if int(o.Side) == b {
			o.HostCrowded = crowded.Load
		}
	}
	r.Pair()
	r.Wire.Cut()
	time.Sleep(rig.Bound)
	for i := range 2 * accounts {
		r.Must(r.Send(i%2, fmt.Sprint("c", i/2), fmt.Sprint("kept ", i), 100))
	}
	return crowded
}

func wantCaughtUpAfter(r *rig.Rig, wait time.Duration, want bool) {
	r.T.Helper()
	time.Sleep(wait)
	if r.Sides[b].Status().CaughtUp != want {
		r.T.Errorf("after %v, caught up should be %v", wait, want)
	}
}

// Bug N2.
func TestACatchUpPausesOnACrowdedHostAndItsClientsDoNot(t *testing.T) {
	t.Parallel()
	const accounts, stride = 300, 7
	rig.Story(t, func(r *rig.Rig) {
		crowded := partOnACrowdedHost(r, accounts)
		for i, depth := range []int{40, 40, 300, 300, 1200, 1200} { // these are promoted
			account := fmt.Sprint("c", 5*i*stride)
			for j := range depth {
				r.Must(r.Send(j%2, account, fmt.Sprint("deep ", j), 100))
			}
			r.Must(errors.Join(r.Status(a, account), r.Status(b, account)))
		}
		r.Wire.Repair()
		r.AwaitLink()
		wantCaughtUpAfter(r, time.Second, false)
		for i := 0; i < accounts; i += stride {
			account := fmt.Sprint("c", i)
			if i%3 == 0 {
				r.InTime(time.Second/2, "a delivery", func() error { return r.Send(i/3%2, account, fmt.Sprint("new ", i), 100) })
			}
			r.InTime(time.Second/2, "reading "+account, func() error {
				_, err := r.Look(i%2, account)
				return errors.Join(err, r.Current(i%2, account))
			})
			time.Sleep(time.Second / 4) // to meet joins at every stage
		}
		crowded.Store(false)
		wantCaughtUpAfter(r, time.Second, true)
		r.ConvergeWithin(0)
	})
}

func TestClientsOfANewDiskDoNotPauseWithItsCatchUp(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts = 300
	rig.Story(t, func(r *rig.Rig) {
		partOnACrowdedHost(r, 0)
		r.Stop(b)
		for i := range accounts {
			for j := range 1 + i%50/49*200 {
				r.Must(r.Send(a, fmt.Sprint("c", i), fmt.Sprint("kept ", j), 100))
			}
		}
		r.Wire.Repair()
		r.Restart(b, vfs.NewCrashableMem())
		r.AwaitLink()
		for i := accounts - 1; i > 0; i -= 25 {
			r.InTime(time.Second/2, "reading", func() error {
				_, err := r.Look(b, fmt.Sprint("c", i))
				return errors.Join(err, r.Current(b, fmt.Sprint("c", i)))
			})
			time.Sleep(2 * time.Second)
		}
		wantCaughtUpAfter(r, 10*time.Second, true)
	})
}

func TestACrowdThatNeverLeavesDelaysOnlyALargeCatchUpAndNotForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for accounts, limit := range map[int]time.Duration{20: time.Second, 800: 32 * time.Second} {
		rig.Story(t, func(r *rig.Rig) {
			partOnACrowdedHost(r, accounts)
			r.Wire.Repair()
			wantCaughtUpAfter(r, limit, true)
		})
	}
}
