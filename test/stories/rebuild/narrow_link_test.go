package rebuild_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug S57.
func TestARebuildOnAVeryNarrowLinkLetsTheHeartbeatsPass(t *testing.T) {
	for name, oneQueue := range map[string]bool{"one queue": true, "by turns": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				r.Pair()
				for i := range 300 {
					r.Must(r.Send(b, fmt.Sprint("m", i), fmt.Sprint(i), 10))
				}
				rig.SaveDraft(r, "draft")
				r.Wire.OneQueue.Store(oneQueue)
				r.Wire.Limit(16 << 10)
				r.Restore(a, vfs.NewCrashableMem())
				r.Start(a)
				r.AwaitLink()
				var longest time.Duration
				for r.Sides[a].Status().Rebuilding {
					began := time.Now()
					rig.ExpectDrafts(r, "in the rebuild", "draft")
					longest = max(longest, time.Since(began))
					time.Sleep(300 * time.Millisecond)
				}
				if longest > rig.Bound {
					r.T.Errorf("a read took %v", longest)
				}
			})
		})
	}
}
