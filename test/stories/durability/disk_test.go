package durability_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/storage/body"
)

// This runs on the real clock, as Pebble never comes back from a failed sync.
func TestAFailedSyncStopsTheServer(t *testing.T) {
	t.Parallel()
	// After a sync that has found the disk full, the kernel may have dropped the data too.
	for _, c := range []struct {
		part string
		err  syscall.Errno
	}{{rig.Metadata, syscall.EIO}, {rig.Bodies, syscall.EIO}, {rig.Metadata, syscall.ENOSPC}, {rig.Bodies, syscall.ENOSPC}} {
		t.Run(fmt.Sprint(c.part, " ", c.err), func(t *testing.T) {
			t.Parallel()
			r := rig.NewRig(t)
			r.Tweak = func(o *node.Options) { o.Lease = time.Second / 2 }
			r.Pair()
			r.Must(r.Send(b, "u0", "before", 100))
			var failed atomic.Bool // only once: the next sync would say that all is well
			r.Inject(func(side int, op errorfs.Op) error {
				if side == b && rig.Syncs(op, c.part) && !failed.Swap(true) {
					return c.err
				}
				return nil
			})
			if c.part == rig.Bodies { // that sync is behind the ring, and so after the answer
				_ = r.Send(b, "u0", "in the ring", 100)
				must.Await(t, "the server to stop", func() bool { return len(r.Sides[b].Failed()) > 0 })
			}
			for i := range 3 {
				if r.Send(b, "u0", fmt.Sprint("after ", i), 100) == nil {
					t.Error("a delivery was acknowledged")
				}
			}
			must.Await(t, "the server to stop", func() bool { return len(r.Sides[b].Failed()) > 0 })
			if r.Read(b, "u0") == nil {
				t.Error("it still shows mail")
			}
			r.Must(r.Send(a, "u0", "meanwhile", 100))
			r.Must(r.Read(a, "u0"))
			r.Sides[b].Dead.Store(true)
			r.Restart(b, r.Image(b, 0))
			r.Converge()
		})
	}
}

func TestAFullDiskRecoversByItself(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"deleting on the peer", "deleting there"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Fill(r)
				rig.Together(func(account string) {
					for i := range 5 {
						r.Promptly("a delivery to the peer", func() error { return r.Send(a, account, fmt.Sprint("diverted ", i), 1000) })
						r.Promptly("a read on the peer", func() error { return r.Read(a, account) })
						r.Promptly("a read", func() error { return r.Read(b, account) })
						time.Sleep(3 * time.Second)
					}
					r.Must(r.Mark(side, account, "filling", mailbox.Deleted))
				})
				r.ConvergeWithin(0)
				r.Must(r.Send(b, "u0", "there is room again", 1000))
			})
		})
	}
}

func TestDeletedMailLeavesNothing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.KeepDeleted = 0
		const window = 20 * time.Second
		r.Tweak = func(o *node.Options) { o.RetryWindow = window }
		rig.Stock(r)
		r.Must(r.Send(a, "u0", "large", 100<<10))
		r.Must(r.Mark(b, "u0", "large", mailbox.Deleted))
		r.AwaitSpace(a)
		r.AwaitSpace(b)
		r.Must(r.Send(b, "u0", "large", 0))
		r.Converge() // that was a retry

		// With the tombstones gone, either side takes the same bytes as new mail.
		time.Sleep(2 * window)
		r.Note("u0", "large", func(f *rig.Fate) { *f = rig.Fate{Text: f.Text} })
		r.Must(r.Send(a, "u0", "large", 0))
		r.Converge()
	})
}

// A body that the peer can't read for a while must not stay on one disk until the next scrub.
func TestABodyThatCouldNotBeSentFollows(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Wire.Cut()
		r.Must(r.Send(a, "u0", "precious", 1000))
		r.Inject(func(side int, op errorfs.Op) error {
			if side == a && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, rig.Bodies) {
				return syscall.EMFILE
			}
			return nil
		})
		r.Wire.Repair()
		time.Sleep(5 * time.Second)
		r.Fault.Store(nil)
		r.Await("the body to cross", func() bool { return r.Sides[b].Status().Bodies.Bytes > 1000 })
		r.Converge()
	})
}

func TestAPeerThatCannotWriteDelaysNoClient(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.Limit(1 << 20)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !rig.IsSync(op) && strings.HasSuffix(op.Path, rig.Bodies) {
				return syscall.EIO
			}
			return nil
		})
		r.Promptly("a delivery", func() error { return r.Send(a, "u0", "new", 100) })
		for range 5 {
			r.Promptly("a command", func() error { return r.Mark(a, "u0", "new", mailbox.Flagged) })
			time.Sleep(time.Second)
		}
		if n := r.Sides[a].Status().Links; n > 10 {
			t.Errorf("there were %d links", n)
		}
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug G3. A large body is read back from the disk that it has come to, and compared with its id.
func TestADiskThatCannotReadBackDoesNotBlameThePeer(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.Must(r.Send(a, "u0", "large", body.Small+1))
		r.Must(r.Read(a, "u0"))
		r.FailReads(b, errorfs.OpFileReadAt, func() bool { return true })
		r.Rejoin()
		time.Sleep(time.Second)

		if v, err := r.List(a, "u0"); err != nil || len(v.Listed) != 1 {
			t.Errorf("the side with a sound copy shows %d messages, with error %v", len(v.Listed), err)
		}
		if n := r.Sides[a].Status().Backlog.Messages; n != 1 {
			t.Errorf("it counts %d messages on one disk", n)
		}
		if deleted, _ := r.Sides[b].Acknowledge(r.T.Context(), "", false); deleted.Count > 0 {
			t.Error("it was deleted as lost")
		}
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}
