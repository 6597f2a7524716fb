package node_test

import (
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
)

// returnToABacklog restarts b after a has served alone, and has taken mail that needs half a
// minute to cross. Before the link is up, b has run for a while and taken a delivery of some size.
func (r *rig) returnToABacklog(account string, while time.Duration, early int) {
	const messages, size = 30, 1 << 20
	stock(r)
	r.stop(b)
	for i := range messages {
		r.must(r.send(a, account, fmt.Sprint("kept ", i), size))
	}
	r.must(r.read(a, account))
	r.wire.cut()
	r.wire.limit(size)
	r.restart(b, r.sides[b].disk)
	r.must(r.send(b, account, "early", early))
	time.Sleep(while)
	r.wire.repair()
	r.await("the link", func() bool { return r.sides[b].Status().Linked })
	time.Sleep(time.Second)
}

// a's confirmations wait behind its bodies, so b's own mail looks like a large backlog.
func TestASideThatWasDownServesNothingStaleWhileABacklogCrosses(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for name, c := range map[string]struct {
		while       time.Duration
		early, live int
	}{
		"much live mail":  {while: bound, early: 10, live: 300},
		"a large message": {early: 5 << 20},
	} {
		for home := range 2 {
			t.Run(fmt.Sprint(name, ", home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.returnToABacklog(account, c.while, c.early)
					var senders sync.WaitGroup
					for i := range c.live {
						senders.Go(func() {
							r.promptly("a delivery", func() error { return r.send(b, account, fmt.Sprint("live ", i), 10) })
						})
					}
					senders.Wait()
					if v, err := r.look(b, account); !errors.Is(err, backend.ErrUnavailable) {
						t.Errorf("b shows %d of %d messages, with error %v", len(v.messages), 33+c.live, err)
					}
					r.promptly("a read on a", func() error { return r.read(a, account) })
					r.converge()
					if n := r.renumberings(); n != 0 {
						t.Errorf("a plain restart renumbered mail %d times", n)
					}
				})
			})
		}
	}
}

func TestADeliveryIsOnBothDisksWhileThePeersBacklogCrosses(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			account := accountAt(home)
			r.returnToABacklog(account, 0, 10)
			for i := range 5 {
				r.must(r.send(b, account, fmt.Sprint("live ", i), 64<<10))
			}
			r.wire.holdUp(b, time.Second/2)
			r.must(r.send(b, account, "last", 10))
			r.wire.cut()
			r.restore(b, vfs.NewCrashableMem())
			r.wire.limit(0)
			r.wire.repair()
			r.start(b)
			r.converge()
		})
	}
}

func TestAReaderSeesAllOfABacklogThatIsNumberedInParts(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			const messages = 2000
			account := accountAt(home)
			r.pair()
			r.stop(b)
			for i := range messages {
				r.must(r.send(a, account, fmt.Sprint(i), 10))
			}
			r.wire.setRoundTrip(2 * time.Millisecond)
			r.start(b)
			h := r.sides[b].Open(account)
			defer h.Close()
			if status, err := h.Status(r.t.Context(), mailbox.Inbox); err != nil || status.Messages != messages {
				t.Errorf("b shows %d of %d messages, with error %v", status.Messages, messages, err)
			}
			r.converge()
		})
	}
}

// Deliveries don't wait behind a backlog. One that comes just as it ends may not be in the verdict that lets readers in.
func TestAReaderSeesMailThatWasAcknowledgedBehindABacklog(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const size = 64 << 10
	for _, kept := range []int64{24, 100} {
		for home := range 2 {
			t.Run(fmt.Sprint(kept, " messages, home ", home), func(t *testing.T) {
				story(t, func(r *rig) {
					account := accountAt(home)
					r.pair()
					r.stop(b)
					for i := range kept {
						r.must(r.send(a, account, fmt.Sprint("kept ", i), size))
					}
					r.wire.setRoundTrip(80 * time.Millisecond)
					r.wire.limit(8 << 20)
					r.start(b)
					var acknowledged atomic.Int64
					var clients sync.WaitGroup
					for i := range 100 {
						clients.Go(func() {
							r.promptly("a delivery", func() error { return r.send(a, account, fmt.Sprint("live ", i), size/4) })
							due := kept + acknowledged.Add(1)
							h := r.sides[b].Open(account)
							defer h.Close()
							if status, err := h.Status(r.t.Context(), mailbox.Inbox); err != nil || int64(status.Messages) < due {
								t.Errorf("b shows %d of %d messages, with error %v", status.Messages, due, err)
							}
						})
						time.Sleep(20 * time.Millisecond)
					}
					clients.Wait()
					r.converge()
				})
			})
		}
	}
}

func TestAPeerThatReturnsToABacklogCostsLittleWait(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	for home := range 2 {
		story(t, func(r *rig) {
			account := accountAt(home)
			r.returnToABacklog(account, 0, 10)
			began := time.Now()
			if err := r.read(a, account); err != nil || time.Since(began) > time.Second/2 {
				t.Errorf("a read on the side that had stayed up took %v, with error %v", time.Since(began), err)
			}
			r.converge()
			if n := r.renumberings(); n != 0 {
				t.Errorf("a plain restart renumbered mail %d times", n)
			}
		})
	}
}
