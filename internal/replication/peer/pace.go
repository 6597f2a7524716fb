package peer

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
)

// A Pass lets some backlog cross. Use it at once, by one call of one of its methods.
type Pass struct {
	link  *Link
	class Class
	bytes int64
}

// Admit waits until it is the turn of about n bytes of backlog. It fails only if the link ends.
func (l *Link) Admit(p Place, n int) (Pass, error) {
	return Pass{l, p.Class, int64(n)}, l.window.admit(l.ctx, p, int64(n))
}

// Send sends the parts as one frame, like Stream.Send.
func (p Pass) Send(s *Stream, parts ...[]byte) { p.send(s, 0, parts) }

// SendBulk is Send on whichever bulk stream has the least in flight.
func (p Pass) SendBulk(parts ...[]byte) {
	p.send(p.link.streams[p.link.window.emptiest(p.bytes)], p.bytes, parts)
}

// Cancel is for when there is nothing to send after all.
func (p Pass) Cancel() { p.link.window.refund(p.link.ctx, p.class, p.bytes) }

func (p Pass) send(s *Stream, booked int64, parts [][]byte) {
	if s.check(length(parts)) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.queue = appendFrame(s.queue, parts...)
	p.spend(s, int64(length(parts)), booked)
}

// spend follows the frames that the pass was for. It needs s.mu.
func (p Pass) spend(s *Stream, n, booked int64) {
	p.link.window.spend(p.class, p.bytes, s.index, n, booked)
	s.used = true
	s.enqueueMark(markReport)
}

