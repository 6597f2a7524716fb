package damage_test

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
