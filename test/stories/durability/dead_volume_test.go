package durability_test

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	doomed  = "/two"
	letters = 6
	// grace is short, as each second of a story costs its heartbeats.
	grace = 3 * time.Minute
)

// stockDoomed leaves all mail so far on one of each side's two volumes.
func stockDoomed(r *rig.Rig) {
	for _, s := range r.Sides {
		r.Must(errors.Join(disk.MakeDir(s.FS, "/one"), disk.MakeDir(s.FS, doomed)))
	}
	volumes := []string{doomed}
	r.Tweak = func(o *node.Options) {
		o.Volumes, o.VolumeGrace = volumes, grace
	}
	r.Pair()
	for i := range letters {
		r.Must(r.Send(rig.B, "u0", fmt.Sprint("old", i), 20_000))
	}
	r.Must(r.Read(rig.B, "u0"))
	r.Settle()
	volumes = []string{doomed, "/one"}
	r.RestartBoth()
	r.Settle()
}

// unmount leaves a bare mount point.
func unmount(r *rig.Rig, side int) (mount func()) {
	fs := r.Sides[side].FS
	r.Must(errors.Join(fs.Rename(doomed, "/away"), disk.MakeDir(fs, doomed)))
	return func() {
		fs := r.Sides[side].FS
		if left, _ := fs.List(doomed); len(left) > 0 {
			r.T.Errorf("the bare mount point has %v", left)
		}
		r.Must(errors.Join(fs.RemoveAll(doomed), fs.Rename("/away", doomed)))
	}
}

// breakDisk has every call to the volume run into a fault.
func breakDisk(r *rig.Rig, side int, fault func() error) {
	r.Inject(func(at int, op errorfs.Op) error {
		if at == side && strings.HasPrefix(op.Path, doomed) {
			return fault()
		}
		return nil
	})
}

// losses are the ways in which a volume goes. Each returns its cure.
var losses = map[string]func(r *rig.Rig) (cure func()){
	"unmounted": func(r *rig.Rig) func() { return unmount(r, rig.B) },
	"failing": func(r *rig.Rig) func() {
		breakDisk(r, rig.B, func() error { return syscall.EIO })
		return func() { r.Fault.Store(nil) }
	},
	"hung": func(r *rig.Rig) func() {
		thawed := make(chan struct{})
		breakDisk(r, rig.B, func() error { <-thawed; return nil })
		r.T.Cleanup(func() { r.Fault.Store(nil) })
		return sync.OnceFunc(func() { close(thawed) })
	},
}

func volumeOf(r *rig.Rig, side int, path string) body.VolumeStats {
	for _, v := range r.Sides[side].Status().Bodies.Volumes {
		if v.Path == path {
			return v
		}
	}
	return body.VolumeStats{}
}

func awaitState(r *rig.Rig, side int, want volume.State) {
	r.T.Helper()
	for began := time.Now(); volumeOf(r, side, doomed).State != want; time.Sleep(time.Second) {
		if time.Since(began) > grace+2*segment.HungAfter {
			r.T.Fatalf("the volume is %+v, and not %s", volumeOf(r, side, doomed), want)
		}
	}
}

func awaitSafe(r *rig.Rig) {
	r.T.Helper()
	r.Await("the pair is safe", func() bool { return r.Sides[rig.A].Status().Safe && r.Sides[rig.B].Status().Safe })
}

func eachLoss(t *testing.T, tell func(r *rig.Rig, cure func())) {
	for name, lose := range losses {
		for _, when := range []string{"running", "stopped"} {
			t.Run(name+" while "+when, func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					stockDoomed(r)
					if when == "stopped" {
						r.Stop(rig.B)
					}
					cure := lose(r)
					if name == "hung" {
						defer cure()
					}
					if when == "stopped" {
						r.Restart(rig.B, r.Sides[rig.B].FS)
					}
					awaitState(r, rig.B, volume.Missing)
					r.AwaitLink()
					tell(r, cure)
				})
			})
		}
	}
}

