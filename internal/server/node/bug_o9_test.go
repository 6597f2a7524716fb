package node_test

// Both sides start on older copies of their data folders, as after a mistake with a storage system's snapshots, and meet. The operator follows
// the runbook on each: "Start on the right disk, and wait for OK". Each right disk has all the mail, but counts as old beside its salvaged peer,
// and is emptied. So all that came since the copies were made is destroyed on both disks, and no loss is known.

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugO9RightDisksThatFollowOlderCopiesKeepTheirMail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for name, sides := range map[string][]int{"control: on one side": {b}, "on both sides": {a, b}} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				older := [2]*vfs.MemFS{r.image(a, 100), r.image(b, 100)}
				r.must(r.send(a, "u0", "on both right disks", 1000))
				r.settle()
				r.stop(a)
				r.stop(b)
				right := [2]*vfs.MemFS{r.image(a, 100), r.image(b, 100)}

				for _, side := range sides {
					r.restore(side, older[side])
				}
				r.restart(a, r.sides[a].disk)
				r.restart(b, r.sides[b].disk)
				r.settle()

				for _, side := range sides {
					r.restore(side, right[side])
					r.start(side)
					r.awaitLink()
					r.settle()
				}
				time.Sleep(time.Minute)
				r.converge()
			})
		})
	}
}
