package durability_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	coldAfter = 2 * time.Minute
	oldBytes  = letters*20_000 + body.Small
)

// stockCold leaves old mail on each side's cold volume, and one new message on its hot one.
func stockCold(r *rig.Rig, cold ...string) {
	r.Tweak = func(o *node.Options) {
		o.Volumes, o.Cold, o.ColdAfter, o.VolumeGrace = []string{"/one"}, cold, coldAfter, 10*time.Second
	}
	for _, s := range r.Sides {
		makeVolumes(r, s.FS)
	}
	r.Pair()
	ctx, stop := context.WithCancel(r.T.Context())
	var summarizers sync.WaitGroup
	defer summarizers.Wait()
	defer stop()
	for _, s := range r.Sides {
		summarizers.Go(func() { s.SummarizeArrivals(ctx, imap.SummarizeAll) }) // as a server does
	}
	for i := range letters {
		r.Must(r.Send(i%2, "u0", fmt.Sprint("Subject: old", i), 20_000))
	}
	r.Must(r.Send(rig.A, "u1", "large", body.Small+50_000))
	time.Sleep(2*coldAfter + time.Minute)
	r.Must(r.Send(rig.A, "u1", "new", 5000))
	r.Settle()
}

func makeVolumes(r *rig.Rig, fs vfs.FS) {
	r.Must(errors.Join(disk.MakeDir(fs, "/one"), disk.MakeDir(fs, "/two"), disk.MakeDir(fs, "/three")))
}

func wantApart(r *rig.Rig, when string) {
	r.T.Helper()
	hot, cold := volumeOf(r, rig.B, "/one").Stored, volumeOf(r, rig.B, "/two").Stored+volumeOf(r, rig.B, "/three").Stored
	if hot < 5000 || hot > 15_000 || cold < oldBytes {
		r.T.Errorf("%s, %d bytes are hot and %d cold", when, hot, cold)
	}
}

func TestNewMailFlagsAndListingsLeaveAColdVolumeAlone(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		wantApart(r, "at first")
		r.RestartBoth()
		time.Sleep(30*time.Second + 100*time.Millisecond) // past the start's checks, and between two looks at the labels
		var calls atomic.Pointer[errorfs.Op]
		r.Inject(func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, "/two") {
				calls.Store(&op)
			}
			return nil
		})
		for side := range r.Sides {
			r.Must(r.Send(side, "u0", fmt.Sprint("newer", side), 5000))
			listing := rig.RunCommands(r, side, "u0", "SELECT INBOX", `STORE 1:* +FLAGS (\Seen)`).Answer("FETCH 1:* (ENVELOPE BODYSTRUCTURE RFC822.SIZE BODY.PEEK[HEADER.FIELDS (FROM SUBJECT)])")
			if strings.Count(listing, "BODYSTRUCTURE") < letters {
				t.Errorf("side %d lists %q", side, listing)
			}
		}
		if op := calls.Load(); op != nil {
			t.Errorf("the cold volume was asked for %+v", *op)
		}
	})
}

func TestARebuildKeepsOldAndNewMailApart(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		empty := vfs.NewCrashableMem()
		makeVolumes(r, empty)
		r.Restart(rig.B, empty)
		awaitSafe(r)
		wantApart(r, "after a rebuild")
		r.Converge()
	})
}

func TestARebuildFromASideWithNoColdVolumeGoesByAge(t *testing.T) {
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Must(r.Send(rig.A, "u0", "old", 100_000))
		r.Stop(rig.B)
		time.Sleep(time.Hour + time.Minute)
		r.Restart(rig.A, r.Sides[rig.A].FS) // for a new segment
		r.Must(r.Send(rig.A, "u0", "new", 5000))
		r.Tweak = func(o *node.Options) {
			if o.Side == mailbox.B {
				o.Volumes, o.Cold, o.ColdAfter = []string{"/one"}, []string{"/two"}, time.Hour
			}
		}
		empty := vfs.NewCrashableMem()
		makeVolumes(r, empty)
		r.Restart(rig.B, empty)
		awaitSafe(r)
		if hot, cold := volumeOf(r, rig.B, "/one").Stored, volumeOf(r, rig.B, "/two").Stored; hot < 5000 || hot > 15_000 || cold < 100_000 {
			t.Errorf("%d bytes are hot and %d cold", hot, cold)
		}
	})
}

