package peer

import (
	"context"
	"errors"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

// Class is how soon something that can wait should cross. The lowest goes first. Heartbeats and
// new work have none: they are sent at once, and what they put in flight is taken from everybody else's room.
type Class int

// The classes.
const (
	Awaited Class = iota // backlog that a client waits for
	Facts                // other backlog of accounts' changes
	Bodies               // other bodies
	classes
)

// A class gives way to this many times its own length. None may stop: somebody may have come to wait for a body that is half sent.
const giveWay = 15

// Place orders the senders of a class. The lowest rank goes first: a small mailbox's bodies lie apart and go one by one, and would each
// wait for every reader of a large one. Then the oldest job does: if they took turns, none would soon be free for that mailbox.
type Place struct {
	Class Class
	Rank  int
	Begun int64
	Part  bool // of something long, whose next part is probably being read
	// Recall, once it is closed, ends the wait with ErrRecalled. It may be nil.
	Recall <-chan struct{}
}

func (p Place) after(q Place) bool { return p.Rank > q.Rank || p.Rank == q.Rank && p.Begun > q.Begun }

// A window paces all backlog. TCP alone would fill every buffer on the path, including those that heartbeats and new work share.
type window struct {
	ping   func(number int64)
	routes [paceStream]route
	// Whether a flow is held back, and when it last filled the path; see newWorkWaits.
	flowHeld   atomic.Bool
	flowFilled atomic.Pointer[time.Time]
	// hushed admits nobody; see Link.Hush. The alarm finds out when that is over.
	hushed atomic.Bool

	mu         sync.Mutex
	lines      [classes]line
	gauge      gauge
	booked     int64     // bytes that were admitted, and have yet to be given to a stream
	reported   time.Time // when the peer last said how much it has read
	paced      time.Time // when all that was admitted will have left, at an even pace
	overloaded time.Time // when new work was last found late; zero if that is over
	wasLate    bool      // new work has been, on this link
	alarm      *time.Timer
}

// A route counts the bytes of frames on one stream.
type route struct {
	sent            atomic.Int64
	asked, reported int64 // how far we have asked the peer to report, and it has
	timed           int64 // one such place, and when we asked
	timedAt         time.Time
	timedBytes      int64   // that were sent with that question
	taken           int64   // by the peer, as far as we know or assume
	pieces          []piece // in flight
	load            int64   // their bytes, and those about to follow
}

type piece struct {
	end, bytes int64
	class      Class
	left       time.Time
	queue      int64 // what its class had in flight then, itself included
}

// A line is one class's senders.
type line struct {
	waiting []waiter
	flying  int64 // admitted, and not known to have arrived
	since   int64 // how much the link had sent when its head came to be that
	inParts bool  // the last piece was a part
	owed    int64 // bytes that this part owes to others, whatever their rank
}

func (l line) busy() bool { return l.flying > 0 || len(l.waiting) > 0 }

type waiter struct {
	Place
	bytes    int64
	admitted chan struct{}
}

// ErrRecalled says that a sender has left its place, to take a better one.
var ErrRecalled = errors.New("recalled from the line")

var errBadReport = errors.New("the peer's report of what it has read makes no sense")

func newWindow(ping func(number int64)) *window { return &window{ping: ping, gauge: newGauge()} }

// admit waits until n more bytes may be sent. ctx must be the link's.
func (w *window) admit(ctx context.Context, p Place, n int64) error {
	if ctx.Err() != nil {
		return context.Cause(ctx)
	}
	admitted := make(chan struct{})
	w.mu.Lock()
	w.wakeUp()
	l := &w.lines[p.Class]
	if len(l.waiting) == 0 {
		l.since, _ = w.totals()
	}
	at := sort.Search(len(l.waiting), func(i int) bool { return l.waiting[i].after(p) })
	l.waiting = slices.Insert(l.waiting, at, waiter{p, n, admitted})
	w.release(ctx)
	w.mu.Unlock()
	select {
	case <-admitted:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-p.Recall:
		return w.recall(ctx, l, admitted)
	}
}

// recall takes a waiter out of its line, unless it has just been admitted.
func (w *window) recall(ctx context.Context, l *line, admitted chan struct{}) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	i := slices.IndexFunc(l.waiting, func(other waiter) bool { return other.admitted == admitted })
	if i < 0 {
		return nil
	}
	l.waiting = slices.Delete(l.waiting, i, i+1)
	w.release(ctx)
	return ErrRecalled
}

// wakeUp forgets the new work that was sent while nothing was paced, since nobody has asked the peer about that.
func (w *window) wakeUp() {
	busy := slices.ContainsFunc(w.lines[:], line.busy)
	if busy || time.Since(w.reported) < w.gauge.round() {
		return
	}
	for i := range w.routes {
		w.routes[i].taken = w.routes[i].sent.Load()
	}
	w.reported = time.Now()
	w.gauge.restart()
}

// totals covers all streams, new work included.
func (w *window) totals() (sent, flying int64) {
	sent, flying = w.booked, w.booked
	for i := range w.routes {
		n := w.routes[i].sent.Load()
		sent, flying = sent+n, flying+n-w.routes[i].taken
	}
	return sent, flying
}

