package rebuild_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// Bug S51.
func TestARebuildEndsOnALinkThatBreaksMoreOftenThanAnAccountCrosses(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		account := deepAccounts(r, 1)[0]
		startSlowRebuild(r, slowRate/4)
		for links := 0; !r.Sides[a].Status().Current; links++ {
			if links == 20 {
				r.T.Fatalf("not rebuilt after %d links", links)
			}
			r.Wire.Repair() // which resets every connection
			time.Sleep(10 * time.Second)
		}
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
		wantAllCopies(r, account)
	})
}

// Bug S52.
func TestALinkThatIsResetWhileAConvoyGathers(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, after := range []time.Duration{20, 50, 90} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			for i := range 8 {
				r.Must(r.Send(a, fmt.Sprint("u", i), "stranded", 10))
				r.Multiply(fmt.Sprint("u", i), 10)
			}
			r.Settle()
			startSlowRebuild(r, slowRate)
			time.Sleep(1200 * time.Millisecond) // after a younger link, the next doesn't come at once
			r.Wire.Limit(0)
			time.Sleep(after * time.Millisecond)
			r.Wire.Repair()
			r.ConvergeWithin(0)
		})
	}
}

func TestANewDiskThatFillsWhileItTakesTables(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for _, syncs := range []int64{1, 6, 11} {
		rig.Story(t, func(r *rig.Rig) {
			account := deepAccounts(r, 1)[0]
			var disk *disktest.Disk
			r.Tweak = func(o *node.Options) {
				disk = disktest.Wrap(o.FS)
				o.FS = disk
			}
			var seen atomic.Int64
			r.Inject(func(side int, op errorfs.Op) error {
				begun := seen.Load() > 0 || strings.HasSuffix(op.Path, ".incoming")
				if side == b && begun && rig.IsSync(op) && seen.Add(1) == syncs {
					disk.SetFull(true)
				}
				return nil
			})
			startSlowRebuild(r, 0)
			r.Await("the disk to fill", func() bool { return seen.Load() >= syncs })
			time.Sleep(10 * time.Second)
			r.Must(r.Send(a, account, "meanwhile", 10))
			r.Must(r.Read(a, account))
			disk.SetFull(false)
			r.ConvergeWithin(0)
			wantAllCopies(r, account)
		})
	}
}

func TestALinkThatIsResetWhileSeveralConvoysAreInstalled(t *testing.T) {
	rig.Long(t)
	for _, gap := range []time.Duration{150, 350, 700} {
		t.Run(fmt.Sprint(int(gap)), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				const accounts, doublings = 16, 10
				r.Pair()
				for i := range accounts {
					r.Must(r.Send(a, fmt.Sprint("m", i), "stranded", 10))
					r.Multiply(fmt.Sprint("m", i), doublings)
				}
				r.Settle()
				delayTables(r, 400*time.Millisecond)
				startSlowRebuild(r, 0)
				for i := range 3 {
					time.Sleep(gap * time.Millisecond)
					r.Wire.Repair() // which resets every connection
					r.Must(r.Send(a, fmt.Sprint("m", i), "meanwhile", 10))
					r.AwaitLink()
				}
				checkOnceSafe(r)
				for i := range accounts {
					if n := r.Copies(b, fmt.Sprint("m", i), "Trash"); n != 1<<doublings {
						r.T.Errorf("account %d has %d copies", i, n)
					}
				}
				r.Rejoin()
				r.ConvergeWithin(0)
			})
		})
	}
}
