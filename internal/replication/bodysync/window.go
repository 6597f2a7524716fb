package bodysync

import (
	"context"
	"slices"
	"sort"
	"sync"
	"time"
)

const (
	// The path's own delay must be measured with it nearly empty, or would include our queue.
	// If no ping has found it so for probeEvery, the link idles for a round trip.
	probeEvery = 8 * time.Second
	// Bulk gives way to this many times its own length. It must not stop: somebody may
	// have come to wait for a body that is half sent.
	giveWay = 15
	// A push that is this late takes the whole window. It is more than a lost packet costs on a long path.
	overdue = 100 * time.Millisecond
)

// window paces the bodies that were asked for. TCP alone would fill every buffer on the path, including those
// that the other connections share. It is what the path holds, and a burst. Pushes never wait for it.
// Urgent bodies go next, and a burst of them goes however much bulk is in flight.
type window struct {
	ping func(number int64)

	mu          sync.Mutex
	lines       [tracks][]waiter
	passed      int  // urgent bytes that the head of bulk's line has given way to
	owed        int  // bytes that the last urgent part owes to whole bodies, whatever their rank
	inParts     bool // the last urgent frame was a part, so another is probably being read
	sent, taken [tracks]int64
	late        int64 // bytes of pushes
	path        gauge
	burst       burst
	paced       time.Time // when all that was admitted will have left, at an even pace
	waking      bool      // a timer will call release
}

type waiter struct {
	place
	bytes    int
	admitted chan struct{}
}

// place orders a track's senders. The lowest rank goes first: a small mailbox's bodies lie apart and go one by one, and would each
// wait for every reader of a large one. Then the oldest job does: if they took turns, none would soon be free for that mailbox.
type place struct {
	rank  int
	begun int64
	part  bool // of a long record
}

func (p place) after(q place) bool { return p.rank > q.rank || p.rank == q.rank && p.begun > q.begun }

// admit waits until n more bytes may be sent. ctx must be the link's.
func (w *window) admit(ctx context.Context, t track, p place, n int) error {
	admitted := make(chan struct{})
	w.mu.Lock()
	at := sort.Search(len(w.lines[t]), func(i int) bool { return w.lines[t][i].after(p) })
	w.lines[t] = slices.Insert(w.lines[t], at, waiter{p, n, admitted})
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
	w.burst.refund(w.sent[urgent] + w.sent[bulk])
	w.paced = w.paced.Add(-w.pace(n))
	w.release()
}

// yieldTo takes the pushes that the peer has just said it lacks. Those that are late use up the window:
// where a path shares itself out by connection, theirs would get only a fifth of it.
func (w *window) yieldTo(pushes []push) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.late = 0
	for due := time.Now().Add(-w.path.round()); w.path.measured && len(pushes) > 0 && pushes[0].sent.Before(due); pushes = pushes[1:] {
		if w.late += pushes[0].cost; due.Sub(pushes[0].sent) > overdue {
			w.late = max(w.late, w.burst.size()+w.path.size())
		}
	}
	w.release()
}

// crowded reports whether so many urgent bytes are in flight.
func (w *window) crowded(bytes int) bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.flying(urgent) >= int64(bytes)
}

// frameSize is how much to send at once.
func (w *window) frameSize() int {
	w.mu.Lock()
	defer w.mu.Unlock()
	return w.burst.frameSize()
}

func (w *window) flying(t track) int64 { return w.sent[t] - w.taken[t] }

// release admits as many as there is room for. It needs w.mu.
func (w *window) release() {
	for len(w.lines[urgent])+len(w.lines[bulk]) > 0 {
		room := w.room()
		urgentDue := len(w.lines[urgent]) > 0 || w.inParts && w.flying(urgent) > 0
		switch {
		case room && len(w.lines[bulk]) > 0 && (!urgentDue || w.passed >= giveWay*w.lines[bulk][0].bytes):
			w.pass(bulk, 0)
			w.passed = 0
		case len(w.lines[urgent]) > 0 && (room || w.flying(urgent) == 0 || w.flying(urgent)+w.late < w.burst.size()):
			w.passed += w.passUrgent()
		default:
			return
		}
	}
}

// passUrgent gives long records half the link at most. By its rank alone, one would keep all longer requests waiting to its end.
func (w *window) passUrgent() (bytes int) {
	i := 0
	if w.owed > 0 {
		i = max(0, slices.IndexFunc(w.lines[urgent], func(next waiter) bool { return !next.part }))
	}
	next := w.lines[urgent][i]
	if w.inParts = next.part; next.part {
		w.owed = next.bytes
	} else {
		w.owed -= min(w.owed, next.bytes)
	}
	return w.pass(urgent, i)
}

// pass admits the ith in a track's line.
func (w *window) pass(t track, i int) (bytes int) {
	head := w.lines[t][i]
	w.lines[t] = slices.Delete(w.lines[t], i, i+1)
	if number, due := w.path.nextPing(w.flying(urgent) + w.flying(bulk)); due {
		w.ping(number)
	}
	w.sent[t] += int64(head.bytes)
	w.burst.sent(w.sent[urgent]+w.sent[bulk], w.flying(urgent)+w.flying(bulk))
	// What passes without waiting can put the rest back by a round at most.
	w.paced = time.Now().Add(min(max(0, time.Until(w.paced))+w.pace(head.bytes), w.path.round()))
	close(head.admitted)
	return head.bytes
}

// pace is how long n bytes should take to leave. After a stall the window has room for megabytes.
// Sent at once they would overflow the path's queue, and the losses would make the next stall.
func (w *window) pace(n int) time.Duration {
	if rate := w.path.lineRate(); rate > 0 {
		return time.Duration(float64(n) / rate * float64(time.Second))
	}
	return time.Duration(float64(n) / float64(w.burst.size()+w.path.size()) * float64(w.path.roundTrip))
}

// room reports whether the path has room. If time alone will make some, it sees to that.
func (w *window) room() bool {
	flying := w.flying(urgent) + w.flying(bulk)
	probe := time.Since(w.path.seenEmpty) > probeEvery
	if probe && (w.flying(bulk) > 0 || flying >= w.burst.size()) {
		return false
	}
	if probe {
		w.path.remeasure()
	}
	if probe || flying == 0 {
		w.path.restart()
	}
	if flying == 0 || flying+w.late < w.burst.size() {
		return true
	} else if flying+w.late >= w.burst.size()+w.path.size() {
		return false
	}
	early := time.Until(w.paced) - minSlack // timers are late
	if early > 0 && !w.waking {
		w.waking = true
		time.AfterFunc(early, func() {
			w.mu.Lock()
			defer w.mu.Unlock()
			w.waking = false
			w.release()
		})
	}
	return early <= 0
}

// pong takes the time at which a ping arrived, by the peer's clock.
func (w *window) pong(number int64, arrived time.Time) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.path.answer(number, arrived)
	w.release()
}

// acknowledge takes the peer's count of the bytes that it has taken on a track.
func (w *window) acknowledge(t track, taken int64) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	if taken < w.taken[t] || taken > w.sent[t] {
		return errBadFrame
	}
	w.path.count(taken - w.taken[t])
	w.taken[t] = taken
	w.burst.taken(w.taken[urgent]+w.taken[bulk], &w.path)
	w.release()
	return nil
}
