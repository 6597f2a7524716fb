package ferry

import (
	"context"
	"slices"
	"sync"
	"time"
)

const (
	// A window is what the path delivers in a round trip and a little more, plus minWindow.
	// The excess is all that can queue in front of live mail and heartbeats, and is what lets the rate rise.
	minWindow  = 1 << 20
	minSlack   = 5 * time.Millisecond
	slackShare = 8
	// A round trip is measured with the track empty, or it would include the track's own queue.
	// That idles the track for about one round trip in every probeEvery.
	probeEvery = 8 * time.Second
	// rateMemory is how many rounds the best rate is remembered for.
	rateMemory = 16
)

// window paces one track. TCP alone would fill every buffer on the path, including those that the other connections share.
type window struct {
	ping func()
	turn chan struct{} // held by the sender at the head of the line
	wake chan struct{}

	mu              sync.Mutex
	sent, taken     int64
	emptied, probed time.Time
	roundTrip       time.Duration
	rates           [rateMemory]float64 // bytes a second
	rounds          int
	roundStart      time.Time
	roundTaken      int64
}

func newWindow(ping func()) *window {
	return &window{ping: ping, turn: make(chan struct{}, 1), wake: make(chan struct{}, 1)}
}

// admit waits until n more bytes may be sent. Senders are admitted in order.
func (w *window) admit(ctx context.Context, n int) error {
	w.turn <- struct{}{}
	defer func() { <-w.turn }()
	for {
		admitted, opening := w.try(n)
		if admitted {
			return nil
		}
		var tick <-chan time.Time
		if opening {
			tick = time.After(time.Millisecond)
		}
		select {
		case <-w.wake:
		case <-tick:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// try admits n bytes, or says whether time alone will make room for them.
func (w *window) try(n int) (admitted, opening bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	now, flying := time.Now(), w.sent-w.taken
	probe := now.Sub(w.probed) > probeEvery
	// From empty the window opens over one round, or all of it would be queued at once.
	span := min(w.round(), now.Sub(w.emptied))
	if flying == 0 {
		w.emptied, w.roundStart, w.roundTaken = now, now, w.taken
	} else if probe || flying >= minWindow+int64(slices.Max(w.rates[:])*span.Seconds()) {
		return false, !probe && span < w.round()
	}
	if probe {
		w.probed = now
		w.ping()
	}
	w.sent += int64(n)
	return true, false
}

func (w *window) round() time.Duration {
	return w.roundTrip + max(minSlack, w.roundTrip/slackShare)
}

func (w *window) pong() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roundTrip = time.Since(w.probed)
}

// acknowledge takes the peer's count of the bytes that it has taken.
func (w *window) acknowledge(taken int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if taken < w.taken || taken > w.sent {
		return errBadFrame
	}
	w.taken = taken
	if elapsed := time.Since(w.roundStart); elapsed >= w.round() {
		w.rates[w.rounds%rateMemory] = float64(taken-w.roundTaken) / elapsed.Seconds()
		w.rounds++
		w.roundStart, w.roundTaken = time.Now(), taken
	}
	select {
	case w.wake <- struct{}{}:
	default:
	}
	return nil
}
