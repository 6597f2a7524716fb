package slowdisk_test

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
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// No mail arrives, so nothing asks b's disk to sync.
func TestADiskThatHangsWhileItIsOnlyReadHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "a body that only it has", func(r *rig.Rig, account string) {
		time.Sleep(time.Minute)
		r.DamageBody(a, account, "old 0")
		cured := make(chan struct{})
		cure := sync.OnceFunc(func() { close(cured) })
		defer cure()
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && (rig.Syncs(op, rig.Metadata) || rig.Syncs(op, rig.Bodies) || op.Kind == errorfs.OpFileReadAt) {
				<-cured
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
		defer cancel()
		r.Promptly("a read", func() error {
			if _, _, err := rig.Inbox(ctx, r.Sides[a].Node, account); !errors.Is(err, backend.ErrWithdrawn) {
				return err
			}
			return nil
		})
		cure()
		r.AwaitLosses(a, 0, 0)
		r.ConvergeWithin(1)
	})
}

// hang makes some calls to b's disks wait until it is cured.
func hang(r *rig.Rig, hangs func(errorfs.Op) bool) (cure func()) {
	cured := make(chan struct{})
	r.Inject(func(side int, op errorfs.Op) error {
		if side == b && hangs(op) {
			<-cured
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.T.Cleanup(cure)
	return cure
}

// The bodies that a pushes are written all the while, so something is always finishing on b's disk.
func TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hangs  func(errorfs.Op) bool
		within time.Duration
	}{
		"reads of metadata": {rig.Reads(".sst"), rig.Bound},
		"the witness":       {func(op errorfs.Op) bool { return strings.HasPrefix(op.Path, "/state") }, rig.Bound},
		"reads of bodies":   {rig.Reads(rig.Bodies), 9 * time.Second},
		"syncs of metadata": {func(op errorfs.Op) bool { return rig.Syncs(op, rig.Metadata) }, 31 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				for range 2 { // the second start has none of the account in memory
					r.Restart(b, r.Sides[b].FS)
					r.Settle()
				}
				time.Sleep(10 * time.Second)
				cure := hang(r, c.hangs)
				stop := r.Every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { r.Must(r.Send(a, fmt.Sprint("other", i), "pushed", 100)) })
				})
				var reader sync.WaitGroup
				reader.Go(func() { _, _, _ = rig.Inbox(r.T.Context(), r.Sides[b].Node, "u0") }) // it may be refused
				time.Sleep(c.within)
				if r.Sides[a].Status().Linked {
					r.T.Error("b is still on the link")
				}
				if stalled := r.Sides[b].Stalled(); stalled < c.within-time.Second {
					r.T.Errorf("b says that it has waited %v for its disk", stalled)
				}
				r.Quickly("a listing on a", func() error { return r.Current(a, "u0") })
				cure()
				stop()
				reader.Wait()
				r.ConvergeWithin(0)
			})
		})
	}
}

// A side stays for a peer whose disk is slow too, but not for one that was slow a while ago, and not for ever.
func TestAHungSideLeavesAPeerThatIsSlow(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ slowFor, within time.Duration }{
		"for a moment": {2 * time.Second, 7 * time.Second},
		"for good":     {time.Hour, 31 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				began, cured := time.Now(), make(chan struct{})
				r.Inject(func(side int, op errorfs.Op) error {
					if rig.IsSync(op) && side == b {
						<-cured
					} else if rig.IsSync(op) && time.Since(began) < c.slowFor {
						time.Sleep(1500 * time.Millisecond)
					}
					return nil
				})
				var sender sync.WaitGroup
				sender.Go(func() { r.Must(r.Send(a, "u0", "new", 100)) })
				time.Sleep(c.within)
				if r.Sides[a].Status().Linked {
					r.T.Error("b is still on the link")
				}
				r.Fault.Store(nil)
				close(cured)
				sender.Wait()
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug Z12. A side can't open an account until the peer has bid, and nothing limits that wait. So a peer whose reads hang
// must say goodbye, or the healthy side's clients would wait for as long as that lasts.
func TestAPeerWhoseReadsHangDelaysNoClientForLong(t *testing.T) {
	t.Parallel()
	for name, hang := range map[string]time.Duration{"control: slow reads": 10 * time.Millisecond, "reads that hang": time.Hour} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				rig.Stock(r)
				for range 2 { // the second start has none of the account in memory
					r.Restart(b, r.Sides[b].FS)
					r.Settle()
				}
				time.Sleep(10 * time.Second)
				cured := make(chan struct{})
				defer close(cured)
				r.Inject(func(side int, op errorfs.Op) error {
					if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
						select {
						case <-cured:
						case <-time.After(hang):
						}
					}
					return nil
				})
				r.Must(r.Send(a, "u0", "new", 100))
				r.Promptly("a listing on a", func() error {
					ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
					defer cancel()
					h := r.Sides[a].Open("u0")
					defer h.Close()
					_, err := h.Status(ctx, mailbox.Inbox)
					return err
				})
			})
		})
	}
}

