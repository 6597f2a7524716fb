package node_test

// Once the peer is 250 ms behind, deliveries are acknowledged with only a notice, as fast as they come. Nothing holds back an
// account whose records come faster than they cross. Each reader on the other side must wait for all that had been noticed
// when it came, so its wait grows for as long as the flood lasts.

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugR9AFloodedAccountsReadersDoNotWaitLong(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	for _, perSecond := range []time.Duration{20, 400} { // the first is the control
		for home := range 2 {
			t.Run(fmt.Sprint(int(perSecond), " a second, home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					stock(r)
					account := accountAt(home)
					r.wire.limit(64 << 10)
					r.wire.oneQueue.Store(true)
					connections := make(chan struct{}, 600) // the MTAs'; each waits for its answer
					flood := r.every(time.Second/perSecond, func(i int, clients *sync.WaitGroup) {
						select {
						case connections <- struct{}{}:
							clients.Go(func() {
								_ = r.send(a, account, fmt.Sprint(i), 100) // a 4xx would do no harm
								<-connections
							})
						default:
						}
					})
					var longest [2]atomic.Int64
					stop := r.every(time.Second/2, func(i int, clients *sync.WaitGroup) {
						clients.Go(func() {
							began := time.Now()
							r.must(r.status(i%2, account))
							longest[i%2].Store(max(longest[i%2].Load(), int64(time.Since(began))))
						})
					})
					r.keepsTheLink(func() {
						time.Sleep(15 * time.Second)
						flood()
						stop()
					})
					for side := range longest {
						if waited := time.Duration(longest[side].Load()); waited > bound {
							r.t.Errorf("a STATUS on side %d waited %v", side, waited)
						}
					}
					r.wire.limit(0)
					r.convergeWithin(0)
				})
			})
		}
	}
}