func (w *window) waiting() bool {
	return slices.ContainsFunc(w.lines[:], func(l line) bool { return len(l.waiting) > 0 })
}

// bodiesFillPath reports whether some wait, on a path that has not been seen to be wide. On one that has, they wait for their pace or a slow disk.
func (w *window) bodiesFillPath() bool {
	w.mu.Lock()
	defer w.mu.Unlock()
	return len(w.lines[Bodies].waiting) > 0 && w.gauge.unpaced() <= minUnpaced
}

// empty reports whether a ping would queue behind none of our backlog, and no other ping.
func (w *window) empty() bool {
	return len(w.gauge.pings) == 0 && !slices.ContainsFunc(w.lines[:], func(l line) bool { return l.flying > 0 })
}

// release admits as many as there is room for.
func (w *window) release(ctx context.Context) {
	for w.waiting() {
		if w.gauge.stale() && w.empty() {
			w.gauge.remeasure()
		}
		class, ok := w.next()
		if !ok {
			w.gauge.this.limited = true
			w.lookAgain(ctx)
			return
		}
		w.pass(class)
	}
}

// next returns the class that may send now, if any may.
func (w *window) next() (Class, bool) {
	if w.hushed.Load() {
		return 0, false
	}
	if l := &w.lines[Awaited]; w.gauge.stale() {
		return Awaited, len(l.waiting) > 0 && l.flying == 0
	}
	_, flying := w.totals()
	room := flying < w.gauge.limit() && time.Until(w.paced) <= minSlack/2 // timers are late
	for class := range classes {
		if w.overdue(class) && (room || w.lines[class].flying == 0) {
			return class, true
		}
	}
	for class := range classes {
		l := &w.lines[class]
		if len(l.waiting) == 0 && !(l.inParts && l.flying > 0) {
			continue
		}
		if class == Bodies && (flying >= w.gauge.aim() || w.newWorkWaits()) {
			break
		}
		if w.holdsUpHeartbeats(class) {
			break
		}
		// What a lower class has in flight may be stuck before the peer's disk. It must not keep back a few pieces of this one.
		for _, lower := range w.lines[class+1:] {
			flying -= lower.flying
		}
		few := flying < min(piecesPerSlack*w.gauge.piece(), w.gauge.limit())
		return class, len(l.waiting) > 0 && (room || few || class == Awaited && l.flying < w.gauge.piece())
	}
	return 0, false
}

// newWorkWaits reports whether a flow is held back, or has just filled the path. Bodies then get only what is overdue, or they would take its share of a narrow link.
func (w *window) newWorkWaits() bool {
	filled := w.flowFilled.Load()
	return w.flowHeld.Load() || filled != nil && time.Since(*filled) < flowTime
}

// holdsUpHeartbeats reports whether more of a class might, on a narrow path.
func (w *window) holdsUpHeartbeats(class Class) bool {
	if class != Awaited && w.gauge.veryNarrow() {
		return w.lines[class].flying >= w.gauge.hope || time.Until(w.paced) > minSlack/2
	}
	if class == Awaited { // its client needs the lease too
		return w.gauge.mayBeNarrow() && w.lines[class].flying >= max(w.gauge.hope, firstHope)
	}
	return class == Facts && w.gauge.mayBeNarrow() && w.lines[class].flying >= w.gauge.hope
}

// overdue reports whether a class has given way for long enough.
func (w *window) overdue(class Class) bool {
	l := &w.lines[class]
	sent, _ := w.totals()
	return len(l.waiting) > 0 && sent-l.since >= giveWay*max(l.waiting[0].bytes, minPiece)
}

// pass admits the next of a class. Something long gets half of that class's share at most:
// by its rank alone, it would keep all longer requests waiting to its end.
func (w *window) pass(class Class) {
	l, i := &w.lines[class], 0
	if l.owed > 0 {
		i = max(0, slices.IndexFunc(l.waiting, func(next waiter) bool { return !next.Part }))
	}
	next := l.waiting[i]
	l.waiting = slices.Delete(l.waiting, i, i+1)
	if l.inParts = next.Part; next.Part {
		l.owed = next.bytes
	} else {
		l.owed -= min(l.owed, next.bytes)
	}
	sent, flying := w.totals()
	if time.Since(w.gauge.pinged) >= w.gauge.round()/pingsPerRound {
		w.ping(w.gauge.nextPing(flying + next.bytes))
	}
	l.flying, l.since, w.booked = l.flying+next.bytes, sent+next.bytes, w.booked+next.bytes
	// After a stall there is room for megabytes. Sent at once they would overflow the path's queue, and the losses would make the next stall.
	pace := time.Duration(float64(next.bytes) / float64(w.gauge.limit()) * float64(w.gauge.roundTrip))
	w.paced = time.Now().Add(min(max(0, time.Until(w.paced))+pace, w.gauge.round()))
	if w.gauge.veryNarrow() { // pieces that leave together would arrive together, as one record of TLS, and so would the next
		w.paced = time.Now().Add(unpacedTime / 2 * time.Duration(next.bytes) / time.Duration(w.gauge.hope))
	}
	close(next.admitted)
}

