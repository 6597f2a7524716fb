package durability_test

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// giveUpByHand is what an operator does who takes a missing volume for lost, and has no other disk for it.
func giveUpByHand(r *rig.Rig, side int) {
	r.Stop(side)
	fs := r.Sides[side].FS
	volumes := must.Get(volume.Survey(volume.Layout{FS: fs, Data: "/data", Volumes: []string{doomed, "/one"}, Side: string(rune('a' + side))}))(r.T)
	r.Must(volumes.Accept(doomed))
	withVolumes := r.Tweak
	r.Tweak = func(o *node.Options) {
		if withVolumes(o); int(o.Side) == side {
			o.Volumes = []string{"/one"}
		}
	}
	r.Restart(side, fs)
	r.Tweak = withVolumes
}

// Bug PB10.
func TestVolumesThatAreAwayOnBothSidesCostNoUID(t *testing.T) {
	for _, later := range []time.Duration{0, grace - 5*time.Second} {
		rig.Story(t, func(r *rig.Rig) {
			stockDoomed(r)
			mountB := unmount(r, rig.B)
			time.Sleep(later)
			mountA := unmount(r, rig.A)
			time.Sleep(2 * grace)
			for side := range r.Sides {
				view, err := r.List(side, "u0")
				if v := volumeOf(r, side, doomed); err != nil || len(view.Listed) != letters || v.State != volume.Missing || !v.OnlyCopy {
					t.Fatalf("side %d lists %d (%v), and its volume is %+v", side, len(view.Listed), err, v)
				}
			}
			mountA()
			awaitState(r, rig.B, volume.Dead) // with no command, as its mail can be had again
			awaitSafe(r)
			mountB()
			r.ConvergeWithin(0)
		})
	}
}

// loseWithVolume has b do some work alone, and then give up the volume that has all of it.
func loseWithVolume(r *rig.Rig, work func()) (mount func()) {
	for _, s := range r.Sides {
		r.Must(errors.Join(disk.MakeDir(s.FS, "/one"), disk.MakeDir(s.FS, doomed)))
	}
	volumes := []string{doomed}
	r.Tweak = func(o *node.Options) { o.Volumes, o.VolumeGrace = volumes, grace }
	r.Pair()
	r.Part()
	work()
	r.AwaitEmptyRing(rig.B)
	volumes = []string{doomed, "/one"}
	r.Restart(rig.B, r.Sides[rig.B].FS)
	mount = unmount(r, rig.B)
	awaitState(r, rig.B, volume.Missing)
	r.Wire.Repair()
	awaitState(r, rig.B, volume.Dead)
	return mount
}

// Bug OT7.
func TestADeadVolumeBringsLostMailBackAfterARecovery(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		mount := loseWithVolume(r, func() {
			for i := range letters {
				r.Must(r.Send(rig.B, "u0", fmt.Sprint("old", i), 20_000))
			}
		})
		r.AwaitLosses(rig.B, 0, letters, "u0")
		r.Stop(rig.B)
		r.MarkDamaged(r.Sides[rig.B].FS)
		r.Restart(rig.B, r.Sides[rig.B].FS)
		r.Settle()
		r.AwaitLosses(rig.B, 0, letters, "u0")

		slow := make(chan struct{})
		r.Inject(func(_ int, op errorfs.Op) error {
			if strings.HasPrefix(op.Path, doomed) && rig.Touches(op, rig.Bodies) {
				<-slow
			}
			return nil
		})
		mount()
		for side := range r.Sides {
			if _, err := r.Sides[side].Acknowledge(r.T.Context(), "", false); err == nil {
				t.Errorf("side %d has given up mail that is on a mounted volume", side)
			}
		}
		close(slow)
		r.AwaitLosses(rig.B, 0, 0)
		r.AwaitLosses(rig.A, 0, 0)
		rig.ExpectMessages(r, "in the end", "u0", letters)
		r.ConvergeApart()
	})
}

// Bug OT8.
func TestDeletedMailFromAReturnedVolumeReachesThePeer(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		mount := loseWithVolume(r, func() { r.SendAndDelete(rig.B, "u0", "gone", letters, 5000) })
		awaitSafe(r)
		mount()
		awaitState(r, rig.B, volume.Active)
		awaitSafe(r)
		r.WantBinned("in the end", "u0", letters, letters)
		r.WantBinsReadable("u0")
	})
}

// oneLockAtATime is as Pebble's real file system, whose Lock opens the file under one mutex.
type oneLockAtATime struct {
	vfs.FS
	turn chan struct{}
}

func (fs oneLockAtATime) Lock(name string) (io.Closer, error) {
	select {
	case fs.turn <- struct{}{}:
		defer func() { <-fs.turn }()
		return fs.FS.Lock(name)
	case <-time.After(5 * time.Minute):
		return nil, errors.New("another lock has hung")
	}
}

// changes reports whether a frozen or read-only file system would stop an operation on the volume.
func changes(side int, op errorfs.Op) bool {
	readsOnly := op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpMkdirAll || op.Kind == errorfs.OpFileClose
	return side == rig.B && strings.HasPrefix(op.Path, doomed) && !readsOnly
}

