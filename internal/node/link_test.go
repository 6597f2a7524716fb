package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/node"
)

// multiply copies an inbox into the Trash until that has 1<<doublings times as much.
func (r *rig) multiply(account string, doublings int) {
	h, ctx := r.sides[a].Open(account), r.t.Context()
	defer h.Close()
	for from := mailbox.Inbox; doublings >= 0; from, doublings = "Trash", doublings-1 {
		status, index, err := h.Select(ctx, from)
		r.must(err)
		var uids []mailbox.UID
		for _, uid := range index.All.ToArray() {
			uids = append(uids, mailbox.UID(uid))
		}
		_, err = h.Copy(ctx, status.Ref, uids, "Trash", mailbox.Quota{})
		r.must(err)
	}
}

// bystanders keep using an account of their own on a, until they are stopped.
func (r *rig) bystanders() (stop func()) {
	return r.every(time.Second, func(i int, _ *sync.WaitGroup) {
		r.quickly("a bystander's delivery", func() error { return r.send(a, "bystander", fmt.Sprint(i), 10) })
		r.quickly("a bystander's read", func() error { return r.read(a, "bystander") })
	})
}

// rebuildOnOneLink gives b an empty disk, and refills it at some bytes a second.
func (r *rig) rebuildOnOneLink(rate int) {
	r.wire.limit(rate)
	r.restore(b, vfs.NewCrashableMem())
	links := r.sides[a].Status().Links
	r.start(b)
	r.await("the link", func() bool { return r.sides[a].Status().Links > links })
	stop := r.bystanders()
	r.settle()
	stop()
	if n := r.sides[a].Status().Links - links; n != 1 {
		r.t.Errorf("it took %d links", n)
	}
}

// The sizes are small and the link is slow, to stand for a million messages on a real one.
func TestALargeRebuildLeavesTheLinkToOthers(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			stock(r)
			r.multiply(accountAt(home), 11)
			r.rebuildOnOneLink(80 << 10)
			r.converge()
		})
	}
}

func TestARebuildOfManyAccountsLeavesTheLinkToOthers(t *testing.T) {
	if !*thorough {
		t.Skip("needs -thorough")
	}
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		for i := range 600 {
			r.must(r.send(a, fmt.Sprint("m", i), "x", 10))
			r.multiply(fmt.Sprint("m", i), 9)
		}
		r.rebuildOnOneLink(3 << 20)
	})
}

func TestALargeMessageCrossesASlowLink(t *testing.T) {
	t.Parallel()
	for _, size := range []int{1 << 20, 5 << 20} {
		for home := range 2 {
			t.Run(fmt.Sprint(size, " bytes, home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					stock(r)
					r.wire.limit(size / 8)
					account := accountAt(home)
					links := r.sides[a].Status().Links
					r.quickly("the delivery", func() error { return r.send(a, account, "large", size) })
					r.await("it to cross while a client polls", func() bool {
						for side := range r.sides {
							r.quickly("a poll", func() error { return r.current(side, account) })
						}
						time.Sleep(time.Second)
						return r.sides[b].Status().Bodies.Bytes > int64(size)
					})
					if r.convergeWithin(0); r.sides[a].Status().Links != links {
						t.Error("the link ended")
					}
				})
			})
		}
	}
}

// A step on a huge folder takes seconds. This runs on the real clock, as a fake one stops for a lock.
func TestALongStepHoldsUpNoOtherAccount(t *testing.T) {
	t.Parallel()
	r := newRig(t)
	r.tweak = func(o *node.Options) { o.Lease = time.Second / 2 }
	r.pair()
	during := func(meanwhile func()) {
		begun, ended := make(chan struct{}), make(chan struct{})
		hold := sync.OnceFunc(func() {
			close(begun)
			<-ended
		})
		var clients sync.WaitGroup
		clients.Go(func() { _ = r.sides[a].Look(t.Context(), "huge", func(*merge.Account) { hold() }) })
		<-begun
		defer clients.Wait()
		defer close(ended)
		meanwhile()
	}
	others := func(name string) {
		var served atomic.Int64
		for i := range 16 {
			go func() {
				h := r.sides[a].Open(fmt.Sprint("u", i))
				defer h.Close()
				if h.Create(t.Context(), name, "") == nil {
					served.Add(1)
				}
			}()
		}
		r.await("other accounts' clients", func() bool { return served.Load() == 16 })
	}
	during(func() {
		defer r.stall(time.Hour, metadata)()
		others("as the link ends")
		r.wire.cut()
	})
	r.restart(a, r.sides[a].disk) // so that nothing is left of that link
	during(func() {
		r.wire.repair()
		r.await("the link", func() bool { return r.sides[a].Status().Linked })
		others("as the link starts")
		links := r.sides[a].Status().Links
		r.wire.repair() // which resets it
		r.await("another link", func() bool { return r.sides[a].Status().Links > links })
	})
}

func TestTheLeaseIsHandedBackWhileMailArrives(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		r.wire.holdUp(b, 100*time.Millisecond)
		var closing sync.WaitGroup
		closing.Go(func() { r.stop(b) })
		time.Sleep(time.Millisecond)
		began := time.Now()
		r.must(r.send(a, "u0", "as it leaves", 10))
		r.must(r.read(a, "u0"))
		if waited := time.Since(began); waited > time.Second/2 {
			t.Errorf("a client waited %v", waited)
		}
		closing.Wait()
	})
}
