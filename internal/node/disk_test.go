package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/node"
)

// This runs on the real clock, as Pebble never comes back from a failed sync.
func TestAFailedSyncStopsTheServer(t *testing.T) {
	t.Parallel()
	// After a sync that has found the disk full, the kernel may have dropped the data too.
	for _, c := range []struct {
		part string
		err  syscall.Errno
	}{{metadata, syscall.EIO}, {bodies, syscall.EIO}, {metadata, syscall.ENOSPC}, {bodies, syscall.ENOSPC}} {
		t.Run(fmt.Sprint(c.part, " ", c.err), func(t *testing.T) {
			t.Parallel()
			r := newRig(t)
			r.tweak = func(o *node.Options) { o.Lease = time.Second / 2 }
			r.pair()
			r.must(r.send(b, "u0", "before", 100))
			var failed atomic.Bool // only once: the next sync would say that all is well
			r.inject(func(side int, op errorfs.Op) error {
				if side == b && syncs(op, c.part) && !failed.Swap(true) {
					return c.err
				}
				return nil
			})
			for i := range 3 {
				if r.send(b, "u0", fmt.Sprint("after ", i), 100) == nil {
					t.Error("a delivery was acknowledged")
				}
			}
			must.Await(t, "the server to stop", func() bool { return len(r.sides[b].Failed()) > 0 })
			if r.read(b, "u0") == nil {
				t.Error("it still shows mail")
			}
			r.must(r.send(a, "u0", "meanwhile", 100))
			r.must(r.read(a, "u0"))
			r.sides[b].dead.Store(true)
			r.restart(b, r.image(b, 0))
			r.converge()
		})
	}
}

// fill gives b a small disk, and delivers to it until it is full.
func fill(r *rig) {
	r.tweak = func(o *node.Options) {
		if o.Side == mailbox.B {
			o.DiskBudget = 200 << 10
		}
	}
	stock(r)
	for i := 0; ; i++ {
		if err := r.send(b, accountAt(i%2), fmt.Sprint("filling ", i), 40<<10); errors.Is(err, backend.ErrDiskFull) {
			return
		} else {
			r.must(err)
		}
	}
}

func TestAFullDiskRecoversByItself(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"deleting on the peer", "deleting there"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				fill(r)
				together(func(account string) {
					for i := range 5 {
						r.promptly("a delivery to the peer", func() error { return r.send(a, account, fmt.Sprint("diverted ", i), 1000) })
						r.promptly("a read on the peer", func() error { return r.read(a, account) })
						r.promptly("a read", func() error { return r.read(b, account) })
						time.Sleep(3 * time.Second)
					}
					r.must(r.mark(side, account, "filling", mailbox.Deleted))
				})
				r.convergeWithin(0)
				r.must(r.send(b, "u0", "there is room again", 1000))
			})
		})
	}
}

func (r *rig) awaitSpace(side int) {
	r.t.Helper()
	r.await("the space to come back", func() bool { return r.sides[side].Status().Bodies.Bytes < 20<<10 })
}

func TestDeletedMailLeavesNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.keepDeleted = 0
		const window = 20 * time.Second
		r.tweak = func(o *node.Options) { o.RetryWindow = window }
		stock(r)
		r.must(r.send(a, "u0", "large", 100<<10))
		r.must(r.mark(b, "u0", "large", mailbox.Deleted))
		r.awaitSpace(a)
		r.awaitSpace(b)
		r.must(r.send(b, "u0", "large", 0))
		r.converge() // that was a retry

		// With the tombstones gone, either side takes the same bytes as new mail.
		time.Sleep(2 * window)
		r.note("u0", "large", func(f *fate) { *f = fate{text: f.text} })
		r.must(r.send(a, "u0", "large", 0))
		r.converge()
	})
}

// A body that the peer can't read for a while must not stay on one disk until the next scrub.
func TestABodyThatCouldNotBeSentFollows(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.cut()
		r.must(r.send(a, "u0", "precious", 1000))
		r.inject(func(side int, op errorfs.Op) error {
			if side == a && op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, bodies) {
				return syscall.EMFILE
			}
			return nil
		})
		r.wire.repair()
		time.Sleep(5 * time.Second)
		r.fault.Store(nil)
		r.await("the body to cross", func() bool { return r.sides[b].Status().Bodies.Bytes > 1000 })
		r.converge()
	})
}

func TestAPeerThatCannotWriteDelaysNoClient(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.limit(1 << 20)
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !isSync(op) && strings.HasSuffix(op.Path, bodies) {
				return syscall.EIO
			}
			return nil
		})
		r.promptly("a delivery", func() error { return r.send(a, "u0", "new", 100) })
		for range 5 {
			r.promptly("a command", func() error { return r.mark(a, "u0", "new", mailbox.Flagged) })
			time.Sleep(time.Second)
		}
		if n := r.sides[a].Status().Links; n > 10 {
			t.Errorf("there were %d links", n)
		}
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}
