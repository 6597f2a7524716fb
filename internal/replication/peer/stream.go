package peer

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A queue that a burst grew beyond this is not kept.
	maxKeptQueue = maxSlackBytes
	// A busy stream reads this many frames ahead of Receive. With none, every
	// frame waits for a goroutine to wake, which allows only some 13,000 a second.
	readAhead = 64
	// Short frames that clients wait for may come by the thousand while a goroutine waits for a processor.
	crowdAhead = 1024
)

// A Stream carries frames both ways, in order, over one connection of a Link.
// Its methods are safe for concurrent use.
type Stream struct {
	name   string
	index  int
	limit  int
	link   *Link
	conn   conn
	frames chan []byte   // short, so that a slow receiver slows the sender
	serve  chan server   // see Serve
	wake   chan struct{} // tells the writer that the queue has bytes
	// done is the link's, but for this stream alone: a select locks its channels, and all the streams would fight over one.
	done  <-chan struct{}
	taken atomic.Int64 // the bytes of all frames that have been read

	mu    sync.Mutex
	queue []byte // encoded, and not yet taken by the writer
	used  bool   // a frame or a keepalive was queued since the last keepalive was due
	flow  *flow  // nil unless Send is paced
}

// Send queues a copy of the parts as one frame and never blocks: the caller bounds what it
// queues. Frames that are queued when the link ends, or later, are dropped.
func (s *Stream) Send(parts ...[]byte) {
	if s.check(length(parts)) != nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flow != nil {
		s.sendInTurn(parts)
	} else {
		s.sendNow(parts)
	}
}

// sendNow needs s.mu.
func (s *Stream) sendNow(parts [][]byte) {
	s.link.window.routes[s.index].sent.Add(int64(length(parts)))
	s.enqueue(parts...)
}

// Receive waits for the next frame, which then belongs to the caller. Once the
// link has ended it returns the link's error, and what was under way is lost.
func (s *Stream) Receive() ([]byte, error) {
	if err := s.link.Err(); err != nil {
		return nil, err
	}
	select {
	case frame := <-s.frames:
		return frame, nil
	case <-s.done:
		return nil, s.link.Err()
	}
}

// server is a call of Serve.
type server struct {
	take  func(frame []byte) error
	ended chan error
}

// Serve passes take all further frames, on the goroutine that reads them, until take fails or the link ends. It returns why.
// On a busy machine a frame that has to wake another goroutine takes a quarter of a millisecond. No frame may be read ahead.
func (s *Stream) Serve(take func(frame []byte) error) error {
	ended := make(chan error, 1)
	select {
	case s.serve <- server{take, ended}:
		return <-ended
	case <-s.done:
		return s.link.Err()
	}
}

// Ready reports whether Receive would return a frame at once.
func (s *Stream) Ready() bool { return len(s.frames) > 0 }

// Recycle lets a later Receive reuse a frame's memory. It is optional; after
// it, the caller must not touch any part of the frame.
func (s *Stream) Recycle(frame []byte) { recycle(frame) }

// Quiet is how long the stream has been listening without hearing anything, not
// even a keepalive. It is zero while a frame waits for Receive.
func (s *Stream) Quiet() time.Duration { return s.conn.socket.quiet() }

// Sent counts the bytes put on the network, TLS and its handshake included.
func (s *Stream) Sent() int64 { return s.conn.socket.sent.Load() }

// Received counts like Sent, for the other direction.
func (s *Stream) Received() int64 { return s.conn.socket.received.Load() }

// check says why a frame of n bytes can't be sent, if it can't.
func (s *Stream) check(n int) error {
	if n > s.limit {
		s.fail(errTooLong(uint64(n), s.limit))
	}
	return s.link.Err()
}

func (s *Stream) fail(err error) { s.link.Close(fmt.Errorf("%s stream: %w", s.name, err)) }

// enqueue needs s.mu.
func (s *Stream) enqueue(parts ...[]byte) {
	s.queue = appendFrame(s.queue, parts...)
	s.used = true
	nudge(s.wake)
}

// enqueueMark needs s.mu.
func (s *Stream) enqueueMark(mark byte) {
	s.queue = append(s.queue, mark)
	nudge(s.wake)
}

// keepAlive gives the peer something to hear, unless something went out since it was last due.
func (s *Stream) keepAlive() {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.used = !s.used && len(s.queue) == 0; s.used {
		s.enqueueMark(markKeepalive)
	}
}

func (s *Stream) sendMark(mark byte) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueueMark(mark)
}

// take swaps the queue for an empty one.
func (s *Stream) take(empty []byte) []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	batch := s.queue
	s.queue = empty
	return batch
}

// write sends, in one go, whatever was queued during its previous write.
func (s *Stream) write() {
	var batch []byte
	for {
		select {
		case <-s.wake:
		case <-s.done:
			return
		}
		batch = s.take(batch[:0])
		_, err := s.conn.tls.Write(batch)
		if err == nil {
			err = s.conn.socket.flush()
		}
		if err != nil {
			s.fail(err)
			return
		}
		if cap(batch) > maxKeptQueue {
			batch = nil
		}
	}
}

func (s *Stream) read() {
	in := reader{s.conn.in, s.limit, func(n int) { s.taken.Add(int64(n)) }, func() { nudge(s.link.reportDue) }, s.link.noteKeepalive, nil}
	if s.index == controlStream {
		in.detour = s.link.takeDetour
	}
	for frame, ok := s.next(in); ok; frame, ok = s.next(in) {
		select {
		case s.frames <- frame:
		case to := <-s.serve:
			to.ended <- s.passOn(in, frame, to.take)
		case <-s.done:
			return
		}
	}
}

// passOn is the reader's part of Serve.
func (s *Stream) passOn(in reader, frame []byte, take func([]byte) error) error {
	for ok := true; ok && s.link.Err() == nil; frame, ok = s.next(in) {
		if err := take(frame); err != nil {
			return err
		}
	}
	return s.link.Err()
}

// next reports false if the stream has ended.
func (s *Stream) next(in reader) (frame []byte, ok bool) {
	if s.link.Err() != nil {
		return nil, false
	}
	frame, err := in.frame()
	if err == ErrGoodbye && s.index != controlStream {
		s.link.noteAbandoned()
	} else if err != nil {
		s.fail(err)
	}
	return frame, err == nil
}
