package node_test

import (
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/storage/body"
)

// failReads fails the reads of a side's bodies while when says so.
func (r *rig) failReads(failing int, kind errorfs.OpKind, when func() bool) {
	r.inject(func(side int, op errorfs.Op) error {
		if side == failing && op.Kind == kind && strings.HasSuffix(op.Path, bodies) && when() {
			return syscall.EIO
		}
		return nil
	})
}

// A large body is read back from the disk that it has come to, and compared with its id.
func TestBugG3ADiskThatCannotReadBackDoesNotBlameThePeer(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.part()
		r.must(r.send(a, "u0", "large", body.Small+1))
		r.must(r.read(a, "u0"))
		r.failReads(b, errorfs.OpFileReadAt, func() bool { return true })
		r.rejoin()
		time.Sleep(time.Second)

		if v, err := r.list(a, "u0"); err != nil || len(v.messages) != 1 {
			t.Errorf("the side with a sound copy shows %d messages, with error %v", len(v.messages), err)
		}
		if n := r.sides[a].Status().Backlog.Messages; n != 1 {
			t.Errorf("it counts %d messages on one disk", n)
		}
		if deleted, _ := r.sides[b].Acknowledge(r.t.Context(), "", false); deleted.Count > 0 {
			t.Error("it was deleted as lost")
		}
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}
