package node_test

// A server leaves half of the processors that it sees to clients, but knows nothing of the other servers on its host. There
// a client's work queues with every catch-up's. The fake clock has no processors, so reads and syncs stand in for them.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// busyHosts has some pairs catch up at once on two hosts, each of which serves four reads or syncs at a time.
func busyHosts(t *testing.T, pairs int, each, longestWait time.Duration) {
	const accounts, cores = 20, 4
	fakeclock.Test(t, func(t *testing.T) {
		rigs := make([]*rig, pairs)
		var all sync.WaitGroup
		for i := range rigs {
			r := newRig(t)
			rigs[i] = r
			r.pair()
			r.wire.cut()
		}
		time.Sleep(bound)
		hosts := [2]chan struct{}{make(chan struct{}, cores), make(chan struct{}, cores)}
		for _, r := range rigs {
			for i := range 2 * accounts {
				r.must(r.send(i%2, fmt.Sprint("c", i/2), fmt.Sprint("kept ", i), 100))
			}
			r.inject(func(side int, op errorfs.Op) error {
				if isSync(op) || op.Kind == errorfs.OpFileReadAt {
					hosts[side] <- struct{}{}
					time.Sleep(each)
					<-hosts[side]
				}
				return nil
			})
		}
		for _, r := range rigs {
			r.wire.repair()
			all.Go(func() {
				r.awaitLink()
				r.keepsTheLink(func() {
					for i := range 2 {
						r.inTime(longestWait, "a listing", func() error { return r.current(i%2, fmt.Sprint("c", i)) })
					}
				})
			})
		}
		all.Wait()
		for _, r := range rigs {
			r.fault.Store(nil)
		}
		for _, r := range rigs {
			r.convergeWithin(0)
		}
	})
}

func TestBugN2ClientsDoNotWaitLongWhileAllOfAHostsServersCatchUp(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	for _, pairs := range []int{1, 20} { // the first is the control
		t.Run(fmt.Sprint(pairs, " at once"), func(t *testing.T) { busyHosts(t, pairs, 100*time.Millisecond, bound) })
	}
}

// The neighbours keep a call waiting for over a lease, so each side took its disk for hung, left the link, and showed stale folders.
func TestBugN2BusyHostsEndNoLinkAndShowNothingStale(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	busyHosts(t, 20, 150*time.Millisecond, time.Minute)
}
