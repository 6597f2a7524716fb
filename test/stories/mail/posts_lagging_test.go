package mail_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug CY3. The sides are linked, but one or both lag for longer than a delivery waits. A sender then waits for what its peer has given notice of.
func TestARetryBesideALaggingPeerIsForwardedOnce(t *testing.T) {
	t.Parallel()
	const lag = 20 * time.Second
	forwards := map[string]string{"main": `redirect "far@example.net"; keep;`}
	staleScripts{current: forwards}.play(t, func(*rig.Rig) {}, func(r *rig.Rig) {
		r.Wire.SetRoundTrip(40 * time.Millisecond)
		for _, lagging := range [][]int{{a}, {b}, {a, b}} {
			for _, retryAfter := range []time.Duration{0, 10 * time.Millisecond, 260 * time.Millisecond, time.Second, 5 * time.Second} {
				name := fmt.Sprint(lagging, retryAfter)
				for _, side := range lagging {
					r.Wire.HoldUpAllButSignals(side, lag)
				}
				var sent atomic.Int64
				var all sync.WaitGroup
				for side, delay := range map[int]time.Duration{a: 0, b: retryAfter} {
					all.Go(func() {
						time.Sleep(delay)
						_ = offerTo(r, side, name) // the retry may get 451
					})
					all.Go(func() {
						for _, pause := range []time.Duration{delay + time.Millisecond, time.Second} {
							time.Sleep(pause)
							_ = sendPosts(r, side, &sent) // a sender that is kept waiting tries again below
						}
					})
				}
				all.Wait()
				time.Sleep(lag)
				r.Settle()
				for side := range r.Sides {
					r.Must(sendPosts(r, side, &sent))
				}
				if sent.Load() != 1 {
					r.T.Errorf("with %v lagging, and a retry after %v, the message was forwarded %d times", lagging, retryAfter, sent.Load())
				}
			}
		}
	})
}
