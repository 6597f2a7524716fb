package offsite

import (
	"context"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// A round fixes its point's records first, and fetches their bodies when its turn comes. Mail that is deleted meanwhile may be
// collected. So the round has the side keep those bodies, for a few seconds at a time: a follower that hangs holds nothing up for longer.

const (
	reserveFor   = 6 * time.Second
	mostReserved = 1 << 16          // the latest; a first copy has fetched the older ones ahead
	longestWait  = 10 * time.Minute // for a bucket that hangs
)

// reserve goes on until stop is called.
func (r *round) reserve(ctx context.Context) (stop func()) {
	ctx, stop = context.WithTimeout(ctx, longestWait)
	if len(r.missing) == 0 {
		return stop
	}
	ids := listOf(r.missing[max(0, len(r.missing)-mostReserved):])
	ask := func() { _ = call(ctx, r.server, askReserve, ids, nil, nil) } // 1.3.0 doesn't know it, and other trouble shows in the fetch
	ask()
	go func() {
		for sleep.For(ctx, reserveFor/3) {
			ask()
		}
	}()
	return stop
}
