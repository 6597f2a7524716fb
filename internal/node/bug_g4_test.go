package node_test

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/storage/body"
)

func TestBugG4AReadThatFailsForAMomentCostsNoUID(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		kind errorfs.OpKind
		size int
	}{"open": {errorfs.OpOpen, 1000}, "read": {errorfs.OpFileReadAt, 1000}, "large": {errorfs.OpFileReadAt, body.Small + 1}} {
		for _, reader := range []string{"a client", "the peer"} {
			t.Run(name+", "+reader, func(t *testing.T) {
				if c.size > body.Small {
					skipIfRacing(t)
				}
				story(t, func(r *rig) {
					r.pair()
					r.part()
					r.must(r.send(a, "u0", "the only copy", c.size))
					r.must(r.read(a, "u0"))
					var tries atomic.Int64
					r.failReads(a, c.kind, func() bool { return tries.Add(1) <= 3 })
					if reader == "a client" {
						r.must(r.read(a, "u0"))
					}
					r.rejoin()
					r.settle()
					r.awaitLosses(b, 0, 0)
					r.convergeWithin(0)
				})
			})
		}
	}
}
