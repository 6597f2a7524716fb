package node_test

import (
	"fmt"
	"sync"
	"testing"
	"time"
)

// plannedBound is the longest that a client may wait while the peer is stopped and started again.
const plannedBound = time.Second

// Live mail takes a third of the link, and shares it by connection with a backlog that b's client has opened and one that nobody has.
func TestABacklogOnANarrowLinkHoldsUpNoOtherAccount(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const rate, size = 2 << 20, 16 << 10
	for _, roundTrip := range []time.Duration{2 * time.Millisecond, 80 * time.Millisecond} {
		t.Run(roundTrip.String(), func(t *testing.T) {
			story(t, func(r *rig) {
				r.pair()
				r.stop(b)
				for i := range 300 {
					r.must(r.send(a, "opened", fmt.Sprint(i), size))
					r.must(r.send(a, "swept", fmt.Sprint(i), size))
				}
				r.wire.limit(rate)
				r.wire.setRoundTrip(roundTrip)
				var mu sync.Mutex
				var longest time.Duration
				timed := func(err error, began time.Time) {
					mu.Lock()
					defer mu.Unlock()
					if longest = max(longest, time.Since(began)); err != nil {
						t.Error(err)
					}
				}
				stop := r.every(3*size*time.Second/rate, func(i int, clients *sync.WaitGroup) {
					clients.Go(func() {
						account, began := accountAt(i%2), time.Now()
						timed(r.send(a, account, fmt.Sprint("live ", i), size), began)
						began = time.Now()
						timed(r.status(a, account), began)
					})
				})
				r.start(b)
				_ = r.status(b, "opened") // too much to wait for
				r.await("the backlog", func() bool { return r.sides[a].Status().CaughtUp })
				stop()
				if longest > plannedBound {
					t.Errorf("a client of the side that had stayed up waited %v", longest)
				}
				r.converge()
			})
		})
	}
}
