package peer

import (
	"context"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// A flow may have as much unread as the peer has read in flowTime. So it makes a queue of about that
	// length on a narrow path, and on a wide one doubles with each round trip, as TCP does after a pause.
	flowTime = time.Second
	minFlow  = 16 << 10
	// asksPerRoom is how many reports are asked for while that much is sent.
	asksPerRoom = 8
	// lateAfter is longer than a long round trip, or a lost packet's delay, and shorter than the queue of a flow that fills its path.
	lateAfter = 400 * time.Millisecond
	// crowdedFor outlasts one wait of a flood that is being slowed. The path clears in that, which is not the flood's end.
	crowdedFor  = 3 * time.Second
	swampMemory = 10 * time.Second
)

// A flow paces a stream of new work by what the peer has read, which waits for no disk. The rest of a burst waits
// here, in order. In the network's queue it would hold up the heartbeats too, and with them every account's clients.
type flow struct {
	held        [][]byte
	heldBytes   int64
	sent, asked int64     // bytes of frames; how many of them a report has been asked for
	read        int64     // by the peer's last report
	readBefore  int64     // the same, flowTime ago
	readings    []reading // since then
	timed       reading   // what had been sent when the oldest report that we time was asked for
	wasCrowded  time.Time // when such a report last came late, with more waiting to go; or later, see StillCrowded
	pressed     time.Time // since when no report has made room for all that is held; or zero
	wasSwamped  time.Time
}

type reading struct {
	at   time.Time
	read int64
}

func (f *flow) room() int64 {
	for ; len(f.readings) > 0 && time.Since(f.readings[0].at) > flowTime; f.readings = f.readings[1:] {
		f.readBefore = f.readings[0].read
	}
	return max(f.read-f.readBefore, minFlow)
}

func (f *flow) late() bool { return f.read < f.timed.read && time.Since(f.timed.at) > lateAfter }

// sendInTurn needs s.mu.
func (s *Stream) sendInTurn(parts [][]byte) {
	f := s.flow
	room := f.room()
	if len(f.held) == 0 && f.sent-f.read < room {
		s.letGo(room, parts...)
	} else {
		f.held = append(f.held, slices.Concat(parts...))
		f.heldBytes += int64(length(parts))
		s.link.window.flowHeld.Store(true)
	}
}

// letGo needs s.mu. It never leaves as much as minFlow unasked for, so a flow that is held always has a report to come.
func (s *Stream) letGo(room int64, parts ...[]byte) {
	f := s.flow
	s.sendNow(parts)
	if f.sent += int64(length(parts)); f.sent-f.asked >= min(room/asksPerRoom, minFlow) {
		if f.asked = f.sent; f.read >= f.timed.read {
			f.timed = reading{time.Now(), f.sent}
		}
		s.enqueueMark(markReport)
	}
}

// Crowded reports whether new work has lately taken longer to be read than it does on a path that is wide enough.
func (l *Link) Crowded() bool {
	l.Rounds.mu.Lock()
	defer l.Rounds.mu.Unlock()
	f := l.Rounds.flow
	return f.late() || time.Since(f.wasCrowded) < crowdedFor
}

// StillCrowded is Crowded for a caller that is slowing a flood, which may be the only
// reason why new work is on time again. So it prolongs that state while bodies fill a narrow path.
func (l *Link) StillCrowded() bool {
	full := l.window.bodiesFillPath()
	l.Rounds.mu.Lock()
	if f := l.Rounds.flow; full && time.Since(f.wasCrowded) < crowdedFor {
		f.wasCrowded = time.Now()
	}
	l.Rounds.mu.Unlock()
	return l.Crowded()
}

// Swamped reports whether more new work is held than the peer reads in twice flowTime, though it has been reading for a while.
// It is for a caller that then refuses work, which hides that state. So it lasts until there has been no sign of a queue for swampMemory.
func (l *Link) Swamped() bool {
	crowded := l.StillCrowded()
	l.Rounds.mu.Lock()
	defer l.Rounds.mu.Unlock()
	f := l.Rounds.flow
	swamped := crowded && f.overrun()
	if time.Since(f.wasSwamped) < swampMemory {
		swamped = crowded || len(f.held) > 0
	}
	if swamped {
		f.wasSwamped = time.Now()
	}
	return time.Since(f.wasSwamped) < swampMemory
}

func (f *flow) overrun() bool {
	return !f.pressed.IsZero() && time.Since(f.pressed) > lateAfter && f.heldBytes > 2*f.room()
}

// AwaitRead waits until the peer has read all that has been sent on Rounds so far, and reports whether it has.
func (l *Link) AwaitRead(ctx context.Context) bool {
	s, f := l.Rounds, l.Rounds.flow
	s.mu.Lock()
	end := f.sent + f.heldBytes
	s.mu.Unlock()
	hasRead := func() bool {
		s.mu.Lock()
		defer s.mu.Unlock()
		if f.read < end {
			s.enqueueMark(markReport)
		}
		return f.read >= end
	}
	for pause := minSlack; !hasRead(); pause = min(2*pause, flowTime) {
		if !sleep.For(ctx, pause) || l.Err() != nil {
			return false
		}
	}
	return true
}

// peerHasRead takes the peer's count of the stream's bytes, and sends what that makes room for.
func (s *Stream) peerHasRead(n int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.flow
	if f.late() && len(f.held) > 0 { // with nothing held back it was a pause, which is over
		now := time.Now()
		f.wasCrowded = now
		s.link.window.flowFilled.Store(&now)
	}
	if n > f.read {
		f.read, f.readings = n, append(f.readings, reading{time.Now(), n})
	}
	for room := f.room(); len(f.held) > 0 && f.sent-f.read < room; f.held = f.held[1:] {
		s.letGo(room, f.held[0])
		f.heldBytes -= int64(len(f.held[0]))
		f.held[0] = nil
	}
	if len(f.held) == 0 {
		f.pressed = time.Time{}
	} else if f.pressed.IsZero() {
		f.pressed = time.Now()
	}
	s.link.window.flowHeld.Store(len(f.held) > 0)
}
