package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/mailbox"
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
		_, err = h.Copy(ctx, status.Ref, uids, "Trash", 0)
		r.must(err)
	}
}

// bystanders keep using an account of their own on a, until they are stopped.
func (r *rig) bystanders() (stop func()) {
	stopped := make(chan struct{})
	var clients sync.WaitGroup
	clients.Go(func() {
		for i := 0; ; i++ {
			select {
			case <-stopped:
				return
			case <-time.After(time.Second):
			}
			r.promptly("a bystander's delivery", func() error { return r.send(a, "bystander", fmt.Sprint(i), 10) })
			r.promptly("a bystander's read", func() error { return r.read(a, "bystander") })
		}
	})
	stop = sync.OnceFunc(func() {
		close(stopped)
		clients.Wait()
	})
	r.t.Cleanup(stop)
	return stop
}

// The sizes are small and the link is slow, to stand for a million messages on a real one.
func TestALargeRebuildLeavesTheLinkToOthers(t *testing.T) {
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			stock(r)
			r.multiply(accountAt(home), 11)
			r.wire.limit(80 << 10)
			r.restore(b, vfs.NewCrashableMem())
			links := r.sides[a].Status().Links
			r.start(b)
			r.await("the link", func() bool { return r.sides[a].Status().Links > links })
			stop := r.bystanders()
			r.settle()
			stop()
			if n := r.sides[a].Status().Links - links; n != 1 {
				t.Errorf("it took %d links", n)
			}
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
		r.wire.limit(3 << 20)
		r.restore(b, vfs.NewCrashableMem())
		links := r.sides[a].Status().Links
		r.start(b)
		r.await("the link", func() bool { return r.sides[a].Status().Links > links })
		stop := r.bystanders()
		r.settle()
		stop()
		if n := r.sides[a].Status().Links - links; n != 1 {
			t.Errorf("it took %d links", n)
		}
	})
}
