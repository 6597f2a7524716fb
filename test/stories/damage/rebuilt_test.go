package damage_test

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// A rebuilt side has its large accounts on shelves.
func TestARebuiltSideRebuildsItsPeerEvenWithoutItsManifest(t *testing.T) {
	t.Parallel()
	const doublings = 10
	accounts := []string{"zoe", "ann"}
	for _, damaged := range []bool{false, true} {
		rig.Story(t, func(r *rig.Rig) {
			r.Pair()
			for _, account := range accounts {
				r.Must(r.Send(a, account, "stranded", 10))
				r.Multiply(account, doublings)
			}
			r.Settle()
			r.Restore(b, vfs.NewCrashableMem())
			r.Start(b)
			r.Settle()
			r.Must(r.Send(b, "ann", "later", 10))
			r.Settle()
			r.Restart(b, r.Sides[b].FS)
			time.Sleep(2 * time.Second) // for the outbox to drop what is confirmed
			r.Wire.Cut()
			r.Restore(a, vfs.NewCrashableMem())
			r.Start(a)
			if damaged {
				r.Stop(b)
				r.Spoil(r.Sides[b].FS, slices.Max(r.Files(r.Sides[b].FS, "/data/meta/MANIFEST-*")), nil)
				r.Restart(b, r.Sides[b].FS)
				findDamage(r)
			}
			r.Wire.Repair()
			r.Settle()
			for _, account := range accounts {
				h := r.Sides[a].Open(account)
				trash, err := h.Status(r.T.Context(), "Trash")
				h.Close()
				if err != nil || trash.Messages != 1<<doublings {
					t.Errorf("damaged %v: %s has %d copies, with error %v", damaged, account, trash.Messages, err)
				}
			}
			v, err := r.Look(a, "ann")
			r.Must(err)
			if !slices.ContainsFunc(v.Listed, func(m rig.Shown) bool { return rig.NameOf(m.Text) == "later" }) {
				t.Errorf("damaged %v: the mail since the first rebuild is lost", damaged)
			}
		})
	}
}

// shelvedBackup rebuilds b, and then puts a backup of it in its place, which has mail that a lacks.
func shelvedBackup(r *rig.Rig, account string, doublings int) {
	r.Pair()
	r.Must(r.Send(a, account, "stranded", 10))
	r.Multiply(account, doublings)
	r.Settle()
	r.Restore(b, vfs.NewCrashableMem())
	r.Start(b)
	r.Settle()
	r.Part()
	r.Must(r.Send(b, account, "only in the backup", 10))
	backup := r.Image(b, 0)
	r.Must(r.Read(b, account))
	r.Restore(b, backup)
	r.Wire.Repair()
}

// unplugWhileShelving starts b, and returns its disk as it is so many syncs after it has begun a shelf.
func unplugWhileShelving(r *rig.Rig, syncs int64) *vfs.MemFS {
	var seen atomic.Int64
	var image atomic.Pointer[vfs.MemFS]
	r.Inject(func(side int, op errorfs.Op) error {
		begun := seen.Load() > 0 || strings.HasSuffix(op.Path, ".incoming")
		if side == b && begun && rig.IsSync(op) && seen.Add(1) == syncs {
			r.Sides[b].Dead.Store(true)
			r.Unplug(b)
			image.Store(r.Image(b, 0))
		}
		return nil
	})
	r.Start(b)
	r.Await("the power to fail", func() bool { return image.Load() != nil })
	return image.Load()
}

func TestPowerFailsWhileAnAccountMovesFromOneShelfToTheNext(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const account, doublings = "ann", 11
	for syncs := range int64(8) {
		for _, damaged := range []bool{false, true} {
			t.Run(fmt.Sprint("sync ", syncs+1, " damaged=", damaged), func(t *testing.T) {
				t.Parallel()
				rig.Story(t, func(r *rig.Rig) {
					shelvedBackup(r, account, doublings)
					disk := unplugWhileShelving(r, syncs+1)
					if damaged {
						r.Spoil(disk, slices.Max(r.Files(disk, "/data/meta/MANIFEST-*")), nil)
					}
					r.Wire.Cut()
					r.Restart(b, disk)
					r.Must(r.Send(b, account, "after the power came back", 10))
					r.Wire.Repair()
					r.ConvergeApart()
					for side, s := range r.Sides {
						h := s.Open(account)
						trash, err := h.Status(r.T.Context(), "Trash")
						h.Close()
						if err != nil || trash.Messages != 1<<doublings {
							t.Errorf("side %d has %d copies, with error %v", side, trash.Messages, err)
						}
					}
				})
			})
		}
	}
}