// lookAgain sees to it that room will be noticed which time makes, or new work that arrives: the peer reports that only if pinged.
func (w *window) lookAgain(ctx context.Context) {
	if len(w.gauge.pings) == 0 && !w.gauge.stale() && time.Since(w.gauge.pinged) >= w.gauge.round() {
		_, flying := w.totals()
		w.ping(w.gauge.nextPing(flying))
	}
	wait := w.gauge.round()
	if until := time.Until(w.paced); until > minSlack/2 { // subtracting first would overflow while nothing has been paced
		wait = until - minSlack/2
	}
	if w.alarm != nil {
		w.alarm.Reset(wait)
		return
	}
	w.alarm = time.AfterFunc(wait, func() {
		w.mu.Lock()
		defer w.mu.Unlock()
		if ctx.Err() == nil {
			w.release(ctx)
		}
	})
}

// fit counts n more bytes of new work on a stream, if they fit. A calm link is not told what has arrived, so it asks now and then.
// Once that comes late, the link is too narrow for it. It then passes nobody for a while, as it would leave them nothing.
func (w *window) fit(stream int, n int64) (fits, ask bool) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.routes[stream]
	if r.reported < r.timed && time.Since(r.timedAt) > w.gauge.roundTrip+unpacedTime {
		if w.overloaded.IsZero() {
			w.gauge.forget()
		}
		w.overloaded, w.wasLate = time.Now(), true
	} else if !w.waiting() || time.Since(w.overloaded) > remeasureAfter {
		w.overloaded = time.Time{}
	}
	sent, room := r.sent.Load(), w.unpacedRoom()
	fits = w.overloaded.IsZero() && !w.hushed.Load() && sent+n-r.reported <= room
	var pushed int64
	if fits {
		sent, pushed = r.sent.Add(n), n
	}
	if r.reported >= r.timed && sent > r.reported && time.Since(r.timedAt) > unpacedTime/4 {
		r.timed, r.timedAt, r.timedBytes, ask = sent, time.Now(), pushed, true
	}
	if ask = ask || sent-r.asked > room/4; ask {
		r.asked = sent
	}
	return fits, ask
}

// unpacedRoom is how much such work may be in flight. On a path that has not been seen to be wide, there is only a hope.
// If that is wrong, accounts' changes and what clients wait for lose half a second or more.
func (w *window) unpacedRoom() int64 {
	switch room := w.gauge.unpaced(); {
	case room > minUnpaced:
		return room
	case slices.ContainsFunc(w.lines[:Bodies], line.busy):
		return 0
	case w.wasLate:
		return w.gauge.limit()
	}
	return max(w.gauge.hope, firstHope)
}

// emptiest returns the bulk stream with the least in flight, and books n more bytes on it.
// If they took turns, one that TCP had stalled would soon hold the whole window.
func (w *window) emptiest(n int64) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	best := firstBulkStream
	for i := best; i < paceStream; i++ {
		if w.routes[i].load < w.routes[best].load {
			best = i
		}
	}
	w.routes[best].load += n
	return best
}

// spend takes what has become of some bytes that were admitted: n are going on a stream, which had been booked for some.
func (w *window) spend(class Class, admitted int64, stream int, n, booked int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.routes[stream]
	w.booked -= admitted
	w.lines[class].flying += n - admitted
	r.load += n - booked
	r.pieces = append(r.pieces, piece{r.sent.Add(n), n, class, time.Now(), w.lines[class].flying - w.booked})
}

// refund takes back bytes that were admitted, and won't be sent.
func (w *window) refund(ctx context.Context, class Class, admitted int64) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.booked -= admitted
	w.lines[class].flying -= admitted
	w.release(ctx)
}

// report takes the peer's count of the bytes that it has read on each stream. If it answers a ping, it says when that arrived, by its own clock.
func (w *window) report(ctx context.Context, taken []int64, ping int64, arrived time.Time) error {
	w.mu.Lock()
	defer w.mu.Unlock()
	var more int64
	for i, n := range taken {
		r := &w.routes[i]
		if n > r.sent.Load() {
			return errBadReport
		}
		if r.reported < r.timed && n >= r.timed {
			w.gauge.crossed(r.timedBytes, time.Since(r.timedAt))
		}
		more, r.reported, r.taken = more+max(0, n-r.taken), n, max(r.taken, n)
		for ; len(r.pieces) > 0 && r.pieces[0].end <= r.taken; r.pieces = r.pieces[1:] {
			w.lines[r.pieces[0].class].flying -= r.pieces[0].bytes
			r.load -= r.pieces[0].bytes
			w.gauge.crossed(r.pieces[0].queue, time.Since(r.pieces[0].left))
			w.gauge.drained(r.pieces[0].queue, time.Since(r.pieces[0].left))
		}
	}
	w.reported = time.Now()
	w.gauge.answer(ping, arrived)
	w.gauge.count(more)
	w.release(ctx)
	return nil
}