// coldAccounts gives mail to accounts c0, c1 and so on, and restarts both sides until neither has any of them in memory.
func coldAccounts(r *rig.Rig, accounts int) {
	r.Pair()
	for i := range 3 * accounts {
		r.Must(r.Send(a, fmt.Sprint("c", i%accounts), fmt.Sprint("old ", i), 100))
	}
	r.Settle()
	for _, side := range []int{a, b, a, b} {
		r.Restart(side, r.Sides[side].FS)
		r.Settle()
	}
	time.Sleep(10 * time.Second)
}

// queueReads has a side's disk serve one read at a time.
func queueReads(r *rig.Rig, slow int, each time.Duration) {
	head := make(chan struct{}, 1)
	r.Inject(func(side int, op errorfs.Op) error {
		if side == slow && op.Kind == errorfs.OpFileReadAt {
			head <- struct{}{}
			time.Sleep(each)
			<-head
		}
		return nil
	})
}

// Bug Z12. Reads that wait a lease in a long queue must cost nobody a UID, and the healthy side's clients no long wait.
func TestAPeerThatIsSaturatedWithReadsDelaysNoClientForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts = 100
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, accounts)
		queueReads(r, b, 100*time.Millisecond)
		var clients sync.WaitGroup
		for i := range 2 * accounts {
			side, account := i%2, fmt.Sprint("c", i/2)
			clients.Go(func() {
				time.Sleep(time.Duration(i) * 5 * time.Millisecond)
				r.Must(r.Send(side, account, fmt.Sprint("new ", side), 100))
				if side == a {
					r.Promptly("a read on a", func() error { return r.Read(a, account) })
				} else {
					_ = r.Read(b, account) // it may be refused
				}
			})
		}
		clients.Wait()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug Z12. A queue that moves is no hang. A side that took it for one left the link and served no IMAP, and so could both at once.
func TestDisksThatAreSaturatedEndNoLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts = 100
	for name, slow := range map[string][2]bool{"one side": {b: true}, "both sides": {true, true}} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				coldAccounts(r, accounts)
				heads := [2]chan struct{}{make(chan struct{}, 1), make(chan struct{}, 1)}
				r.Inject(func(side int, op errorfs.Op) error {
					if slow[side] && (op.Kind == errorfs.OpFileReadAt || rig.Syncs(op, rig.Bodies)) {
						heads[side] <- struct{}{}
						time.Sleep(100 * time.Millisecond)
						<-heads[side]
					}
					return nil
				})
				r.KeepsTheLink(func() {
					var clients sync.WaitGroup
					for i := range 2 * accounts {
						side, account := i%2, fmt.Sprint("c", i/2)
						clients.Go(func() {
							time.Sleep(time.Duration(i) * 5 * time.Millisecond)
							r.Must(r.Send(side, account, fmt.Sprint("new ", side), 100))
							if err := errors.Join(r.Read(side, account), r.Current(side, account)); err != nil {
								t.Error(err)
							}
						})
					}
					clients.Wait()
				})
				r.Fault.Store(nil)
				r.ConvergeWithin(0)
			})
		})
	}
}

// Bug Z12. Each read takes over a lease, but the syncs that it queues with keep ending.
func TestAReadBehindAQueueOfWritesEndsNoLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 10)
		r.Must(r.Send(a, "u0", "warm", 100))
		r.Settle()
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.Syncs(op, rig.Bodies) {
				time.Sleep(600 * time.Millisecond)
			} else if side == b && rig.Reads(rig.Bodies)(op) {
				time.Sleep(9 * time.Second)
			}
			return nil
		})
		stop := r.Every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(a, "u0", fmt.Sprint("new ", i), 100)) })
		})
		r.KeepsTheLink(func() { r.Must(r.Read(b, "c5")) })
		stop()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug Z12. A side that serves for two is the one whose reads queue. It took that for a hang, and said goodbye to