// TrySend is Send for new work that could also cross as backlog. It sends
// nothing if the stream has so much in flight that this would hold up heartbeats, or if the link is Crowded.
func (s *Stream) TrySend(parts ...[]byte) bool {
	if s.check(length(parts)) != nil || s.link.Crowded() {
		return false
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	fits, ask := s.link.window.fit(s.index, int64(length(parts)))
	if fits {
		s.enqueue(parts...)
	}
	if ask {
		s.enqueueMark(markReport)
	}
	return fits
}

// Clogged reports whether TrySend has put so much on the stream, before the path turned out narrow, that others are quicker.
func (s *Stream) Clogged() bool {
	w := s.link.window
	w.mu.Lock()
	defer w.mu.Unlock()
	r := &w.routes[s.index]
	return w.wasLate && r.sent.Load()-r.reported > w.gauge.limit()
}

// Emptiest returns the bulk stream with the least in flight.
func (l *Link) Emptiest() *Stream { return l.streams[l.window.emptiest(0)] }

// PieceSize is how much to send with one pass: what crosses in a few milliseconds.
func (l *Link) PieceSize() int {
	l.window.mu.Lock()
	defer l.window.mu.Unlock()
	return int(l.window.gauge.piece())
}

// Wide reports whether the path has been seen to carry several times its first window promptly.
func (l *Link) Wide() bool {
	l.window.mu.Lock()
	defer l.window.mu.Unlock()
	return l.window.gauge.unpaced() > minUnpaced
}

// Fast reports whether the path has lately carried more than 100 Mbit/s.
func (l *Link) Fast() bool {
	l.window.mu.Lock()
	defer l.window.mu.Unlock()
	return l.window.gauge.carries(time.Second) > 100_000_000/8
}

// Flying is how many bytes of a class are on their way.
func (l *Link) Flying(class Class) int {
	l.window.mu.Lock()
	defer l.window.mu.Unlock()
	return int(l.window.lines[class].flying)
}

// A Queue is a stream for backlog whose senders don't wait. It sends when the link has room, and a long frame in pieces.
type Queue struct {
	*Stream
	class Class
	more  chan struct{}

	queueing sync.Mutex
	waiting  []ranked
	pack     atomic.Pointer[func([]byte) []byte]
}

type ranked struct {
	rank  int
	frame []byte
	void  *atomic.Bool // or nil
}

func newQueue(s *Stream, class Class) *Queue {
	return &Queue{Stream: s, class: class, more: make(chan struct{}, 1)}
}

// Send queues a frame behind those of the same rank or lower. It keeps the frame, which nobody may change any more.
func (q *Queue) Send(rank int, frame []byte) {
	q.Add(nil, rank, frame)
	q.Flush()
}

// Flush sends the frames that have been added.
func (q *Queue) Flush() { nudge(q.more) }

// Add is Send for one of many frames, which may wait for Flush. They then share a write to the socket, and a read at the peer.
// The frame is dropped if void is set before its turn.
func (q *Queue) Add(void *atomic.Bool, rank int, frame []byte) {
	if q.check(len(frame)) != nil {
		return
	}
	q.queueing.Lock()
	defer q.queueing.Unlock()
	at := sort.Search(len(q.waiting), func(i int) bool { return q.waiting[i].rank > rank })
	q.waiting = slices.Insert(q.waiting, at, ranked{rank, frame, void})
}

// PackWith has each frame go through pack as its turn comes.
func (q *Queue) PackWith(pack func(frame []byte) []byte) { q.pack.Store(&pack) }

// next takes whole frames of about so many bytes in all, or one that is longer.
func (q *Queue) next(room int) (frames [][]byte) {
	q.queueing.Lock()
	defer q.queueing.Unlock()
	for ; len(q.waiting) > 0 && (frames == nil || len(q.waiting[0].frame) <= room); q.waiting = q.waiting[1:] {
		if next := q.waiting[0]; next.void == nil || !next.void.Load() {
			frames, room = append(frames, next.frame), room-len(next.frame)
		}
		q.waiting[0] = ranked{}
	}
	return frames
}

func (q *Queue) pieceSize() int { return q.link.window.pieceOf(q.class) }

func (w *window) pieceOf(class Class) int {
	w.mu.Lock()
	defer w.mu.Unlock()
	if class == Facts && w.gauge.mayBeNarrow() {
		return narrowPiece
	}
	return int(w.gauge.piece())
}

func (q *Queue) run() {
	for {
		select {
		case <-q.more:
		case <-q.done:
			return
		}
		for size := q.pieceSize(); ; size = q.pieceSize() {
			frames := q.next(size)
			if frames == nil {
				break
			}
			if pack := q.pack.Load(); pack != nil {
				for i := range frames {
					frames[i] = (*pack)(frames[i])
				}
			}
			for ; len(frames[0]) > size; frames[0] = frames[0][size:] {
				q.sendPiece([][]byte{frames[0][:size]}, true)
			}
			q.sendPiece(frames, false)
		}
	}
}

// sendPiece sends some frames, or an unfinished one.
func (q *Queue) sendPiece(frames [][]byte, unfinished bool) {
	q.queueing.Lock()
	place := Place{Class: q.class, Part: unfinished || len(q.waiting) > 0}
	q.queueing.Unlock()
	pass, err := q.link.Admit(place, length(frames))
	if err != nil {
		return
	}
	q.mu.Lock()
	defer q.mu.Unlock()
	if unfinished {
		q.queue = append(q.queue, markUnfinished)
	}
	for _, frame := range frames {
		q.queue = appendFrame(q.queue, frame)
	}
	pass.spend(q.Stream, int64(length(frames)), 0)
}

// A note is a frame of the pace stream: a ping, or a report of the bytes read on each stream, which may answer one.
type note struct {
	ping    int64
	taken   []int64
	arrived int64    // when the ping did, in nanoseconds of the link's life
	detours bool     // it only says that its sender takes those; to an older release it is a ping
	keys    []string // it only has its sender's keyMarks
}

// Code implements codec.Record.
func (n *note) Code(c *codec.Coder) {
	codec.Int(c, 1, &n.ping)
	codec.Ints(c, 2, &n.taken)
	codec.Int(c, 3, &n.arrived)
	codec.Bool(c, 4, &n.detours)
	codec.Strings(c, 5, &n.keys)
}

func (l *Link) report(ping int64) {
	n := note{ping: ping, arrived: int64(time.Since(l.began))}
	for _, s := range l.streams[:paceStream] {
		n.taken = append(n.taken, s.taken.Load())
	}
	l.sendNote(n)
}

// sendNote leaves the note out of the window's counts.
func (l *Link) sendNote(n note) {
	s := l.streams[paceStream]
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueue(codec.Append(nil, &n))
}

// keepPace sends the reports that the peer asks for, and takes its notes.
func (l *Link) keepPace() {
	s := l.streams[paceStream]
	for {
		select {
		case <-l.Done():
			return
		case <-l.reportDue:
			l.report(0)
		case frame := <-s.frames:
			if err := l.takeNote(frame); err != nil {
				s.fail(err)
			}
		}
	}
}

func (l *Link) takeNote(frame []byte) error {
	var n note
	switch err := codec.Decode(frame, &n); {
	case err != nil:
		return err
	case len(n.keys) > 0:
		l.peerKeys.Store(new(n.keys))
		return nil
	case n.detours && l.detours:
		l.askingDetours.Do(func() { go l.askForDetours() })
		return nil
	case len(n.taken) == 0:
		l.report(n.ping)
		return nil
	case len(n.taken) != paceStream:
		return errBadReport
	}
	l.Rounds.peerHasRead(n.taken[roundsStream]) // first, as new work goes before backlog
	return l.window.report(l.ctx, n.taken, n.ping, l.began.Add(time.Duration(n.arrived)))
}

func nudge(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}
