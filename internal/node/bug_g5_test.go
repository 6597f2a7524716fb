package node_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// a's disk fails for a moment, just as b asks for a body. a has found its copy sound again by the time it hears that b calls it lost.
func TestBugG5MailThatOnlyAReplacedDiskCalledLostComesBack(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.setRoundTrip(400 * time.Millisecond)
		var passed atomic.Bool
		r.failReads(a, errorfs.OpFileReadAt, func() bool { return !passed.Load() })
		r.must(r.send(a, "u0", "the only copy", body.Small+1))
		r.await("the failure", func() bool { return r.sides[a].Status().Losses.Damaged > 0 })
		passed.Store(true)
		r.wire.holdUpAllButSignals(b, 1500*time.Millisecond)
		r.must(r.sides[a].Reread([]mailbox.ContentID{bodytest.ID([]byte(r.fates[subject{"u0", "the only copy"}].text))}))
		r.awaitLosses(b, 0, 1, "u0")
		time.Sleep(bound)

		r.restore(b, vfs.NewCrashableMem())
		r.start(b)
		r.settle()
		time.Sleep(bound)
		r.converge()
		r.convergeApart()
	})
}

// The copy passes its test, and then can't be read as it is sent.
func TestBugG5ASideKnowsOfABodyThatItCouldNotSend(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		var opens atomic.Int64
		r.inject(func(side int, op errorfs.Op) error {
			if side != a || !strings.HasSuffix(op.Path, bodies) {
				return nil
			} else if op.Kind == errorfs.OpOpen {
				opens.Add(1)
			} else if op.Kind == errorfs.OpFileReadAt && opens.Load() > 2 { // the first is to learn its length, and the second to test it
				return syscall.EIO
			}
			return nil
		})
		if r.send(a, "u0", "large", body.Small+1) == nil && r.sides[b].Status().Losses.Lost > 0 {
			t.Error("a delivery that neither disk can read was acknowledged")
		}
		r.awaitLosses(a, 0, 1, "u0")
		r.fault.Store(nil)
		r.must(r.send(a, "u0", "large", 0))
		r.awaitLosses(b, 0, 0)
		r.converge()
		r.convergeApart()
	})
}

// A crash may come between a fact and the look at its body, and earlier builds never looked.
func TestBugG5TheScrubBringsBackMailThatNoSideLists(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.part()
		r.must(r.send(a, "u0", "the only copy", 1000))
		r.failReads(a, errorfs.OpFileReadAt, func() bool { return true })
		r.rejoin()
		r.awaitLosses(a, 0, 1, "u0")
		r.awaitLosses(b, 0, 1, "u0")
		r.settle()
		for side, s := range r.sides {
			r.stop(side)
			db, err := pebble.Open("/data/meta", &pebble.Options{FS: s.disk})
			r.must(err)
			r.must(errors.Join(db.DeleteRange([]byte("l"), []byte("m"), pebble.Sync), db.Close()))
		}
		r.fault.Store(nil)
		r.restart(a, r.sides[a].disk)
		r.restart(b, r.sides[b].disk)
		r.settle()
		_, err := r.sides[a].Verify(r.t.Context())
		r.must(err)
		r.converge()
		r.convergeApart()
	})
}

// A rebuild brings the fact that a message is lost, and the peer is gone before it has answered for the body.
func TestBugG5ASideThatHidesLostMailNamesIt(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.must(r.send(a, "u0", "unlucky", 1000))
		r.settle()
		r.part()
		r.damageBody(a, "u0", "unlucky")
		r.damageBody(b, "u0", "unlucky")
		r.rejoin()
		_, err := r.sides[a].Verify(r.t.Context())
		r.must(err)
		r.awaitLosses(b, 0, 1, "u0")
		r.settle()

		r.restore(b, vfs.NewCrashableMem())
		r.inject(func(side int, op errorfs.Op) error {
			if side == a && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, bodies) {
				return syscall.EMFILE // so it gives no answer about the body
			}
			return nil
		})
		r.start(b)
		time.Sleep(bound)
		r.part()
		if v, err := r.list(b, "u0"); err != nil || len(v.messages) > 0 {
			t.Fatalf("it shows %d messages, with error %v", len(v.messages), err)
		}
		if lost, err := r.sides[b].LostMail(r.t.Context(), ""); err != nil || lost.Count != 1 {
			t.Errorf("it names %d messages, with error %v", lost.Count, err)
		}
	})
}
