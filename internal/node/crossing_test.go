package node_test

// A disk that turns up after a gap should delete again what an older copy has brought back. It must take nothing else: see absence_test.go too.

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// One slip: a side is restored while its peer runs on an empty folder that its witness can't tell from a new disk. See unmounted_test.go for one that it can.
// What is left of bug O9 is a limit.
func TestDeletedMailThatABackupBroughtBackOutlastsTheDiskThatWasNotMounted(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for restored := range 2 {
		t.Run(fmt.Sprint("side ", restored, " is restored"), func(t *testing.T) {
			story(t, func(r *rig) {
				other := 1 - restored
				r.pair()
				for _, name := range []string{"kept", "deleted", "deleted, and moved since"} {
					saveDraft(r, name)
				}
				backup := r.image(restored, 100)
				deleteDraft(r, "deleted")
				deleteDraft(r, "deleted, and moved since")
				saveDraft(r, "late")
				r.stop(other)
				right := r.image(other, 100)
				r.restore(restored, backup)
				r.start(restored)
				r.must(r.send(restored, "u0", "meanwhile", 100))
				putBack(r, other, vfs.NewCrashableMem())
				moveOrDelete(r, a, mailbox.Inbox, "Sent", "deleted, and moved since")
				moveOrDelete(r, b, "Sent", mailbox.Inbox, "deleted, and moved since")
				saveDraft(r, "new")
				putBack(r, restored, vfs.NewCrashableMem()) // so that only what has been passed on is left
				putBack(r, other, right)
				expectDrafts(r, "with the right disk", "deleted", "deleted, and moved since", "kept", "late", "meanwhile", "new")
			})
		})
	}
}

// Each of the two disks has mail that the other never had, so neither can speak of what it lacks.
func TestBugO9ALateDiskDeletesNothingThatItNeverHad(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for _, how := range []string{"a backup", "recovered", "resumed"} {
		t.Run(how, func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				saveDraft(r, "on both")
				r.stop(b)
				lateDisk := r.image(b, 100)
				r.restart(b, r.sides[b].disk)
				r.settle()
				r.must(r.send(a, "u0", "in the backup", 100))
				r.settle()
				backup := r.image(a, 100)
				saveDraft(r, "lost")
				r.stop(a)
				r.stop(b)
				r.restart(b, lateDisk)
				r.must(r.send(b, "u0", "on the late disk", 100))
				r.stop(b)
				lateDisk = r.image(b, 100)

				r.restore(a, backup)
				r.start(a)
				switch how {
				case "recovered":
					recoverSide(r, a)
				case "resumed":
					r.must(r.sides[a].Resume())
				}
				putBack(r, b, vfs.NewCrashableMem())
				r.restart(b, r.sides[b].disk)
				putBack(r, b, lateDisk)
				expectDrafts(r, "in the end", "in the backup", "on both", "on the late disk")
			})
		})
	}
}

// A replaced machine is never resupplied, so it doesn't learn what the pair has.
func TestDeletedMailThatABackupBroughtBackOutlastsAReplacedMachinesVisit(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		saveDraft(r, "deleted")
		backup := r.image(a, 100)
		deleteDraft(r, "deleted")
		r.stop(b)
		machine := r.sides[b].disk
		r.restore(a, backup)
		r.start(a)
		r.restart(b, vfs.NewCrashableMem())
		r.settle()
		successor := r.sides[b].disk
		r.restart(b, machine)
		time.Sleep(time.Minute)
		r.restart(b, successor)
		r.settle()
		expectDrafts(r, "after the hand-over", "deleted")
		expectGaps(r, "after the hand-over", 1)
	})
}
