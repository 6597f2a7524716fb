package peer

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

// Why a link ended, besides the network's own errors. Match them with errors.Is.
var (
	ErrClosed  = errors.New("this side closed the link")
	ErrGoodbye = errors.New("the peer closed the link")
	ErrSilent  = errors.New("nothing heard from the peer")
)

// BulkStreams is the length of Link.Bulk.
const BulkStreams = 4

// The streams of a link, as the handshake numbers them.
const (
	controlStream = iota
	roundsStream
	longStream
	backlogStream
	asksStream
	urgentStream
	callsStream
	firstBulkStream
	paceStream  = firstBulkStream + BulkStreams
	streamCount = paceStream + 1
)

// keepalivesPerSilence is how often a keepalive falls due in the time that the peer
// would wait for one. An idle stream sends every second one.
const keepalivesPerSilence = 8

// longestBurst is for how many silences a stream is excused while the link is BackedUp.
const longestBurst = 4

// leastBurst is far more than heartbeats bring in the time in which a keepalive falls due.
const leastBurst = 4 << 10

// A Link is a bundle of connections to the peer, which live and end together.
// Each stream has its own, so that none queues behind another. Backlog is sent by a Queue or with a Pass, so that it leaves the network to the rest.
type Link struct {
	Control *Stream   // heartbeats and other signals
	Rounds  *Stream   // metadata, as a flow
	Long    *Queue    // the same, when it would hold up the rest
	Backlog *Queue    // the same, when nobody waits for it
	Asks    *Stream   // requests and receipts for bodies
	Urgent  *Stream   // bodies that somebody waits for
	Bulk    []*Stream // other bodies; Bulk[i] here talks to Bulk[i] there
	Calls   *Calls    // an operator's requests
	Version int64     // of the protocol: the newest that both ends speak
	Remote  Remote

	streams   []*Stream
	window    *window
	reportDue chan struct{} // the peer wants to know how much we have read
	began     time.Time
	keptAlive atomic.Int64  // when the last keepalive came, on any stream, as a time.Duration since then
	silence   time.Duration // see Options
	ctx       context.Context
	end       context.CancelCauseFunc

	peerKeys atomic.Pointer[[]string] // its last keyMarks

	sampler    sampler
	abandoned  chan struct{}
	abandoning sync.Once
	givenUp    atomic.Bool // either side has abandoned it
	stalled    atomic.Bool // by the last sample

	detours        bool // this side takes them
	askingDetours  sync.Once
	detourAnswered chan bool // whether with any bytes
	foundStuck     time.Time // when a stream last was, either way; only the reader of Control uses it
}

func newLink(conns [streamCount]conn, version int64, opts Options) *Link {
	l := &Link{Version: version, reportDue: make(chan struct{}, 1), detourAnswered: make(chan bool, 1), began: time.Now(), silence: opts.Silence}
	l.detours, l.abandoned = !opts.noDetours, make(chan struct{})
	l.window = newWindow(func(number int64) { l.sendNote(note{ping: number}) })
	var handshakes []time.Duration
	for _, c := range conns {
		handshakes = append(handshakes, c.handshake)
	}
	l.window.gauge.shookHands(handshakes)
	l.ctx, l.end = context.WithCancelCause(context.Background())
	add := func(index int, name string, limit, ahead int) *Stream {
		if conns[index].socket.buffer(); l.detours && index != controlStream {
			conns[index].socket.tail.age = l.stuckAfter()
		}
		done := make(chan struct{})
		context.AfterFunc(l.ctx, func() { close(done) })
		s := &Stream{
			name: name, index: index, limit: limit, link: l, conn: conns[index], done: done,
			frames: make(chan []byte, ahead), serve: make(chan server), wake: make(chan struct{}, 1),
		}
		l.streams = append(l.streams, s)
		return s
	}
	l.Control = add(controlStream, "control", MaxFrame, 0)
	l.Rounds = add(roundsStream, "rounds", MaxRoundsFrame, crowdAhead)
	l.Rounds.flow = new(flow)
	l.Long = newQueue(add(longStream, "long", MaxRoundsFrame, 0), Awaited)
	l.Backlog = newQueue(add(backlogStream, "backlog", MaxRoundsFrame, readAhead), Facts)
	l.Asks = add(asksStream, "asks", MaxFrame, crowdAhead)
	l.Urgent = add(urgentStream, "urgent", MaxFrame, readAhead)
	l.Calls = newCalls(add(callsStream, "calls", MaxFrame, 0))
	for i := firstBulkStream; i < paceStream; i++ {
		l.Bulk = append(l.Bulk, add(i, "bulk", MaxFrame, 0)) // what has been read no longer counts as in flight
	}
	add(paceStream, "pace", MaxFrame, 0)
	for _, s := range l.streams {
		go s.read()
		go s.write()
	}
	go l.Long.run()
	go l.Backlog.run()
	go l.keepPace()
	go l.watch()
	if l.detours {
		l.sendNote(note{detours: true})
	}
	return l
}