func TestADeadColdVolumeIsRefilledOntoTheOther(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		withOne := r.Tweak
		r.Tweak = func(o *node.Options) { withOne(o); o.Cold = []string{"/two", "/three"} }
		r.Restart(rig.B, r.Sides[rig.B].FS)
		unmount(r, rig.B)
		awaitState(r, rig.B, volume.Dead)
		awaitSafe(r)
		wantApart(r, "after a refill")
		r.ConvergeWithin(0)
	})
}

func TestNewMailGoesToAColdVolumeWhileNoHotOneTakesIt(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockCold(r, "/two")
		r.Must(r.Sides[rig.B].FS.Rename("/one", "/away"))
		r.Await("it is dead", func() bool { return volumeOf(r, rig.B, "/one").State == volume.Dead })
		r.Must(r.Send(rig.B, "u0", "later", 100))
		awaitSafe(r)
		r.ConvergeApart()
	})
}

// Bug VT3. A healer replaces a side whose refill is stuck.
func TestALostColdVolumeDoesNotFillAHotDiskThatOthersShare(t *testing.T) {
	for _, cold := range [][]string{{doomed}, {doomed, "/three"}} {
		rig.Story(t, func(r *rig.Rig) {
			stockCold(r, doomed)
			alone := r.Tweak
			r.Tweak = func(o *node.Options) { alone(o); o.Cold, o.SharedDisks = cold, true }
			r.Restart(rig.B, r.Sides[rig.B].FS)
			r.Settle()
			unmount(r, rig.B)
			time.Sleep(time.Minute)
			stuck, hot := r.Sides[rig.B].Status().Bodies.Refill.Stuck, volumeOf(r, rig.B, "/one")
			if stuck != (len(cold) == 1) || hot.Stored >= letters*20_000 {
				t.Errorf("with %v, stuck is %v, and the hot volume is %+v", cold, stuck, hot)
			}
			r.Must(r.Read(rig.B, "u0"))
		})
	}
}

// The peer is away, so b's disks have the only copy.
func TestAVolumeThatFailsAtEachStepOfAMoveLosesNothing(t *testing.T) {
	rig.Long(t)
	for _, failing := range []string{"/one", doomed} {
		for step, reached := int32(1), true; reached && !t.Failed(); step++ {
			rig.Story(t, func(r *rig.Rig) {
				const coldAfter = 20 * time.Second
				makeVolumes(r, r.Sides[rig.B].FS)
				r.Tweak = func(o *node.Options) {
					if o.Side == mailbox.B {
						o.Volumes, o.Cold, o.ColdAfter = []string{"/one"}, []string{doomed}, coldAfter
					}
				}
				r.Pair()
				r.Part()
				for _, size := range []int{100, 20_000, body.Small + 50_000} {
					r.Must(r.Send(rig.B, "u0", fmt.Sprint("old", size), size))
				}
				r.AwaitEmptyRing(rig.B)
				var calls atomic.Int32
				r.Inject(func(side int, op errorfs.Op) error {
					if side != rig.B || !strings.HasPrefix(op.Path, failing) {
						return nil
					}
					if calls.Load() >= step || strings.Contains(op.Path, ".seg") && calls.Add(1) >= step {
						return syscall.EIO
					}
					return nil
				})
				time.Sleep(3 * coldAfter)
				reached = calls.Load() >= step
				r.Fault.Store(nil)
				r.Await("the move has ended", func() bool {
					hot := volumeOf(r, rig.B, "/one")
					return hot.State == volume.Active && hot.Stored == 0 && volumeOf(r, rig.B, doomed).State == volume.Active
				})
				r.Restart(rig.B, r.Image(rig.B, 0))
				if err := r.Read(rig.B, "u0"); err != nil {
					t.Fatalf("after %s failed at call %d: %v", failing, step, err)
				}
				r.Rejoin()
				r.ConvergeWithin(0)
			})
		}
	}
}