func TestAVolumeThatIsAwayCostsNothing(t *testing.T) {
	eachLoss(t, func(r *rig.Rig, cure func()) {
		r.Must(r.Read(rig.B, "u0"))
		if s := r.Sides[rig.B].Status(); s.Safe || s.Bodies.Bytes > 0 || s.Losses.Damaged > 0 {
			r.T.Errorf("it is safe, or has stored or listed what is only away: %+v", s)
		}
		r.Must(r.Send(rig.B, "u0", "new", 100))
		r.Part()
		if err := r.Read(rig.B, "u0"); !errors.Is(err, backend.ErrUnavailable) {
			r.T.Errorf("a read without the peer got %v", err)
		}
		time.Sleep(2 * grace) // it doesn't die without the peer
		if view, err := r.List(rig.B, "u0"); err != nil || len(view.Listed) != letters+1 || volumeOf(r, rig.B, doomed).State != volume.Missing {
			r.T.Errorf("it lists %d (%v), and the volume is %+v", len(view.Listed), err, volumeOf(r, rig.B, doomed))
		}
		cure()
		awaitState(r, rig.B, volume.Active)
		r.Await("its mail can be read", func() bool { return r.Read(rig.B, "u0") == nil })
		r.Rejoin()
		r.ConvergeWithin(0)
		awaitSafe(r)
	})
}

func TestADeadVolumesMailIsRefilledWithNoCommand(t *testing.T) {
	eachLoss(t, func(r *rig.Rig, _ func()) {
		r.Must(r.Send(rig.B, "u0", "new", 100))
		time.Sleep(grace - 10*time.Second - time.Duration(volumeOf(r, rig.B, doomed).MissingSeconds)*time.Second)
		if v := volumeOf(r, rig.B, doomed); v.State != volume.Missing {
			r.T.Errorf("too early, it is %+v", v)
		}
		awaitState(r, rig.B, volume.Dead)
		awaitSafe(r)
		r.Restart(rig.B, r.Sides[rig.B].FS)
		awaitSafe(r)
		if s := r.Sides[rig.B].Status(); s.RepairedBodies > 0 || volumeOf(r, rig.B, doomed).State != volume.Dead {
			r.T.Errorf("after a restart: %+v", s)
		}
		r.ConvergeWithin(0)
		r.ConvergeApart()
	})
}

func TestAClientIsTheFirstToMissAVolume(t *testing.T) {
	for _, name := range []string{"unmounted", "failing"} {
		rig.Story(t, func(r *rig.Rig) {
			stockDoomed(r)
			r.Part()
			cure := losses[name](r)
			if err := r.Read(rig.B, "u0"); !errors.Is(err, backend.ErrUnavailable) {
				t.Errorf("%s: a read got %v", name, err)
			}
			cure()
			r.Rejoin()
			awaitSafe(r)
			r.ConvergeWithin(0)
		})
	}
}

func TestRestartsDoNotPutOffAVolumesDeath(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		unmount(r, rig.B)
		for range 7 {
			time.Sleep(grace / 6)
			r.Restart(rig.B, r.Sides[rig.B].FS)
		}
		awaitSafe(r)
		r.ConvergeApart()
	})
}

func filesOn(r *rig.Rig, path string) []string {
	names, err := r.Sides[rig.B].FS.List(path + "/bodies")
	r.Must(err)
	return slices.DeleteFunc(names, func(name string) bool { return !segment.HoldsMail(name) })
}

func TestADeadVolumeThatReturnsRevivesNothing(t *testing.T) {
	for _, lostToo := range []string{"", "/data/volumes.json"} {
		rig.Story(t, func(r *rig.Rig) {
			r.KeepDeleted = 0
			stockDoomed(r)
			mount := unmount(r, rig.B)
			r.Must(r.Mark(rig.A, "u0", "old", `\Deleted`))
			scoured := make(chan bool, 1)
			go func() { done, _ := r.Sides[rig.B].Scour(1); scoured <- done }() // its last part, in Pebble, finds no room on a disk in memory
			time.Sleep(grace - time.Minute)
			if len(scoured) > 0 {
				t.Fatal("the scour has ended while the volume may be back")
			}
			awaitState(r, rig.B, volume.Dead)
			if !<-scoured {
				t.Error("the scour has failed")
			}
			r.Must(r.Send(rig.B, "u0", "new", 100))
			r.Stop(rig.B)
			if mount(); lostToo != "" {
				r.Must(r.Sides[rig.B].FS.Remove(lostToo))
			}
			old := filesOn(r, doomed)
			r.Restart(rig.B, r.Sides[rig.B].FS)
			if v := volumeOf(r, rig.B, doomed); v.State != volume.Dead || v.Stored > 0 || len(old) == 0 {
				t.Errorf("with %d files it is %+v", len(old), v)
			}
			awaitState(r, rig.B, volume.Active)
			if left := filesOn(r, doomed); len(left) > 0 {
				t.Errorf("it has been taken back with %v", left)
			}
			for i := 0; volumeOf(r, rig.B, doomed).Stored == 0; i++ {
				r.Must(r.Send(rig.B, "u1", fmt.Sprint("more", i), 100))
				r.Restart(rig.B, r.Sides[rig.B].FS)
			}
			r.Converge()
			rig.ExpectMessages(r, "in the end", "u0", 1)
		})
	}
}

