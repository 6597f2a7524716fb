package ferry

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// A window is what the path delivers in a round trip and a little more, plus minWindow.
	// The excess is all that can queue in front of live mail and heartbeats, and is what lets the rate rise.
	minWindow  = 1 << 20
	minSlack   = 5 * time.Millisecond
	slackShare = 8
	// A round trip is measured with the path nearly empty, or it would include our own queue.
	// That idles the link for about one round trip in every probeEvery.
	probeEvery = 8 * time.Second
	// rateMemory is how many rounds the best rate is remembered for.
	rateMemory = 16
	// Bulk gives way to this many times its own length. It must not stop: somebody may
	// have come to wait for a body that is half sent.
	giveWay = 15
)

// window paces the bodies that were asked for. TCP alone would fill every buffer on the path, including those
// that the other connections share. Pushes never wait for it. Urgent bodies go next, and up to minWindow
// of them go however much bulk is in flight.
type window struct {
	ping func()

	mu          sync.Mutex
	lines       [tracks][]waiter
	passed      int // urgent bytes that the head of bulk's line has given way to
	sent, taken [tracks]int64
	late        int64 // bytes of pushes
	opening     bool  // a timer will call release

	emptied, probed time.Time
	roundTrip       time.Duration
	rates           [rateMemory]float64 // bytes a second
	rounds          int
	roundStart      time.Time
	roundTaken      int64
}

type waiter struct {
	rank, bytes int
	admitted    chan struct{}
}

// admit waits until n more bytes may be sent. A track's senders are admitted lowest rank first, and then in order:
// a small mailbox's bodies lie apart and go one by one, and would each wait for every reader of a large one. ctx must be the link's.
func (w *window) admit(ctx context.Context, t track, rank, n int) error {
	admitted := make(chan struct{})
	w.mu.Lock()
	place := sort.Search(len(w.lines[t]), func(i int) bool { return w.lines[t][i].rank > rank })
	w.lines[t] = slices.Insert(w.lines[t], place, waiter{rank, n, admitted})
	w.release()
	w.mu.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// refund takes back bytes that were admitted, and won't be sent.
func (w *window) refund(t track, n int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.sent[t] -= int64(n)
	w.release()
}

// yieldTo takes the pushes that the peer has just said it lacks. Those that are late use up the window:
// where a path shares itself out by connection, theirs would get only a fifth of it.
func (w *window) yieldTo(pushes []push) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.late = 0
	for due := time.Now().Add(-w.round()); len(pushes) > 0 && pushes[0].sent.Before(due); pushes = pushes[1:] {
		w.late += pushes[0].cost
	}
	w.release()
}

// crowded reports whether there is more urgent mail than passes at once.
func (w *window) crowded() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.flying(urgent) >= minWindow
}

func (w *window) flying(t track) int64 { return w.sent[t] - w.taken[t] }

// release admits as many as there is room for. It needs w.mu.
func (w *window) release() {
	for len(w.lines[urgent])+len(w.lines[bulk]) > 0 {
		room := w.room()
		switch {
		case room && len(w.lines[bulk]) > 0 && (len(w.lines[urgent]) == 0 || w.passed >= giveWay*w.lines[bulk][0].bytes):
			w.pass(bulk)
			w.passed = 0
		case len(w.lines[urgent]) > 0 && (room || w.flying(urgent) == 0 || w.flying(urgent)+w.late < minWindow):
			w.passed += w.pass(urgent)
		default:
			return
		}
	}
}

func (w *window) pass(t track) (bytes int) {
	head := w.lines[t][0]
	w.lines[t] = w.lines[t][1:]
	w.sent[t] += int64(head.bytes)
	close(head.admitted)
	return head.bytes
}

// room reports whether the path has room. If time alone will make some, it sees to that.
func (w *window) room() bool {
	now, flying := time.Now(), w.flying(urgent)+w.flying(bulk)
	probe := now.Sub(w.probed) > probeEvery
	if probe && (w.flying(bulk) > 0 || flying >= minWindow) {
		return false
	}
	if probe {
		w.probed = now
		w.ping()
	}
	if probe || flying == 0 {
		w.emptied, w.roundStart, w.roundTaken = now, now, w.taken[urgent]+w.taken[bulk]
	}
	// From empty the window opens over one round, or all of it would be queued at once.
	span := min(w.round(), now.Sub(w.emptied))
	if flying == 0 || flying+w.late < minWindow+int64(slices.Max(w.rates[:])*span.Seconds()) {
		return true
	}
	if span < w.round() && !w.opening {
		w.opening = true
		time.AfterFunc(time.Millisecond, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.opening = false
			w.release()
		})
	}
	return false
}

func (w *window) round() time.Duration {
	return w.roundTrip + max(minSlack, w.roundTrip/slackShare)
}

func (w *window) pong() {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.roundTrip = time.Since(w.probed)
}

// acknowledge takes the peer's count of the bytes that it has taken on a track.
func (w *window) acknowledge(t track, taken int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if taken < w.taken[t] || taken > w.sent[t] {
		return errBadFrame
	}
	w.taken[t] = taken
	if elapsed := time.Since(w.roundStart); elapsed >= w.round() {
		all := w.taken[urgent] + w.taken[bulk]
		w.rates[w.rounds%rateMemory] = float64(all-w.roundTaken) / elapsed.Seconds()
		w.rounds++
		w.roundStart, w.roundTaken = time.Now(), all
	}
	w.release()
	return nil
}
