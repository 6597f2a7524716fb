package node_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// Each repair goes to the end of the file that the scrub is in.
func TestBugG9AScrubDoesNotChaseItsOwnRepairs(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		const messages = 5
		r.pair()
		r.part()
		for i := range messages {
			r.must(r.send(a, "u0", fmt.Sprint("m", i), 100))
		}
		r.rejoin()
		r.settle()
		r.failReads(b, errorfs.OpFileReadAt, func() bool { return true })
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		if found, err := r.sides[b].Verify(ctx); err != nil || found.RepairedBodies > 0 || found.AwaitedBodies == 0 {
			r.t.Errorf("it found %+v, with error %v", found, err)
		}
		r.fault.Store(nil)
		time.Sleep(bound) // for the repair of the last that it has tested
		r.convergeWithin(0)
	})
}