func TestWhatBothSidesLoseIsReportedAndComesBackWithEitherVolume(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		mount := unmount(r, rig.B)
		unmount(r, rig.A)
		giveUpByHand(r, rig.B)
		time.Sleep(grace / 4)
		if s := r.Sides[rig.B].Status(); s.Losses.Lost > 0 || s.Safe {
			t.Errorf("while the peer's volume may only be away: %+v", s)
		}
		giveUpByHand(r, rig.A)
		r.AwaitLosses(rig.A, 0, letters, "u0")
		r.AwaitLosses(rig.B, 0, letters, "u0")
		mount()
		r.Restart(rig.B, r.Sides[rig.B].FS) // with that volume listed again
		awaitState(r, rig.B, volume.Active)
		r.AwaitLosses(rig.A, 0, 0)
		rig.ExpectMessages(r, "in the end", "u0", letters)
		r.ConvergeApart()
	})
}

func TestADeadVolumeStandsInForAPeerThatGoesDuringTheRefill(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		r.Stop(rig.B)
		mount := unmount(r, rig.B)
		r.Restart(rig.B, r.Sides[rig.B].FS)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == rig.A && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") {
				return syscall.EMFILE // which it waits out
			}
			return nil
		})
		awaitState(r, rig.B, volume.Dead)
		r.Part()
		r.Fault.Store(nil)
		if s := r.Sides[rig.B].Status(); s.Bodies.Refill.Bytes < letters*20_000 || s.Safe {
			t.Errorf("it says %+v", s.Bodies)
		}
		if lost, err := r.Sides[rig.B].LostMail(t.Context(), ""); err != nil || lost.Count != letters {
			t.Errorf("the operator is told of %d messages: %v", lost.Count, err)
		}
		mount()
		r.Await("nothing is lacking", func() bool { return r.Sides[rig.B].Status().RepairedBodies == letters })
		r.Must(r.Read(rig.B, "u0"))
		if len(filesOn(r, doomed)) == 0 {
			t.Error("it was emptied without the peer")
		}
		r.Rejoin()
		awaitState(r, rig.B, volume.Active)
		r.ConvergeWithin(0)
	})
}

func TestARefillLeavesRoomForNewMail(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		stockDoomed(r)
		withVolumes, free := r.Tweak, new(atomic.Uint64)
		r.Tweak = func(o *node.Options) { withVolumes(o); o.FS = withFree{o.FS, free} }
		free.Store(700 << 20)
		r.Restart(rig.B, r.Sides[rig.B].FS)
		unmount(r, rig.B)
		awaitState(r, rig.B, volume.Dead)
		time.Sleep(time.Minute)
		r.Must(r.Send(rig.B, "u1", "new", 100))
		if s := r.Sides[rig.B].Status(); !s.Bodies.Refill.Stuck || s.Bodies.Bytes > 20_000 || s.Safe {
			t.Errorf("it says %+v", s.Bodies)
		}
		free.Store(1 << 40)
		awaitSafe(r)
		r.ConvergeApart()
	})
}

// withFree says how much room /one has.
type withFree struct {
	vfs.FS
	free *atomic.Uint64
}

func (fs withFree) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := uint64(1 << 40)
	if strings.HasPrefix(dir, "/one") {
		free = fs.free.Load()
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: free, UsedBytes: 1<<40 - free}, nil
}

func TestTheLastVolumeIsNeverGivenUp(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, doomed)
		withVolumes := r.Tweak
		r.Tweak = func(o *node.Options) { withVolumes(o); o.VolumeGrace = grace }
		r.Pair()
		r.Must(r.Send(rig.B, "u0", "old", 100))
		r.Settle()
		mount := unmount(r, rig.B)
		time.Sleep(2 * grace)
		if s := r.Sides[rig.B].Status().Bodies; !s.Refill.Stuck || s.Volumes[1].State != volume.Missing {
			t.Errorf("it says %+v", s)
		}
		r.Must(r.Read(rig.B, "u0"))
		mount()
		awaitSafe(r)
		r.ConvergeWithin(0)
	})
}