// Bug WP5. Such a volume answers reads, so it hangs only as it is locked, or as the ring is put back.
func TestASideStartsBesideAFrozenVolume(t *testing.T) {
	for _, part := range []string{"", rig.Bodies} {
		rig.Story(t, func(r *rig.Rig) {
			useVolumes(r, doomed)
			r.Pair()
			r.Must(r.Send(rig.B, "u0", "old", 100))
			image := r.Image(rig.B, 100)
			r.Stop(rig.B)
			r.Must(disk.MakeDir(image, "/one"))
			thawed := make(chan struct{})
			thaw := sync.OnceFunc(func() { close(thawed) })
			defer thaw()
			r.Inject(func(side int, op errorfs.Op) error {
				if (changes(side, op) || op.Path == doomed+"/bodies/lock") && strings.HasSuffix(op.Path, part) { // that is opened for writing
					select {
					case <-thawed:
					case <-time.After(10 * time.Minute):
					}
				}
				return nil
			})
			r.Tweak = func(o *node.Options) {
				o.Volumes, o.FS = []string{doomed, "/one"}, oneLockAtATime{o.FS, make(chan struct{}, 1)}
			}
			r.Sides[rig.B] = &rig.Server{FS: image}
			r.InTime(2*time.Minute, "the start", func() error { r.Start(rig.B); return nil })
			awaitState(r, rig.B, volume.Missing)
			r.AwaitLink()
			r.Must(r.Send(rig.B, "u0", "new", 100))
			thaw()
			awaitState(r, rig.B, volume.Active)
			r.ConvergeWithin(0)
		})
	}
}

// Bug WP2.
func TestAReadOnlyVolumeIsReadAfterAStart(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		r.Part()
		r.Stop(rig.B)
		r.Inject(func(side int, op errorfs.Op) error {
			if changes(side, op) {
				return syscall.EROFS
			}
			return nil
		})
		r.Restart(rig.B, r.Sides[rig.B].FS)
		awaitState(r, rig.B, volume.Unwritable)
		r.Await("its mail can be read", func() bool { return r.Read(rig.B, "u0") == nil })
		r.Must(r.Send(rig.B, "u0", "new", 100))
		r.Fault.Store(nil)
		awaitState(r, rig.B, volume.Active)
		r.Rejoin()
		r.Converge()
	})
}

// Bug XS3.
func TestAMissingVolumeIsNotKeptLocked(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		r.Part()
		breakDisk(r, rig.B, func() error { return syscall.EIO })
		awaitState(r, rig.B, volume.Missing)
		r.Await("its lock to be free", func() bool {
			lock, err := r.Sides[rig.B].FS.Lock(doomed + "/bodies/lock")
			return err == nil && lock.Close() == nil
		})
		r.Fault.Store(nil)
		awaitState(r, rig.B, volume.Active)
		if _, err := r.Sides[rig.B].FS.Lock(doomed + "/bodies/lock"); err == nil {
			t.Error("it is back, and not locked")
		}
	})
}

// Bug XS3. A file system that has shut down comes back without what had not been synced.
func TestAVolumeThatHasLostAFileIsTakenBack(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		files := filesOn(r, doomed)
		mount := unmount(r, rig.B)
		awaitState(r, rig.B, volume.Missing)
		r.Must(r.Sides[rig.B].FS.Remove("/away/bodies/" + files[0]))
		mount()
		r.Await("it is back", func() bool { return volumeOf(r, rig.B, doomed).State == volume.Active })
		r.Await("the peer to mend it", func() bool { return r.Sides[rig.B].Status().RepairedBodies == letters })
		r.ConvergeApart()
	})
}

// Bug CV5.
func TestADeadVolumeThatReturnsEndsARefillThatWaitsForThePeers(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		stockDoomed(r)
		mount := unmount(r, rig.B)
		r.Must(r.Mark(rig.A, "u0", "old0", `\Deleted`)) // which leaves a body that nobody wants
		r.Inject(func(side int, op errorfs.Op) error {
			if side == rig.A && op.Kind == errorfs.OpOpen && rig.Touches(op, rig.Bodies) {
				return syscall.EMFILE // which it waits out
			}
			return nil
		})
		r.Restart(rig.A, r.Sides[rig.A].FS)
		awaitState(r, rig.B, volume.Dead)
		unmount(r, rig.A)
		awaitState(r, rig.A, volume.Missing)
		r.Fault.Store(nil)
		time.Sleep(10 * time.Second)
		mount()
		awaitState(r, rig.A, volume.Dead)
		awaitSafe(r)
		r.ConvergeWithin(0)
		rig.ExpectMessages(r, "in the end", "u0", letters-1)
	})
}

// Bug CV9.
func TestAMissingVolumeThatIsMountedReadOnlyIsReadAgain(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		r.Part()
		mount := unmount(r, rig.B)
		awaitState(r, rig.B, volume.Missing)
		r.Inject(func(side int, op errorfs.Op) error {
			if changes(side, op) {
				return syscall.EROFS
			}
			return nil
		})
		mount()
		awaitState(r, rig.B, volume.Unwritable)
		r.Await("its mail can be read", func() bool { return r.Read(rig.B, "u0") == nil })
	})
}
