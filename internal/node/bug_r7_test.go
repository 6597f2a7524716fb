package node_test

// The link lives for as long as heartbeats cross, and nothing was done about a stream that is stuck until it had been silent for
// four leases. So while TCP backed off on the connection for rounds alone, a client whose side had had a notice waited for all of that.

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugR7AStreamThatIsStuckDelaysNoClientForLong(t *testing.T) {
	skipIfRacing(t)
	for _, stuck := range []time.Duration{time.Second, 6200 * time.Millisecond} { // the control; TCP's first five back-offs
		atEachHome(t, fmt.Sprint("stuck for ", stuck), func(r *rig, account string) {
			r.wire.holdUpAllButSignals(a, stuck)
			r.promptly("a delivery on a", func() error { return r.send(a, account, "new", 10) })
			r.promptly("a listing on b", func() error { return r.current(b, account) })
			time.Sleep(stuck)
			r.converge()
		})
	}
}

// The client goes on to read the message, whose body has connections of its own.
func TestBugR7StuckStreamsDelayNoReaderOfABodyForLong(t *testing.T) {
	skipIfRacing(t)
	t.Parallel()
	const stuck = 5800 * time.Millisecond
	for name, c := range map[string]struct {
		ways      []int
		roundTrip time.Duration
		pause     time.Duration // between other deliveries
		size      int
	}{
		"one way":      {ways: []int{a}, pause: time.Hour, size: 200_000},
		"both ways":    {ways: []int{a, b}, pause: time.Hour, size: 200_000},
		"a long link":  {ways: []int{a, b}, roundTrip: 40 * time.Millisecond, pause: time.Hour, size: 10_000},
		"a busy store": {ways: []int{a, b}, pause: 10 * time.Millisecond, size: 10_000},
	} {
		atEachHome(t, name, func(r *rig, account string) {
			r.wire.setRoundTrip(c.roundTrip)
			time.Sleep(bound)
			stop := r.every(c.pause, func(i int, clients *sync.WaitGroup) {
				clients.Go(func() {
					r.promptly("other mail", func() error { return r.send(i%2, fmt.Sprint("m", i%50), fmt.Sprint(i), 1000) })
				})
			})
			r.keepsTheLink(func() {
				for _, way := range c.ways {
					r.wire.holdUpAllButSignals(way, stuck)
				}
				r.promptly("a delivery on a", func() error { return r.send(a, account, "new", c.size) })
				r.promptly("a read on b", func() error { return r.read(b, account) })
				r.promptly("a STORE on b", func() error { return r.mark(b, account, "new", mailbox.Flagged) })
				time.Sleep(stuck)
			})
			stop()
			r.convergeWithin(0)
		})
	}
}

// The detour carries 4 KiB in a round trip.
func TestBugR7AStuckStreamDelaysNoReaderOfALargeMessageOnALongLink(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	atEachHome(t, "a read on b", func(r *rig, account string) {
		r.wire.setRoundTrip(80 * time.Millisecond)
		time.Sleep(bound)
		r.wire.holdUpAllButSignals(a, 5800*time.Millisecond)
		r.must(r.send(a, account, "new", 200_000))
		r.promptly("a read on b", func() error { return r.read(b, account) })
		r.converge()
	})
}
