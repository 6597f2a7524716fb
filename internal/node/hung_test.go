package node_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// No mail arrives, so nothing asks b's disk to sync.
func TestADiskThatHangsWhileItIsOnlyReadHoldsUpNoClientOfThePeer(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a body that only it has", func(r *rig, account string) {
		time.Sleep(time.Minute)
		r.damageBody(a, account, "old 0")
		cured := make(chan struct{})
		cure := sync.OnceFunc(func() { close(cured) })
		defer cure()
		r.inject(func(side int, op errorfs.Op) error {
			if side == b && (syncs(op, metadata) || syncs(op, bodies) || op.Kind == errorfs.OpFileReadAt) {
				<-cured
			}
			return nil
		})
		ctx, cancel := context.WithTimeout(r.t.Context(), time.Minute)
		defer cancel()
		r.promptly("a read", func() error {
			if _, _, err := inbox(ctx, r.sides[a].Node, account); !errors.Is(err, backend.ErrWithdrawn) {
				return err
			}
			return nil
		})
		cure()
		r.awaitLosses(a, 0, 0)
		r.convergeWithin(1)
	})
}

// hang makes some calls to b's disks wait until it is cured.
func (r *rig) hang(hangs func(errorfs.Op) bool) (cure func()) {
	cured := make(chan struct{})
	r.inject(func(side int, op errorfs.Op) error {
		if side == b && hangs(op) {
			<-cured
		}
		return nil
	})
	cure = sync.OnceFunc(func() { close(cured) })
	r.t.Cleanup(cure)
	return cure
}

func reads(part string) func(errorfs.Op) bool {
	return func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, part) }
}

// The bodies that a pushes are written all the while, so something is always finishing on b's disk.
func TestASideLeavesTheLinkWhenOnlyAPartOfItsDisksHangs(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		hangs  func(errorfs.Op) bool
		within time.Duration
	}{
		"reads of metadata": {reads(".sst"), bound},
		"the witness":       {func(op errorfs.Op) bool { return strings.HasPrefix(op.Path, "/state") }, bound},
		"reads of bodies":   {reads(bodies), 9 * time.Second},
		"syncs of metadata": {func(op errorfs.Op) bool { return syncs(op, metadata) }, 31 * time.Second},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			story(t, func(r *rig) {
				stock(r)
				for range 2 { // the second start has none of the account in memory
					r.restart(b, r.sides[b].disk)
					r.settle()
				}
				time.Sleep(10 * time.Second)
				cure := r.hang(c.hangs)
				stop := r.every(200*time.Millisecond, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() { r.must(r.send(a, fmt.Sprint("other", i), "pushed", 100)) })
				})
				var reader sync.WaitGroup
				reader.Go(func() { _, _, _ = inbox(r.t.Context(), r.sides[b].Node, "u0") }) // it may be refused
				time.Sleep(c.within)
				if r.sides[a].Status().Linked {
					r.t.Error("b is still on the link")
				}
				if stalled := r.sides[b].Stalled(); stalled < c.within-time.Second {
					r.t.Errorf("b says that it has waited %v for its disk", stalled)
				}
				r.quickly("a listing on a", func() error { return r.current(a, "u0") })
				cure()
				stop()
				reader.Wait()
				r.convergeWithin(0)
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
			story(t, func(r *rig) {
				stock(r)
				began, cured := time.Now(), make(chan struct{})
				r.inject(func(side int, op errorfs.Op) error {
					if isSync(op) && side == b {
						<-cured
					} else if isSync(op) && time.Since(began) < c.slowFor {
						time.Sleep(1500 * time.Millisecond)
					}
					return nil
				})
				var sender sync.WaitGroup
				sender.Go(func() { r.must(r.send(a, "u0", "new", 100)) })
				time.Sleep(c.within)
				if r.sides[a].Status().Linked {
					r.t.Error("b is still on the link")
				}
				r.fault.Store(nil)
				close(cured)
				sender.Wait()
				r.convergeWithin(0)
			})
		})
	}
}
