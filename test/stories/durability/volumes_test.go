package durability_test

import (
	"bytes"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

func useVolumes(r *rig.Rig, paths ...string) {
	for _, path := range paths {
		r.Must(disk.MakeDir(r.Sides[rig.B].FS, path))
	}
	r.Tweak = func(o *node.Options) {
		if o.Side == mailbox.B {
			o.Volumes = paths
		}
	}
}

func awaitRetirement(r *rig.Rig) {
	r.Await("the mail has moved", func() bool {
		return !slices.ContainsFunc(r.Sides[rig.B].Status().Bodies.Volumes, func(v body.VolumeStats) bool { return v.State == volume.Retiring })
	})
}

// The peer is away, so b's disks have the only copy.
func TestPowerIsLostAtEachSyncOfAChangeOfVolumes(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(rig.B)
		useVolumes(r, "/data", "/one")
		r.Pair()
		r.Stop(rig.A)
		const letters, size = 4, 50_000
		for range letters {
			r.Restart(rig.B, r.Sides[rig.B].FS) // for a new segment
			r.Letters(account, 1, size)
		}
		r.Stop(rig.B)

		var mu sync.Mutex
		var images []*vfs.MemFS
		useVolumes(r, "/two", "/three")
		r.Inject(func(_ int, op errorfs.Op) error {
			if rig.IsSync(op) {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, r.Image(rig.B, len(images)%3*50))
			}
			return nil
		})
		r.Start(rig.B)
		awaitRetirement(r)
		r.Stop(rig.B)
		r.Fault.Store(nil)

		for i, image := range images {
			r.Restart(rig.B, image)
			awaitRetirement(r)
			used, lacking, err := r.Sides[rig.B].Inventory(r.T.Context(), account)
			r.Must(err)
			stats := r.Sides[rig.B].Status().Bodies
			moved := stats.Volumes[1].Stored + stats.Volumes[2].Stored
			if len(used)-len(lacking) != letters || moved != stats.Bytes || moved/size != letters {
				t.Fatalf("after sync %d of %d it lacks %d: %+v", i, len(images), len(lacking), stats)
			}
			images[i] = nil
		}
	})
}

// Bug D70.
func TestUnsentMailOnAVolumeOutlivesDamagedMetadata(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(rig.B)
		useVolumes(r, "/one", "/two")
		r.Pair()
		r.DeliverApart(rig.B, account, 3)
		rig.RecoverSide(r, rig.B)
		r.Rejoin()
		r.Converge()
		rig.ExpectMessages(r, "after the rebuild", account, 3)
	})
}

// Bug ST6.
func TestDeletedMailDoesNotGiveWayWhileAVolumeIsMissing(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, "/one", "/two")
		withVolumes := r.Tweak
		r.Tweak = func(o *node.Options) {
			withVolumes(o)
			o.DiskBudget = 1 << 20
		}
		r.Pair()
		r.Must(r.Sides[rig.B].FS.RemoveAll("/two"))
		time.Sleep(10 * time.Second)
		r.SendAndDelete(rig.A, "u0", "mail", 16, 50<<10)
		time.Sleep(time.Minute)
		if crowded, short := len(r.BinOf(rig.A, "u0")), len(r.BinOf(rig.B, "u0")); crowded == 16 || short != 16 {
			t.Errorf("a crowded side keeps %d of 16, and one that lacks a volume %d", crowded, short)
		}
	})
}

// Bugs ST3 and DS5.
func TestAVolumeThatHangsIsNoticedAndPassedOver(t *testing.T) {
	for name, letters := range map[string]int{"under large mail": 12, "while it is idle": 0} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				useVolumes(r, "/one", "/two")
				r.Pair()
				var frozen atomic.Value // the first that is written to
				thawed := make(chan struct{})
				r.Inject(func(side int, op errorfs.Op) error {
					if on := op.Path[:min(4, len(op.Path))]; op.Kind == errorfs.OpCreate && (on == "/one" || on == "/two") {
						if frozen.CompareAndSwap(nil, on); frozen.Load() == on {
							<-thawed
						}
					}
					return nil
				})
				var senders sync.WaitGroup
				var taken atomic.Int64
				for range letters {
					senders.Go(func() {
						pin, err := r.Sides[rig.B].Receive(t.Context(), bytes.NewReader(bodytest.Noise(body.Small+1)))
						r.Must(err)
						pin.Release()
						taken.Add(1)
					})
					time.Sleep(2 * time.Second)
				}
				if int(taken.Load()) < letters-1 {
					t.Errorf("only %d of %d messages went to the other volume", taken.Load(), letters)
				}
				for frozen.Load() == nil {
					time.Sleep(time.Second)
				}
				time.Sleep(32 * time.Second)
				if stalled := r.Sides[rig.B].Stalled(); stalled < 30*time.Second {
					t.Errorf("it says that it has waited %v", stalled)
				}
				if !r.Sides[rig.A].Status().Linked {
					t.Error("it has stopped serving, though its other volume is sound")
				}
				close(thawed)
				senders.Wait()
				r.Converge()
			})
		})
	}
}

// Bug ST5.
func TestAVolumeThatRefusesWritesTakesNoMailUntilItIsMended(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, "/one")
		r.Pair()
		r.Must(r.Send(rig.B, "u0", "before", 100))
		r.Inject(func(_ int, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/one") {
				return syscall.EROFS
			}
			return nil
		})
		time.Sleep(2 * time.Minute)
		if stats := r.Sides[rig.B].Status().Bodies; stats.Volumes[1].State != "unwritable" || !stats.Full {
			t.Errorf("its only volume is read-only, and it says %+v", stats)
		}
		r.Must(r.Read(rig.B, "u0"))
		r.Fault.Store(nil)
		r.Await("it takes mail", func() bool { return !r.Sides[rig.B].Status().Bodies.Full })
		r.Must(r.Send(rig.B, "u0", "after", 100))
		r.Converge()
	})
}

// Bug DS4.
func TestDeletedMailOnAnUnwritableVolumeDoesNotGiveWay(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		useVolumes(r, "/full", "/large")
		withVolumes := r.Tweak
		r.Tweak = func(o *node.Options) {
			withVolumes(o)
			o.FS = oneFull{o.FS}
		}
		r.Pair()
		r.SendAndDelete(rig.A, "u0", "mail", 4, 1000)
		r.Inject(func(_ int, op errorfs.Op) error {
			if op.Kind == errorfs.OpCreate && strings.HasPrefix(op.Path, "/large") {
				return syscall.EROFS
			}
			return nil
		})
		time.Sleep(3 * time.Minute)
		r.WantBinned("beside an unwritable volume", "u0", 4, 4)
	})
}

// oneFull has room everywhere but in /full.
type oneFull struct{ vfs.FS }

func (oneFull) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if strings.HasPrefix(dir, "/full") {
		return vfs.DiskUsage{TotalBytes: 1 << 30, UsedBytes: 1 << 30}, nil
	}
	return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 40}, nil
}
