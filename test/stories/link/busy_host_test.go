package link_test

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug R10. The search for a link starts a TLS handshake every 100 ms from each side, whether or not the earlier ones have ended, and gives each
// a fixed 2 s, as it does the ten that must follow. On a machine that is short of CPU they share what there is, so all are too late,
// and the next search does the same. The sides never link, though a few seconds' work would do it.
func TestSidesThatAreShortOfCPULink(t *testing.T) {
	for _, cost := range []time.Duration{20 * time.Millisecond, 250 * time.Millisecond} { // the first is the control
		t.Run(fmt.Sprint("a handshake takes ", cost), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				over := make(chan struct{})
				defer close(over)
				r.Tweak = func(o *node.Options) {
					// The keys are asked for once in each handshake. That stands in for its work, on a processor that all share in turns.
					keys, processor := o.Keys, make(chan struct{}, 1)
					o.Keys = func() []string {
						const turn = 10 * time.Millisecond
						for left := cost; left > 0; left -= turn {
							select {
							case processor <- struct{}{}:
								time.Sleep(turn)
								<-processor
							case <-over:
							}
						}
						return keys()
					}
				}
				r.Start(a)
				r.Start(b)
				for deadline := time.Now().Add(time.Minute); !r.Sides[a].Status().CaughtUp; time.Sleep(100 * time.Millisecond) {
					if time.Now().After(deadline) {
						r.T.Fatalf("no link after a minute, though its eleven handshakes take %v: %v", 11*cost, r.Sides[a].Status().Trouble)
					}
				}
			})
		})
	}
}

// Bug R10. A forwarder takes each connection and drops what is sent. Those attempts never end, and must not keep new ones from being made.
func TestAttemptsThatHangDoNotDelayTheLink(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		var swallows atomic.Bool
		r.Tweak = func(o *node.Options) {
			dial := o.Dial
			o.Dial = func(ctx context.Context, network, address string) (net.Conn, error) {
				if !swallows.Load() {
					return dial(ctx, network, address)
				}
				ours, _ := net.Pipe()
				return ours, nil
			}
		}
		r.Pair()
		swallows.Store(true)
		r.Wire.Repair()
		time.Sleep(100 * time.Second)
		swallows.Store(false)
		r.InTime(time.Second/2, "linking", func() error {
			r.AwaitLink()
			return nil
		})
	})
}

// Bug R10, a limit. Side b gets the processor for a moment every 2.6 s, which to a looks like this, and like b's death.
func TestSidesThatRunOnlyNowAndThenNeedALongerLeaseToStayLinked(t *testing.T) {
	rig.Long(t)
	for lease, stays := range map[time.Duration]bool{2 * time.Second: false, 5 * time.Second: true} {
		rig.Story(t, func(r *rig.Rig) {
			r.Tweak = func(o *node.Options) { o.Lease = lease }
			r.Pair()
			links := r.Sides[a].Status().Links
			stop := r.Every(2600*time.Millisecond, func(i int, clients *sync.WaitGroup) {
				r.Wire.HoldUp(b, 2500*time.Millisecond)
				clients.Go(func() { r.Promptly("a delivery", func() error { return r.Send(a, "u0", fmt.Sprint(i), 10) }) })
			})
			time.Sleep(20 * time.Second)
			stop()
			r.ConvergeWithin(0)
			if more := r.Sides[a].Status().Links - links; stays != (more == 0) {
				r.T.Errorf("with a lease of %v the link ended %d times", lease, more)
			}
		})
	}
}

// Bug N2. A server leaves half of the processors that it sees to clients, but knows nothing of the other servers on its host. There
// a client's work queues with every catch-up's. The fake clock has no processors, so reads and syncs stand in for them.

// busyHosts has some pairs catch up at once on two hosts, each of which serves four reads or syncs at a time.
func busyHosts(t *testing.T, pairs int, each, longestWait time.Duration) {
	const accounts, cores = 20, 4
	fakeclock.Test(t, func(t *testing.T) {
		rigs := make([]*rig.Rig, pairs)
		var all sync.WaitGroup
		for i := range rigs {
			r := rig.NewRig(t)
			rigs[i] = r
			r.Pair()
			r.Wire.Cut()
		}
		time.Sleep(rig.Bound)
		hosts := [2]chan struct{}{make(chan struct{}, cores), make(chan struct{}, cores)}
		for _, r := range rigs {
			for i := range 2 * accounts {
				r.Must(r.Send(i%2, fmt.Sprint("c", i/2), fmt.Sprint("kept ", i), 100))
			}
			r.Inject(func(side int, op errorfs.Op) error {
				if rig.IsSync(op) || op.Kind == errorfs.OpFileReadAt {
					hosts[side] <- struct{}{}
					time.Sleep(each)
					<-hosts[side]
				}
				return nil
			})
		}
		for _, r := range rigs {
			r.Wire.Repair()
			all.Go(func() {
				r.AwaitLink()
				r.KeepsTheLink(func() {
					for i := range 2 {
						r.InTime(longestWait, "a listing", func() error { return r.Current(i%2, fmt.Sprint("c", i)) })
					}
				})
			})
		}
		all.Wait()
		for _, r := range rigs {
			r.Fault.Store(nil)
		}
		for _, r := range rigs {
			r.ConvergeWithin(0)
		}
	})
}

// Bug N2.
func TestClientsDoNotWaitLongOnAHostWhoseServersAllCatchUp(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "N2", `a listing at \S+ took \S+, with error <nil>`) {
		return
	}
	busyHosts(t, 20, 100*time.Millisecond, rig.Bound)
}

// Bug N2.
func TestClientsWaitOnlyForTheirShareOfAHostWhoseServersAllCatchUp(t *testing.T) {
	rig.Long(t)
	for pairs, longestWait := range map[int]time.Duration{1: rig.Bound, 20: 13 * time.Second} { // the first is the control
		t.Run(fmt.Sprint(pairs, " at once"), func(t *testing.T) { busyHosts(t, pairs, 100*time.Millisecond, longestWait) })
	}
}

// Bug N2. The neighbours keep a call waiting for over a lease, so each side took its disk for hung, left the link, and showed stale folders.
func TestBusyHostsEndNoLinkAndShowNothingStale(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	busyHosts(t, 20, 150*time.Millisecond, time.Minute)
}
