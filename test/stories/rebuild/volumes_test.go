package rebuild_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	doomed = "/two"
	grace  = 90 * time.Second
)

// useVolumes gives them to b's present machine only.
func useVolumes(r *rig.Rig, paths ...string) {
	for _, path := range paths {
		r.Must(disk.MakeDir(r.Sides[b].FS, path))
	}
	r.Tweak = func(o *node.Options) {
		if _, err := o.FS.Stat(doomed); err == nil {
			o.Volumes, o.VolumeGrace = paths, grace
		}
	}
}

func unmount(r *rig.Rig, fs vfs.FS) (mount func()) {
	r.Must(errors.Join(fs.Rename(doomed, "/away"), disk.MakeDir(fs, doomed)))
	return func() { r.Must(errors.Join(fs.RemoveAll(doomed), fs.Rename("/away", doomed))) }
}

func hasVolume(r *rig.Rig, state volume.State) bool {
	return slices.ContainsFunc(r.Sides[b].Status().Bodies.Volumes, func(v body.VolumeStats) bool { return v.Path == doomed && v.State == state })
}

func TestAMachineIsKeptUntilItsMissingVolumesMailIsHandedOver(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, doomed)
		fs := strandWithMail(r)
		mount := unmount(r, fs)
		for range 2 { // the second run has no lines left to hand over
			old, stop := r.StartThird(b, fs)
			expectKept(r, old, "a volume is missing")
			stop()
		}
		mount()
		old, _ := r.StartThird(b, fs)
		expectWipeLosesNothing(r, old)
	})
}

func TestASideDoesNotRetireWhileItOrItsPeerLacksAVolume(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, doomed)
		rig.Stock(r)
		r.AwaitEmptyRing(b)
		mount := unmount(r, r.Sides[b].FS)
		r.Await("it is missed", func() bool { return hasVolume(r, volume.Missing) })
		for side := range r.Sides {
			if retire(r, side) == nil {
				t.Fatalf("side %d has retired", side)
			}
		}
		mount()
		r.Await("it is back", func() bool { return r.Sides[b].Status().Safe })
		r.Settle()
		r.Must(retire(r, a))
	})
}

func TestARebuildFromASideThatLacksAVolumeEndsWhenThatIsBack(t *testing.T) {
	t.Parallel()
	for name, away := range map[string]time.Duration{"soon": grace / 2, "after its grace": 2 * grace} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				useVolumes(r, doomed)
				rig.Stock(r)
				r.Must(r.Send(b, "u0", onlyCopy, 100))
				r.Settle()
				useVolumes(r, doomed, "/one")
				r.Restart(b, r.Sides[b].FS)
				r.Settle()
				mount := unmount(r, r.Sides[b].FS)
				r.Await("it is missed", func() bool { return hasVolume(r, volume.Missing) })
				r.Restart(a, vfs.NewCrashableMem())
				for end := time.Now().Add(away); time.Now().Before(end); time.Sleep(time.Second) {
					for side := range r.Sides {
						if s := r.Sides[side].Status(); s.Safe && s.Losses.Lost == 0 {
							t.Fatalf("side %d is safe, and has lost nothing", side)
						}
					}
				}
				mount()
				r.Await("it is back", func() bool { return hasVolume(r, volume.Active) })
				r.AwaitLosses(a, 0, 0)
				r.Converge()
				if r.Renumberings() > 0 {
					t.Error("a message was renumbered")
				}
				r.ConvergeApart()
			})
		})
	}
}

// Bug VT5.
func TestAVolumeDoesNotDieBesideAPeerThatHasNoneOfItsMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, doomed)
		rig.Stock(r)
		r.Settle()
		useVolumes(r, doomed, "/one")
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		unmount(r, r.Sides[b].FS)
		r.Await("it is missed", func() bool { return hasVolume(r, volume.Missing) })
		r.Restart(a, vfs.NewCrashableMem())
		for range 2 { // the second link finds the records rebuilt
			if time.Sleep(2 * grace); hasVolume(r, volume.Dead) {
				t.Fatal("the volume with the only copy was given up")
			}
			s := r.Sides[b].Status()
			if !slices.ContainsFunc(s.Bodies.Volumes, func(v body.VolumeStats) bool { return v.OnlyCopy }) || s.Losses.Lost+r.Sides[a].Status().Losses.Lost > 0 {
				t.Errorf("its mail counts as lost, or status doesn't say why it waits: %+v", s.Bodies.Volumes)
			}
			r.Restart(b, r.Sides[b].FS)
		}

		r.Stop(b)
		o := nodetest.Options(t, mailbox.B, r.Sides[b].FS)
		volumes := must.Get(store.SurveyVolumes(store.Options{FS: o.FS, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log, Volumes: []string{doomed, "/one"}}))(t)
		r.Must(volumes.Accept(doomed))
		r.Start(b)
		r.Await("the operator's word to end the rebuild", func() bool { s := r.Sides[a].Status(); return s.CaughtUp && s.Losses.Lost > 0 })
	})
}

// Bug VT5.
func TestAVolumeDiesBesideAPeerWhoseRebuildHasEnded(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, doomed)
		rig.Stock(r)
		useVolumes(r, doomed, "/one")
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		r.Restart(a, vfs.NewCrashableMem())
		r.Settle()
		unmount(r, r.Sides[b].FS)
		time.Sleep(grace)
		r.Await("it is given up", func() bool { return hasVolume(r, volume.Dead) })
		r.Converge()
		r.AwaitLosses(b, 0, 0)
	})
}
