package node_test

// A late disk's move rescues only if that disk had seen the pair's last rebuild. A recovery forgot which that was. So on
// a pair that had ever been rebuilt, damage to one file destroyed mail that had been moved away from a deletion.

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestBugQ1AMoveRescuesAfterDamageOnAPairThatHasBeenRebuiltBefore(t *testing.T) {
	t.Parallel()
	for name, harm := range map[string]func(*rig, *vfs.MemFS){
		"one bit of a table": func(r *rig, disk *vfs.MemFS) { r.spoil(disk, r.files(disk, "/data/meta/*.sst")[0], flipAt(10)) },
		"no tables": func(r *rig, disk *vfs.MemFS) {
			for _, table := range r.files(disk, "/data/meta/*.sst") {
				r.must(disk.Remove(table))
			}
		},
	} {
		for rebuilt := range 2 {
			t.Run(fmt.Sprint(name, ", after a rebuild of side ", rebuilt), func(t *testing.T) {
				story(t, func(r *rig) {
					stock(r)
					r.restart(rebuilt, vfs.NewCrashableMem())
					r.settle()
					r.must(r.send(a, "u0", "no spam", 1000))
					moveNamed(r, a, mailbox.Inbox, "Junk", "no spam")
					r.settle()
					r.part()
					moveNamed(r, b, "Junk", mailbox.Inbox, "no spam")
					moveNamed(r, a, "Junk", "", "no spam")
					r.restart(b, r.sides[b].disk)
					r.stop(b)
					disk := r.sides[b].disk
					harm(r, disk)
					r.restart(b, disk)
					r.findDamage()
					r.wire.repair()
					r.converge()
				})
			})
		}
	}
}
