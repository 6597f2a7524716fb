package node_test

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/server/node"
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

// stall makes each sync of some parts of b's disk take a while, until the disk is cured.
func (r *rig) stall(while time.Duration, parts ...string) (cure func()) {
	cured := make(chan struct{})
	r.inject(func(side int, op errorfs.Op) error {
		for _, part := range parts {
			if side == b && syncs(op, part) {
				select {
				case <-cured:
				case <-time.After(while):
				}
			}
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.t.Cleanup(cure)
	return cure
}

func TestABadDiskHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	for _, parts := range [][]string{{metadata}, {bodies}, {metadata, bodies}} {
		for _, while := range []time.Duration{1100 * time.Millisecond, 2200 * time.Millisecond, time.Hour} {
			t.Run(fmt.Sprint(parts, while), func(t *testing.T) {
				t.Parallel()
				story(t, func(r *rig) {
					stock(r)
					for spell := range 2 {
						cure := r.stall(while, parts...)
						together(func(account string) {
							for i := range 4 {
								name := fmt.Sprint("new ", spell, i)
								r.promptly("a delivery", func() error { return r.send(a, account, name, 100) })
								r.promptly("a read", func() error { return r.read(a, account) })
								r.promptly("a change", func() error {
									h := r.sides[a].Open(account)
									defer h.Close()
									return h.Create(r.t.Context(), name, "")
								})
								time.Sleep(time.Second)
							}
						})
						cure()
						r.converge()
					}
				})
			})
		}
	}
}

// Pushes pile up at a slow disk. If they passed for a backlog, clients would be refused and not served alone.
func TestLiveMailIsNoExcuseForASlowPeer(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{700 * time.Millisecond, 1100 * time.Millisecond} {
		t.Run(fmt.Sprint(delay), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				cure := r.stall(delay, metadata, bodies)
				time.AfterFunc(3*time.Second, func() {
					r.wire.cut()
					r.wire.repair()
				})
				stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account := fmt.Sprint("m", i)
						r.must(r.send(a, account, "live", 32<<10))
						r.promptly("a read", func() error { return r.status(a, account) })
					})
				})
				time.Sleep(15 * time.Second)
				stop()
				cure()
				r.converge()
			})
		})
	}
}

// The backlog is enough to put b ahead, but is not a large one.
func TestBeingAheadIsNoExcuseForASlowPeer(t *testing.T) {
	t.Parallel()
	atEachHome(t, "STATUS", func(r *rig, account string) {
		r.wire.cut()
		time.Sleep(bound)
		r.must(r.send(b, account, "backlog", 384<<10))
		cure := r.stall(time.Second, metadata)
		r.wire.repair()
		stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, account, fmt.Sprint(i), 32<<10)) })
			clients.Go(func() { r.promptly("a read", func() error { return r.status(a, account) }) })
		})
		time.Sleep(10 * time.Second)
		stop()
		cure()
		r.converge()
	})
}

// status is one call, where read is several, each with a patience of its own.
func (r *rig) status(side int, account string) error {
	h := r.sides[side].Open(account)
	defer h.Close()
	_, err := h.Status(r.t.Context(), mailbox.Inbox)
	return err
}

// Many changes make a round a large one, which the peer gets longer for.
func TestHungBodiesUnderABusyAccount(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		cure := r.stall(time.Hour, bodies)
		var senders sync.WaitGroup
		for i := range 300 {
			senders.Go(func() { r.promptly("a delivery", func() error { return r.send(a, "u0", fmt.Sprint(i), 10) }) })
		}
		time.Sleep(time.Millisecond)
		r.promptly("a read", func() error { return r.read(a, "u0") })
		senders.Wait()
		cure()
		r.converge()
	})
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
				r.converge()
				r.must(r.send(b, "u0", "there is room again", 1000))
				if n := r.renumberings(); n > 1 {
					t.Errorf("a message was renumbered %d times", n)
				}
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

// An IMAP command is several calls, so they can't each wait for a link of their own to fail.
func TestAPeerThatCannotWriteStaysAway(t *testing.T) {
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
		r.converge()
	})
}

// Here a small backlog is awaited all the while, as it trickles off the slow disk.
func TestLiveMailBesideASlowDisksBacklogIsNoExcuse(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		r.wire.cut()
		const accounts = 12
		for i := range accounts {
			r.must(r.send(b, fmt.Sprint("m", i), "backlog", 8<<10))
		}
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && isSync(op) {
				time.Sleep(400 * time.Millisecond)
			} else if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, bodies) {
				time.Sleep(6 * time.Second) // behind all those syncs
			}
			return nil
		})
		r.wire.repair()
		stop := r.every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, fmt.Sprint("live", i), "live", 32<<10)) })
			clients.Go(func() {
				h := r.sides[a].Open(fmt.Sprint("m", i%accounts))
				defer h.Close()
				r.promptly("a read", func() error {
					_, err := h.Status(r.t.Context(), mailbox.Inbox)
					return err
				})
			})
		})
		time.Sleep(10 * time.Second)
		stop()
		r.inject(func(int, errorfs.Op) error { return nil })
		r.converge()
	})
}
