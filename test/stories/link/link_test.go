package link_test

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/storage/store"
)

// It is on the real clock, so it runs by itself: under the race detector the stories share one thread, and leave none for a handshake.
func TestLinkedPairLooksLikeOneServer(t *testing.T) {
	a, b := nodetest.Pair(t)
	sides := []*node.Node{a, b}
	for i := range 40 {
		account, text := fmt.Sprint("u", i%4), fmt.Sprint("message ", i)
		if err := rig.Deliver(t.Context(), sides[i/4%2], account, text); err != nil {
			t.Fatal(err)
		}
		var views [2]string
		for side, n := range sides {
			status, all, err := rig.Inbox(t.Context(), n, account)
			if err != nil || len(all) != i/4+1 || all[i/4].Text != text {
				t.Fatalf("side %d shows %v (%v) after %q", side, all, err, text)
			}
			views[side] = fmt.Sprint(status, all)
		}
		if views[0] != views[1] {
			t.Fatalf("the sides differ:\n%s\n%s", views[0], views[1])
		}
	}
}

// Clients write such UIDs as one range. imaplib and Roundcube fail on long lists.
func TestOrdinaryMailGetsConsecutiveUIDsFromOne(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "deliveries to both sides", func(r *rig.Rig, account string) {
		for i := range 20 {
			r.Must(r.Send(i%2, account, fmt.Sprint(i), 10))
			r.Must(r.Read(i/2%2, account))
		}
		v, err := r.List(b, account)
		r.Must(err)
		for i, m := range v.Listed {
			if m.UID != mailbox.UID(i+1) {
				r.T.Fatalf("message %d has UID %d", i+1, m.UID)
			}
		}
	})
}

// bystanders keep using an account of their own on a, until they are stopped.
func bystanders(r *rig.Rig) (stop func()) {
	return r.Every(time.Second, func(i int, _ *sync.WaitGroup) {
		r.Quickly("a bystander's delivery", func() error { return r.Send(a, "bystander", fmt.Sprint(i), 10) })
		r.Quickly("a bystander's read", func() error { return r.Read(a, "bystander") })
	})
}

// rebuildOnOneLink gives b an empty disk, and refills it at some bytes a second.
func rebuildOnOneLink(r *rig.Rig, rate int) {
	r.Wire.Limit(rate)
	r.Restore(b, vfs.NewCrashableMem())
	links := r.Sides[a].Status().Links
	r.Start(b)
	r.Await("the link", func() bool { return r.Sides[a].Status().Links > links })
	stop := bystanders(r)
	r.Settle()
	stop()
	if n := r.Sides[a].Status().Links - links; n != 1 {
		r.T.Errorf("it took %d links", n)
	}
}

// The sizes are small and the link is slow, to stand for a million messages on a real one.
func TestALargeRebuildLeavesTheLinkToOthers(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for home := range 2 {
		rig.Story(t, func(r *rig.Rig) {
			rig.Stock(r)
			r.Multiply(rig.AccountAt(home), 11)
			rebuildOnOneLink(r, 80<<10)
			r.Converge()
		})
	}
}

func TestARebuildOfManyAccountsLeavesTheLinkToOthers(t *testing.T) {
	if !*rig.Thorough {
		t.Skip("needs -thorough")
	}
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		for i := range 600 {
			r.Must(r.Send(a, fmt.Sprint("m", i), "x", 10))
			r.Multiply(fmt.Sprint("m", i), 9)
		}
		rebuildOnOneLink(r, 3<<20)
	})
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1 << 20, 5 << 20} {
		for home := range 2 {
			t.Run(fmt.Sprint(size, " bytes, home ", home), func(t *testing.T) {
				rig.Story(t, func(r *rig.Rig) {
					rig.Stock(r)
					r.Wire.Limit(size / 8)
					account := rig.AccountAt(home)
					links := r.Sides[a].Status().Links
					r.Quickly("the delivery", func() error { return r.Send(a, account, "large", size) })
					r.Await("it to cross while a client polls", func() bool {
						for side := range r.Sides {
							r.Quickly("a poll", func() error { return r.Current(side, account) })
						}
						time.Sleep(time.Second)
						return r.Sides[b].Status().Bodies.Bytes > int64(size)
					})
					if r.ConvergeWithin(0); r.Sides[a].Status().Links != links {
						t.Error("the link ended")
					}
				})
			})
		}
	}
}