// the peer that came back. The peer then served alone: stale folders and new UIDs, for a plain restart.
func TestASideThatIsAloneAndSaturatedWithReadsTakesItsPeerBack(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const accounts = 100
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, accounts)
		r.Stop(b)
		r.Must(r.Send(a, "u0", "while b was down", 100))
		r.Must(r.Read(a, "u0"))

		queueReads(r, a, 100*time.Millisecond)
		var clients sync.WaitGroup
		for i := range accounts {
			clients.Go(func() { _ = r.Read(a, fmt.Sprint("c", i)) }) // it may be refused
		}
		r.Await("a long queue", func() bool { return r.Sides[a].Stalled() > 9*time.Second })
		r.Restart(b, r.Sides[b].FS)
		r.Must(r.Send(b, "u0", "since", 100))
		for range 10 { // the records cross before the bodies
			if err := r.Current(b, "u0"); err != nil {
				r.T.Error(err)
			}
			time.Sleep(time.Second)
		}
		clients.Wait()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug Z12. No read takes a lease, so the peer stays. To leave would end a link for a disk that is only slow.
func TestAPeerWhoseReadsAreOnlySlowDelaysNoClientForLong(t *testing.T) {
	rig.Long(t)
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 100)
		queueReads(r, b, 1800*time.Millisecond)
		r.KeepsTheLink(func() {
			for i := 50; i < 90; i += 5 { // of either home
				account := fmt.Sprint("c", i)
				r.Must(r.Send(a, account, "new", 100))
				r.Promptly("a listing on a", func() error { return r.Current(a, account) })
				r.Promptly("a STORE on a", func() error { return r.Mark(a, account, "new", mailbox.Flagged) })
			}
		})
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug Z12. The syncs took long enough to pass for a queue that moves, so the healthy side's clients waited half a minute.
func TestAPeerWhoseReadsHangLeavesThoughItsSyncsAreSlow(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 100)
		r.Must(r.Send(a, "warm", "first", 100))
		r.Settle()
		cured := make(chan struct{})
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.Syncs(op, rig.Bodies) {
				time.Sleep(600 * time.Millisecond)
			} else if side == b && rig.Reads(".sst")(op) {
				<-cured
			}
			return nil
		})
		stop := r.Every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(a, "warm", fmt.Sprint(i), 100)) })
		})
		r.Must(r.Send(a, "c50", "new", 100))
		r.Promptly("a listing on a", func() error { return r.Current(a, "c50") })
		if time.Sleep(rig.Bound); r.Sides[a].Status().Linked {
			r.T.Error("b is still on the link")
		}
		r.Fault.Store(nil)
		close(cured)
		stop()
		r.ConvergeWithin(0)
	})
}

// Bug Z12. The disk serves its calls in turn, and a read of metadata waits over a lease behind a queue of writes.
func TestAReadOfMetadataBehindASyncEndsNoLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 100)
		r.Must(r.Send(a, "warm", "first", 100))
		r.Settle()
		began := time.Now()
		var queued atomic.Bool // the delivery may read before it syncs
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.Syncs(op, rig.Bodies) {
				queued.Store(true)
				time.Sleep(time.Until(began.Add(1500 * time.Millisecond)))
			} else if side == b && rig.Reads(".sst")(op) && queued.Load() {
				time.Sleep(time.Until(began.Add(3200 * time.Millisecond)))
			}
			return nil
		})
		r.KeepsTheLink(func() {
			r.Must(r.Send(a, "warm", "second", 100))
			r.Must(r.Read(b, "c50"))
		})
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug Z8. A guard for the fix of R1, by which a side that is alone never serves its own view while it has a link. Here the peer comes back
// on a disk whose reads hang, so it links and never speaks of the account. It must say goodbye, or the side that was serving would stop for good.
func TestAPeerThatReturnsAndCannotReadStopsNoSideThatWasServing(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.DeliverApart(a, "u0", 300)
		r.Rejoin()
		r.Settle()
		r.Stop(b)
		r.Must(r.Send(a, "u0", "while b is down", 100))
		r.Must(r.Read(a, "u0"))
		r.Wire.Cut()
		r.Restart(b, r.Sides[b].FS)
		cured := make(chan struct{})
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".sst") {
				<-cured
			}
			return nil
		})
		r.Rejoin()
		status := func() error {
			ctx, cancel := context.WithTimeout(r.T.Context(), time.Minute)
			defer cancel()
			h := r.Sides[a].Open("u0")
			defer h.Close()
			_, err := h.Status(ctx, mailbox.Inbox)
			return err
		}
		r.InTime(10*time.Second, "the first listing on a", status)
		r.Promptly("the next", status)
		close(cured)
		r.ConvergeWithin(0)
	})
}