// The peer is away, so only the ring has that mail.
func TestTheRingMakesUpForAVolumeThatFailsUnderNewMail(t *testing.T) {
	for _, sole := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			useVolumes(r, doomed)
			r.Pair()
			r.Part()
			r.Must(r.Send(rig.B, "u0", "first", 100))
			r.AwaitEmptyRing(rig.B)
			var frozen atomic.Bool
			r.Inject(func(_ int, op errorfs.Op) error {
				if frozen.Load() && strings.HasPrefix(op.Path, doomed) && strings.HasSuffix(op.Path, ".seg") && op.Kind != errorfs.OpFilePreallocate {
					return syscall.EIO
				}
				return nil
			})
			frozen.Store(true)
			r.Must(r.Send(rig.B, "u0", "second", 100))
			image := r.Image(rig.B, 0)
			r.Stop(rig.B)
			frozen.Store(false)
			r.Sides[rig.B] = &rig.Server{FS: image}
			mount := unmount(r, rig.B)
			if !sole {
				r.Must(disk.MakeDir(image, "/one"))
				r.Tweak = func(o *node.Options) { o.Volumes = []string{doomed, "/one"} }
			}
			r.Start(rig.B)
			time.Sleep(10 * time.Second)
			mount()
			for r.Read(rig.B, "u0") != nil {
				time.Sleep(50 * time.Millisecond)
			}
			r.Rejoin()
			r.ConvergeWithin(0)
			rig.ExpectMessages(r, "in the end", "u0", 2)
		})
	}
}

func TestASideGoesOnWhenAVolumeGoesUnderLoad(t *testing.T) {
	for name, lose := range losses {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				stockDoomed(r)
				for i := 0; ; i++ { // until the open segment is on that volume
					before := volumeOf(r, rig.B, doomed).Stored
					if r.Must(r.Send(rig.B, "u1", fmt.Sprint("probe", i), 100)); volumeOf(r, rig.B, doomed).Stored > before {
						break
					}
					r.Restart(rig.B, r.Sides[rig.B].FS)
				}
				stop := r.Every(time.Second, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { _ = r.Send(i%2, "u1", fmt.Sprint("live", i), 3000) }) // the check knows which were acknowledged
				})
				time.Sleep(2500 * time.Millisecond)
				if cure := lose(r); name == "hung" {
					defer cure()
				}
				awaitState(r, rig.B, volume.Dead)
				stop()
				r.Must(r.Send(rig.B, "u1", "last", 100))
				awaitSafe(r)
				r.Converge()
				r.ConvergeApart()
			})
		})
	}
}

func TestPowerIsLostAtEachSyncOfADeathAndAReturn(t *testing.T) {
	rig.Long(t)
	for cut := int32(1); ; cut++ {
		var syncs atomic.Int32
		rig.Story(t, func(r *rig.Rig) {
			stockDoomed(r)
			mount := unmount(r, rig.B)
			r.Stop(rig.B)
			withVolumes := r.Tweak
			r.Tweak = func(o *node.Options) { withVolumes(o); o.VolumeGrace = time.Second }
			r.Must(disk.SyncDir(r.Sides[rig.B].FS, "/"))
			r.Restart(rig.B, r.Sides[rig.B].FS)
			var image atomic.Pointer[vfs.MemFS]
			r.Inject(func(side int, op errorfs.Op) error {
				ofVolumes := strings.Contains(op.Path, "volumes") || strings.Contains(op.Path, "bodies") || op.Path == "/data"
				if side == rig.B && rig.IsSync(op) && ofVolumes && syncs.Add(1) == cut {
					image.Store(r.Image(rig.B, int(cut%3)*50))
				}
				return nil
			})
			awaitState(r, rig.B, volume.Dead)
			awaitSafe(r)
			mount()
			r.Must(disk.SyncDir(r.Sides[rig.B].FS, "/"))
			awaitState(r, rig.B, volume.Active)
			if r.Fault.Store(nil); image.Load() != nil {
				r.Restart(rig.B, image.Load())
			}
			awaitSafe(r)
			rig.ExpectMessages(r, fmt.Sprint("after a cut at sync ", cut), "u0", letters)
			r.ConvergeApart()
		})
		if syncs.Load() < cut || t.Failed() {
			return
		}
	}
}