// Done is closed when the link has ended.
func (l *Link) Done() <-chan struct{} { return l.ctx.Done() }

// Err is nil while the link lives, and then says why it ended.
func (l *Link) Err() error {
	if l.ctx.Err() == nil { // which takes no lock
		return nil
	}
	return context.Cause(l.ctx)
}

// Close ends the link at once. The first reason given stays; nil means ErrClosed.
func (l *Link) Close(reason error) {
	if reason == nil {
		reason = ErrClosed
	}
	l.end(reason)
	for _, s := range l.streams {
		s.conn.socket.reset()
	}
}

// Goodbye ends the link once the peer has received what was sent on Control, or
// after wait. The peer's link ends with ErrGoodbye.
func (l *Link) Goodbye(wait time.Duration) {
	// The peer closes first. If we did, the end of another stream could
	// overtake the last frames.
	l.Control.sendMark(markGoodbye)
	l.CloseAfter(wait)
}

// Bytes totals Stream.Sent and Stream.Received.
func (l *Link) Bytes() (sent, received int64) {
	for _, s := range l.streams {
		sent += s.Sent()
		received += s.Received()
	}
	return sent, received
}

// Quiet is how long nothing has come from the peer, on any stream.
func (l *Link) Quiet() time.Duration {
	shortest := time.Since(l.began)
	for _, s := range l.streams {
		shortest = min(shortest, s.conn.socket.sinceHeard())
	}
	return shortest
}

// BackedUp reports whether all the streams seem to be waiting behind a burst of the peer's, in a queue that they share:
// bytes keep coming, but neither signals nor keepalives do. Connections that are stuck by themselves leave the others' alone.
func (l *Link) BackedUp() bool {
	due := l.silence / keepalivesPerSilence
	return l.Quiet() < due && l.Control.Quiet() >= due && l.keepalivesLate()
}

// keepalivesLate reports whether every stream's are.
func (l *Link) keepalivesLate() bool {
	none := min(l.streams[callsStream].Quiet(), time.Since(l.began)-time.Duration(l.keptAlive.Load()))
	return none >= l.silence/keepalivesPerSilence*5/2
}

func (l *Link) noteKeepalive() { l.keptAlive.Store(int64(time.Since(l.began))) }

// watch sends keepalives, and ends the link when any stream falls silent. One
// timer serves all streams, so that an idle server seldom wakes.
func (l *Link) watch() {
	silence := l.silence
	tick := time.NewTicker(silence / keepalivesPerSilence)
	defer tick.Stop()
	_, receivedBefore := l.Bytes()
	for backedUp := l.began; ; {
		if l.BackedUp() {
			backedUp = time.Now()
		}
		var longest time.Duration
		for _, s := range l.streams {
			quiet := s.Quiet()
			if quiet < longestBurst*silence {
				quiet = min(quiet, time.Since(backedUp))
			}
			if quiet >= silence {
				s.fail(fmt.Errorf("%w for %v", ErrSilent, quiet.Round(time.Millisecond)))
				return
			}
			longest = max(longest, quiet)
		}
		select {
		case <-l.Done():
			return
		case <-time.After(silence - longest):
		case <-tick.C:
			_, received := l.Bytes()
			if received-receivedBefore >= leastBurst && l.keepalivesLate() { // signals can be the burst, as a flood's notices are
				backedUp = time.Now()
			}
			receivedBefore = received
			for _, s := range l.streams {
				s.keepAlive()
			}
		}
	}
}
