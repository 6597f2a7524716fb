package node_test

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// It has no dirty account of its own, but reads as much for the peer's.
func TestASideThatWasDownReadsItsMetadataInARowForABacklog(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		var warmed atomic.Bool
		r.inject(func(side int, op errorfs.Op) error {
			const endOfPiece = 1<<20 - 1 // which Pebble doesn't read in a smaller file
			if side == b && strings.HasSuffix(op.Path, ".sst") && op.Offset == endOfPiece {
				warmed.Store(true)
			}
			return nil
		})
		for _, backlog := range []bool{false, true} {
			r.stop(b)
			if backlog {
				r.must(r.send(a, accountAt(a), "late", 10))
			}
			r.restart(b, r.sides[b].disk)
			if r.settle(); warmed.Load() != backlog {
				t.Errorf("with a backlog: %v, but warmed: %v", backlog, warmed.Load())
			}
		}
	})
}
