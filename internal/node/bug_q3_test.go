package node_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// The end that gives a snapshot away must outlast any number of later starts.
func TestBugQ3TwoSnapshotsAndManyStartsCoverNoRightDisk(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		const starts = 300
		r.pair()
		saveDraft(r, "early")
		ofA, ofB := r.image(a, 100), r.image(b, 100)
		saveDraft(r, "late")
		r.stop(a)
		r.stop(b)
		right := r.image(a, 100)
		for range starts {
			r.restart(b, ofB)
		}
		r.restart(a, ofA)
		r.settle()
		saveDraft(r, "meanwhile")
		putBack(r, b, vfs.NewCrashableMem())
		putBack(r, a, right)
		expectDrafts(r, "in the end", "early", "late", "meanwhile")
	})
}