// A step on a huge folder takes seconds. This runs on the real clock, as a fake one stops for a lock.
// The step lasts until the others have been served, so the lease judges nothing. It only has to outlast a stall of the machine.
func TestALongStepHoldsUpNoOtherAccount(t *testing.T) {
	t.Parallel()
	r := rig.NewRig(t)
	r.Tweak = func(o *node.Options) { o.Lease = 8 * time.Second }
	r.Pair()
	during := func(meanwhile func()) {
		var begun atomic.Bool
		ended := make(chan struct{})
		hold := sync.OnceFunc(func() {
			begun.Store(true)
			<-ended
		})
		var clients sync.WaitGroup
		clients.Go(func() { _ = r.Sides[a].Look(t.Context(), "huge", func(replica.Reader) { hold() }) })
		defer clients.Wait()
		defer close(ended)
		r.Await("the long step", begun.Load)
		meanwhile()
	}
	others := func(name string) {
		var served atomic.Int64
		for i := range 16 {
			go func() {
				h := r.Sides[a].Open(fmt.Sprint("u", i))
				defer h.Close()
				if h.Create(t.Context(), name, "") == nil {
					served.Add(1)
				}
			}()
		}
		r.Await("other accounts' clients", func() bool { return served.Load() == 16 })
	}
	during(func() {
		defer r.Stall(time.Hour, rig.Metadata)()
		others("as the link ends")
		r.Wire.Cut()
	})
	r.Restart(a, r.Sides[a].FS) // so that nothing is left of that link
	during(func() {
		r.Wire.Repair()
		r.Await("the link", func() bool { return r.Sides[a].Status().Linked })
		others("as the link starts")
		links := r.Sides[a].Status().Links
		r.Wire.Repair() // which resets it
		r.Await("another link", func() bool { return r.Sides[a].Status().Links > links })
	})
}

func TestTheLeaseIsHandedBackWhileMailArrives(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Wire.HoldUp(b, 100*time.Millisecond)
		var closing sync.WaitGroup
		closing.Go(func() { r.Stop(b) })
		time.Sleep(time.Millisecond)
		began := time.Now()
		r.Must(r.Send(a, "u0", "as it leaves", 10))
		r.Must(r.Read(a, "u0"))
		if waited := time.Since(began); waited > time.Second/2 {
			t.Errorf("a client waited %v", waited)
		}
		closing.Wait()
	})
}

// Bug G2. A hello has an item for each start of either side. After a day of failed starts it took a narrow link longer than any greeting may last.
func TestSidesThatHaveStartedVeryOftenLinkOnANarrowLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		rig.SaveDraft(r, "kept")
		r.Stop(b)
		s := must.Get(store.Open(store.Options{FS: r.Sides[b].FS, Dir: "/data", Witness: "/state/witness", Side: mailbox.B, Log: slog.New(slog.DiscardHandler)}))(r.T)
		must.Get(s.Update(func(d *protocol.Disk) error {
			starts := make([]ledger.Position, 40_000)
			for i := range starts {
				starts[i] = ledger.Position{Epoch: rand.Uint64(), Seq: 2}
			}
			d.Epochs = slices.Insert(d.Epochs, len(d.Epochs)-1, starts...)
			return nil
		}))(r.T)
		r.Must(s.Close())

		r.Wire.Limit(32 << 10)
		link := func(when string) {
			time.Sleep(2 * time.Minute)
			if !r.Sides[a].Status().CaughtUp || !r.Sides[b].Status().CaughtUp {
				r.T.Fatalf("%s, the sides have not caught up", when)
			}
		}
		r.Restart(b, r.Sides[b].FS)
		link("when only b knows of those starts")
		r.Restore(b, vfs.NewCrashableMem())
		r.Start(b)
		link("when only a does")
		r.Restart(b, r.Sides[b].FS)
		link("when both do")
		rig.ExpectDrafts(r, "in the end", "kept")
	})
}
