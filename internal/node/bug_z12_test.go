package node_test

// A side can't open an account until the peer has bid, and nothing limits that wait. So a peer whose reads hang
// must say goodbye, or the healthy side's clients would wait for as long as that lasts.

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugZ12APeerWhoseReadsHangDelaysNoClientForLong(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]time.Duration{"control: slow reads": 10 * time.Millisecond, "reads that hang": time.Hour} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				stock(r)
				for range 2 { // the second start has none of the account in memory
					r.restart(b, r.sides[b].disk)
					r.settle()
				}
				time.Sleep(10 * time.Second)
				cured := make(chan struct{})
				defer close(cured)
				r.inject(func(side int, op errorfs.Op) error {
					if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
						select {
						case <-cured:
						case <-time.After(hang):
						}
					}
					return nil
				})
				r.must(r.send(a, "u0", "new", 100))
				r.promptly("a listing on a", func() error {
					ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
					defer cancel()
					h := r.sides[a].Open("u0")
					defer h.Close()
					_, err := h.Status(ctx, mailbox.Inbox)
					return err
				})
			})
		})
	}
}

// coldAccounts gives mail to accounts c0, c1 and so on, and restarts both sides until neither has any of them in memory.
func (r *rig) coldAccounts(accounts int) {
	r.pair()
	for i := range 3 * accounts {
		r.must(r.send(a, fmt.Sprint("c", i%accounts), fmt.Sprint("old ", i), 100))
	}
	r.settle()
	for _, side := range []int{a, b, a, b} {
		r.restart(side, r.sides[side].disk)
		r.settle()
	}
	time.Sleep(10 * time.Second)
}

// queueReads has a side's disk serve one read at a time.
func (r *rig) queueReads(slow int, each time.Duration) {
	head := make(chan struct{}, 1)
	r.inject(func(side int, op errorfs.Op) error {
		if side == slow && op.Kind == errorfs.OpFileReadAt {
			head <- struct{}{}
			time.Sleep(each)
			<-head
		}
		return nil
	})
}

// Reads that wait a lease in a long queue must cost nobody a UID, and the healthy side's clients no long wait.
func TestBugZ12APeerThatIsSaturatedWithReadsDelaysNoClientForLong(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const accounts = 100
	story(t, func(r *rig) {
		r.coldAccounts(accounts)
		r.queueReads(b, 100*time.Millisecond)
		var clients sync.WaitGroup
		for i := range 2 * accounts {
			side, account := i%2, fmt.Sprint("c", i/2)
			clients.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Millisecond)
				r.must(r.send(side, account, fmt.Sprint("new ", side), 100))
				if side == a {
					r.promptly("a read on a", func() error { return r.read(a, account) })
				} else {
					_ = r.read(b, account) // it may be refused
				}
			})
		}
		clients.Wait()
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}

// A queue that moves is no hang. A side that took it for one left the link and served no IMAP, and so could both at once.
func TestBugZ12DisksThatAreSaturatedEndNoLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const accounts = 100
	for name, slow := range map[string][2]bool{"one side": {b: true}, "both sides": {true, true}} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				r.coldAccounts(accounts)
				heads := [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
				r.inject(func(side int, op errorfs.Op) error {
					if slow[side] && (op.Kind == errorfs.OpFileReadAt || syncs(op, bodies)) {
						heads[side] <- struct{}{}
						time.Sleep(100 * time.Millisecond)
						<-heads[side]
					}
					return nil
				})
				r.keepsTheLink(func() {
					var clients sync.WaitGroup
					for i := range 2 * accounts {
						side, account := i%2, fmt.Sprint("c", i/2)
						clients.Go(func() {
							time.Sleep(time.Duration(i) * 5 * time.Millisecond)
							r.must(r.send(side, account, fmt.Sprint("new ", side), 100))
							if err := errors.Join(r.read(side, account), r.current(side, account)); err != nil {
								t.Error(err)
							}
						})
					}
					clients.Wait()
				})
				r.fault.Store(nil)
				r.convergeWithin(0)
			})
		})
	}
}

