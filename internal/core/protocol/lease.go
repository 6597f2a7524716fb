package protocol

import (
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
)

// Moment is a reading of this process's monotonic clock. The peer only ever echoes one.
type Moment = time.Duration

// Heartbeat asks for a lease, or grants one.
type Heartbeat struct {
	Asks    Moment        // when the sender asked, or 0
	Answers Moment        // the request that this grants, or 0
	Grants  time.Duration // counted from that request
	Stalled time.Duration // how long the sender has been waiting for its disk
	Drained bool          // see Link.PeerDrained
	Flooded bool          // a backlog's bodies have filled the link for some time
	Slow    bool          // the sender's disk is; see loose.go
	Returns bool          // the sender has stopped using its lease, and is leaving
	Briefly bool          // it is leaving only to serve a client who has waited too long
}

// Code implements codec.Record.
func (h *Heartbeat) Code(c *codec.Coder) {
	codec.Int(c, 1, &h.Asks)
	codec.Int(c, 2, &h.Answers)
	codec.Int(c, 3, &h.Grants)
	codec.Int(c, 4, &h.Stalled)
	codec.Bool(c, 5, &h.Drained)
	codec.Bool(c, 6, &h.Flooded)
	codec.Bool(c, 7, &h.Slow)
	codec.Bool(c, 8, &h.Returns)
	codec.Bool(c, 9, &h.Briefly)
}

// Lease decides when a side may serve. It shows agreed views only while it holds a
// lease from the peer, and serves alone only once the one that it gave has run out.
type Lease struct {
	length   time.Duration
	held     Moment // until when the peer won't serve alone
	expected Moment // until when a new link may go without a lease
	working  Moment // until when the peer's disk counts as working
	given    Moment // until when we won't serve alone
	heard    Moment // when the last heartbeat came
	steady   Moment // since when they have come without a gap
	awake    Moment // when we last looked at the clock
	woke     Moment // when we were last back from a start or a pause
	away     bool   // there has been no link since then
	pace
}

// NewLease is for a server that has just started. It may have given a lease before,
// and its peer is probably there, so it doesn't serve alone for one lease time.
func NewLease(length time.Duration, now Moment) Lease {
	return Lease{length: length, given: now + length, awake: now, woke: now, away: true, pace: pace{past: Away}}
}

// Interval is how often to ask, and the least often to call Wake.
func (l *Lease) Interval() time.Duration { return l.length / 8 }

// Patience is the longest that a client should wait for the peer.
func (l *Lease) Patience() time.Duration { return l.length + l.slack() }

func (l *Lease) slack() time.Duration { return l.length / 4 }

// Wake notices a pause. After one the link has lapsed through no fault of the
// peer's, and one stray reader served alone would renumber a folder.
func (l *Lease) Wake(now Moment) {
	if now-l.awake > l.length/2 {
		l.Back(now)
	}
	l.awake = max(l.awake, now)
}

// Back is for a side that could not serve until now. It tries the peer for a lease time first.
func (l *Lease) Back(now Moment) {
	l.given, l.woke, l.away = max(l.given, now+l.length), now, true
	l.Note(Away)
}

// Blame returns from when the peer is to blame for a wait that began then: not for our own
// pause, nor for the time that it then took to link.
func (l *Lease) Blame(began Moment) Moment { return max(began, l.woke) }

// Link starts on a new link, with no lease. See Link.Returned for the result.
func (l *Lease) Link(now Moment, loose bool) (returned bool) {
	l.held, l.expected, l.working = 0, now+l.length, now+l.length
	if returned = l.away && now < l.woke+l.length; returned {
		l.woke = now
	}
	if l.loose = loose; loose {
		l.peerSlow = now
	}
	l.heard, l.steady, l.away = now, now, false
	return returned
}

// Hear takes a heartbeat, and returns the answer if it needs one. No lease is given
// beyond limit, which is when the client that has waited longest runs out of patience.
func (l *Lease) Hear(now Moment, h Heartbeat, limit Moment) (answer Heartbeat, ok bool) {
	if h.Returns {
		if !h.Briefly || l.past == Alone { // or else nothing needs promoting yet, and the next link is worth the wait
			l.given = min(l.given, now)
		}
		return answer, false
	}
	if l.silent(now) {
		l.steady = now
	}
	if l.heard = now; h.Answers != 0 {
		l.held = max(l.held, h.Answers+h.Grants-h.Grants/16) // clocks run at slightly different rates
	}
	if h.Asks == 0 {
		return answer, false
	}
	if l.working = now + l.length - h.Stalled; h.Slow {
		l.peerSlow = now
	}
	if l.loose { // the peer shows no agreed views, so this only tells it that we are here
		return Heartbeat{Answers: h.Asks, Grants: l.length}, true
	}
	// A peer that doesn't answer us, or can't write, must not keep us from serving alone.
	until := min(now+l.length, l.Lapses()+l.slack(), limit)
	if until <= now {
		return answer, false
	}
	l.given = max(l.given, until)
	return Heartbeat{Answers: h.Asks, Grants: until - now}, true
}

// Steady reports whether the link has worked for long enough that it isn't just flapping. That is
// well short of the patience, so that a client who has waited since it came up doesn't cost the lease.
func (l *Lease) Steady(now Moment) bool { return !l.silent(now) && now-l.steady >= l.length-l.slack() }

func (l *Lease) silent(now Moment) bool { return now-l.heard > 2*l.Interval() }

// Held reports whether views that were read before now may be shown.
func (l *Lease) Held(now Moment) bool { return now < l.held }

// Lapses returns when the link must end, unless the peer is heard from.
func (l *Lease) Lapses() Moment { return min(max(l.held, l.expected), l.working) }

// Free returns from when this side may serve alone, once the link has ended.
func (l *Lease) Free() Moment { return l.given }
