package peer

import (
	"errors"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
)

// TCP backs off on each connection by itself, so one can stand still for seconds on a path that works again, while heartbeats
// keep the link alive. Its reader then asks for the missing bytes on Control, and takes whichever copy comes first.
//
// That happens under TLS, by the bytes' places in their connection. So a mistake could only end the link, and never lose, repeat
// or reorder a frame. A connection that stays silent still ends it.

// detourSize is the most that is ever on its way. No more may come between two heartbeats on a narrow link.
const detourSize = 4 << 10

var errBadDetour = errors.New("a malformed detour")

// A detour asks for what some streams are waiting for, or answers that.
type detour struct {
	stretches []stretch
	room      int // for the bytes of all of them
	answer    bool
}

// A stretch is a place in a stream's connection and, in an answer, the bytes from there.
type stretch struct {
	stream int
	from   int64
	bytes  []byte
}

// Code implements codec.Record.
func (d *detour) Code(c *codec.Coder) {
	codec.List(c, 1, &d.stretches)
	codec.Int(c, 2, &d.room)
	codec.Bool(c, 3, &d.answer)
}

// Code implements codec.Record.
func (s *stretch) Code(c *codec.Coder) {
	codec.Int(c, 1, &s.stream)
	codec.Int(c, 2, &s.from)
	codec.Bytes(c, 3, &s.bytes)
}

// stuckAfter is how old a missing byte must be. Up to then it may be in a queue, or TCP's first tries may bring it.
// It is also the longest that a sound connection goes without a keepalive.
func (l *Link) stuckAfter() time.Duration { return 2 * l.silence / keepalivesPerSilence }

// askForDetours does so for the streams whose keepalives are overdue, one question at a time.
// It asks for bytes only while the answers come promptly: otherwise the path is full, and copies would hold up the leases.
func (l *Link) askForDetours() {
	overdue, glance := l.stuckAfter()*17/16, l.stuckAfter()/64
	for room := 0; ; {
		ask, pause := detour{room: room}, overdue
		for _, s := range l.streams[controlStream+1:] {
			silent := s.conn.socket.silent()
			if from, starved := s.conn.socket.spare.wanted(); starved && silent >= overdue {
				ask.stretches = append(ask.stretches, stretch{stream: s.index, from: from})
			}
			pause = min(pause, max(glance, overdue-silent))
		}
		if len(ask.stretches) > 0 {
			asked := time.Now()
			l.sendDetour(ask)
			select {
			case brought := <-l.detourAnswered:
				if time.Since(asked) < l.silence/keepalivesPerSilence {
					l.noteKeepalive() // it shows as well as one of those that the streams wait behind no burst
				}
				if room = detourSize; time.Since(asked) > lateAfter {
					room = 0
				} else if brought || ask.room == 0 {
					pause = glance / 32 // for the readers to take it
				}
			case <-l.Done():
				return
			}
		} else if pause > glance {
			room = 0
		}
		select {
		case <-time.After(pause):
		case <-l.Done():
			return
		}
	}
}

// sendDetour leaves it out of the window's counts.
func (l *Link) sendDetour(d detour) {
	s := l.Control
	s.mu.Lock()
	defer s.mu.Unlock()
	s.enqueueMark(markDetour)
	s.enqueue(codec.Append(nil, &d))
}

// takeDetour runs on the reader of Control, and waits for nothing.
func (l *Link) takeDetour(frame []byte) error {
	var d detour
	if err := codec.Decode(frame, &d); err != nil {
		return err
	}
	for _, s := range d.stretches {
		if s.stream <= controlStream || s.stream >= streamCount {
			return errBadDetour
		}
	}
	if !d.answer {
		l.answerDetour(d)
		return nil
	}
	brought := false
	for _, s := range d.stretches {
		if len(s.bytes) > 0 {
			l.streams[s.stream].conn.socket.supply(s.from, s.bytes)
			brought, l.foundStuck = true, time.Now()
		}
	}
	select {
	case l.detourAnswered <- brought:
		return nil
	default:
		return errBadDetour
	}
}

// answerDetour serves all the streams that are asked for once one has been found stuck,
// either way. A command that needs several of them in turn must not wait that long for each.
func (l *Link) answerDetour(d detour) {
	for _, s := range d.stretches {
		if l.streams[s.stream].conn.socket.tail.isOld(s.from) {
			l.foundStuck = time.Now()
		}
	}
	if time.Since(l.foundStuck) < l.silence {
		room := min(max(d.room, 0), detourSize)
		for i := range d.stretches {
			s := &d.stretches[i]
			s.bytes = l.streams[s.stream].conn.socket.copyFrom(s.from, room)
			room -= len(s.bytes)
		}
	}
	l.sendDetour(detour{stretches: d.stretches, answer: true})
}