// Each read takes over a lease, but the syncs that it queues with keep ending.
func TestBugZ12AReadBehindAQueueOfWritesEndsNoLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.coldAccounts(10)
		r.must(r.send(a, "u0", "warm", 100))
		r.settle()
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && syncs(op, bodies) {
				time.Sleep(600 * time.Millisecond)
			} else if side == b && reads(bodies)(op) {
				time.Sleep(9 * time.Second)
			}
			return nil
		})
		stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(a, "u0", fmt.Sprint("new ", i), 100)) })
		})
		r.keepsTheLink(func() { r.must(r.read(b, "c5")) })
		stop()
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}

// A side that serves for two is the one whose reads queue. It took that for a hang, and said goodbye to
// the peer that came back. The peer then served alone: stale folders and new UIDs, for a plain restart.
func TestBugZ12ASideThatIsAloneAndSaturatedWithReadsTakesItsPeerBack(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const accounts = 100
	story(t, func(r *rig) {
		r.coldAccounts(accounts)
		r.stop(b)
		r.must(r.send(a, "u0", "while b was down", 100))
		r.must(r.read(a, "u0"))

		r.queueReads(a, 100*time.Millisecond)
		var clients sync.WaitGroup
		for i := range accounts {
			clients.Go(func() { _ = r.read(a, fmt.Sprint("c", i)) }) // it may be refused
		}
		r.await("a long queue", func() bool { return r.sides[a].Stalled() > 9*time.Second })
		r.restart(b, r.sides[b].disk)
		r.must(r.send(b, "u0", "since", 100))
		for range 10 { // the records cross before the bodies
			if err := r.current(b, "u0"); err != nil {
				r.t.Error(err)
			}
			time.Sleep(time.Second)
		}
		clients.Wait()
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}

// No read takes a lease, so the peer stays. To leave would end a link for a disk that is only slow.
func TestBugZ12APeerWhoseReadsAreOnlySlowDelaysNoClientForLong(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	story(t, func(r *rig) {
		r.coldAccounts(100)
		r.queueReads(b, 1800*time.Millisecond)
		r.must(r.send(a, "c50", "new", 100))
		r.promptly("a listing on a", func() error { return r.current(a, "c50") })
	})
}

// The syncs took long enough to pass for a queue that moves, so the healthy side's clients waited half a minute.
func TestBugZ12APeerWhoseReadsHangLeavesThoughItsSyncsAreSlow(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.coldAccounts(100)
		r.must(r.send(a, "warm", "first", 100))
		r.settle()
		cured := make(chan struct{})
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && syncs(op, bodies) {
				time.Sleep(600 * time.Millisecond)
			} else if side == b && reads(".sst")(op) {
				<-cured
			}
			return nil
		})
		stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(a, "warm", fmt.Sprint(i), 100)) })
		})
		r.must(r.send(a, "c50", "new", 100))
		r.promptly("a listing on a", func() error { return r.current(a, "c50") })
		if time.Sleep(bound); r.sides[a].Status().Linked {
			r.t.Error("b is still on the link")
		}
		r.fault.Store(nil)
		close(cured)
		stop()
		r.convergeWithin(0)
	})
}

// The disk serves its calls in turn, and a read of metadata waits over a lease behind a queue of writes.
func TestBugZ12AReadOfMetadataBehindASyncEndsNoLink(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	story(t, func(r *rig) {
		r.coldAccounts(100)
		r.must(r.send(a, "warm", "first", 100))
		r.settle()
		began := time.Now()
		var queued atomic.Bool // the delivery may read before it syncs
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && syncs(op, bodies) {
				queued.Store(true)
				time.Sleep(time.Until(began.Add(1500 * time.Millisecond)))
			} else if side == b && reads(".sst")(op) && queued.Load() {
				time.Sleep(time.Until(began.Add(3200 * time.Millisecond)))
			}
			return nil
		})
		r.keepsTheLink(func() {
			r.must(r.send(a, "warm", "second", 100))
			r.must(r.read(b, "c50"))
		})
		r.fault.Store(nil)
		r.convergeWithin(0)
	})
}
