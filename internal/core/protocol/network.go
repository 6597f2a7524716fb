package protocol

import (
	"errors"
	"math/bits"
	"time"
)

// Why a link ends whose heartbeats may still be crossing.
var (
	ErrStuck     = errors.New("the network carries nothing on one of the link's connections")
	ErrAbandoned = errors.New("the peer gave up the link, as the network was losing its packets")
)

// A Sample is how the network has treated what this side sent on the link, since the last one. It is TCP's
// word, which a peer that is slow or frozen doesn't affect. The zero value says nothing.
type Sample struct {
	Length time.Duration
	// Sent and Lost count small packets, which a path that is merely narrow seldom drops.
	Sent, Lost int
	// Stalled is the longest that any connection has been timing out, again and again.
	Stalled time.Duration
	// Moved says that some connection has got on, and Queued that its packets had to queue: the path is full, and so drops some.
	Moved, Queued bool
	// Overflowed says that some large packets crossed and some were lost, as on a narrow path with a short queue. The peer's count once that has lasted.
	Overflowed bool
	// Loaded says that enough was sent to fill the path at times, for all that is known of its width.
	Loaded bool
	// Crowded says that this side has just used a good part of a narrow path, whose queue may be too short to show.
	Crowded bool
}

// These follow from TCP's timers, whatever the lease. It tries again after 0.2, 0.6, 1.4 and 3 s.
const (
	// stuckTime is how long one connection may stall while others get on.
	stuckTime = 1250 * time.Millisecond
	// queueTime is how long a full queue explains lost packets. That adds up, to four times as long.
	queueTime = 500 * time.Millisecond
	// stallTime is how long a connection stands still before that is more than a lost packet or two.
	stallTime = 700 * time.Millisecond
	// clockSlack is how far a sample's clock may be from the side's.
	clockSlack = 50 * time.Millisecond
	// echoTime is how long after a stall TCP may still be finding out what it has lost.
	echoTime = time.Second
	// calmTime is how long the network has to behave after a stall, or after it was bad.
	calmTime = 5 * time.Second
)

// A score sums the losses beyond one packet in ten, and never falls below zero (a CUSUM). One sample can move it
// only so far, so that neither one break nor one burst that overflows a queue reaches badScore.
const (
	lossWeight = 10
	mostStep   = 12
	badScore   = 5 * mostStep
	// doubtfulScore is more than the start of one break comes to.
	doubtfulScore = 2 * mostStep
	// waryScore is enough within calmTime of a stall.
	waryScore = 3 * mostStep
)

// A relapse is a sample that lost over one packet in ten on a path that worked, in that sample or the one before. If a connection
// has stalled, badRelapses among the last recentSamples show a flap. One break has given two at most, and one bad path three.
const badRelapses, recentSamples = 5, 12

// network is what a side makes of the samples. It outlasts links.
//
// It is bad once it loses packets steadily, stalls among relapses, or stalls again soon after a stall. It is good again after calmTime of a link with neither.
type network struct {
	stalled time.Duration // by the last one, unless a full queue explains that
	moving  time.Duration // how long every one has Moved
	moved   Moment
	// Until when a full path explains any loss; and a stall.
	full, overflowing Moment
	crowded           Moment // when a sample last was
	trial             trial

	score      int
	relapses   uint // a bit for each of the recentSamples
	stalling   bool
	stallBegan Moment
	resumed    Moment // when the last stall ended, or 0
	counts     Moment // from when losses are no longer that stall's
	bad        bool
	calm       time.Duration
}

func (n *network) note(now Moment, s Sample) {
	if s.Length == 0 {
		return
	}
	worked := n.moving > 0 || s.Moved
	if s.Moved {
		n.moving, n.moved = n.moving+s.Length, now
	} else {
		n.moving = 0
	}
	if s.Queued {
		n.full = min(max(n.full, now)+queueTime, now+4*queueTime)
	}
	if s.Overflowed {
		n.overflowing = now + 2*queueTime
	}
	if s.Crowded {
		n.crowded = now
	}
	if n.stalling && s.Stalled == 0 {
		n.resume(now, echoTime)
	}
	excused := n.noteTrial(now, s)
	switch {
	case s.Crowded && !n.bad: // only a trial clears a bad network, as to trust it too soon costs UIDs
		s.Lost = 0
	case excused:
		s.Sent, s.Lost = 0, 0
	}
	if now < n.full {
		s.Lost, s.Stalled = 0, 0
	}
	overflows := now < n.overflowing && s.Moved
	if overflows || n.mayHaveCaused(now, s.Stalled) {
		s.Stalled = 0
	}
	loses, stalls, flaps := n.noteLosses(now, s), n.noteStall(now, s.Stalled), n.noteRelapse(s, worked)
	fails := loses || stalls || flaps
	n.planTrial(now, fails, overflows)
	if fails {
		n.bad, n.calm = true, 0
		return
	}
	if s.Moved || s.Stalled == 0 {
		n.calm += s.Length
	}
	n.bad = n.bad && n.calm < calmTime
}

// mayHaveCaused reports whether a stalled connection may have had no try since we crowded the path. TCP waits as long again as it has already.
func (n *network) mayHaveCaused(now Moment, stalled time.Duration) bool {
	return !n.bad && n.crowded != 0 && 2*(now-n.crowded) < stalled
}

func (n *network) wary(at Moment) bool { return n.resumed != 0 && at < n.resumed+calmTime }

// noteLosses reports whether they show the network to be bad. One that has stopped all at once is only broken.
func (n *network) noteLosses(now Moment, s Sample) bool {
	broken := !s.Moved && !n.bad && n.score < doubtfulScore
	if broken || now < n.counts {
		return false
	}
	step := max(-mostStep, min(lossWeight*s.Lost-s.Sent, mostStep))
	n.score = max(0, min(n.score+step, badScore))
	switch {
	case step <= 0:
		return false
	case n.bad:
		return n.score > mostStep
	case n.trial.running() && now >= n.stallBegan+calmTime: // that was an outage, whose backlog may fill the line
	case n.wary(now):
		return n.score >= waryScore
	}
	return n.score >= badScore
}

// noteStall reports whether one has begun that shows the network to be bad.
func (n *network) noteStall(now Moment, stalled time.Duration) bool {
	n.stalled = stalled
	if n.stalling || stalled < stallTime {
		return false
	}
	n.stalling, n.stallBegan = true, now-stalled
	return n.bad || n.wary(n.stallBegan) && n.stallBegan >= n.resumed-clockSlack
}

// noteRelapse reports whether the network flaps. That keeps the score low, as its good moments make up for the others.
func (n *network) noteRelapse(s Sample, worked bool) bool {
	n.relapses = n.relapses << 1 % (1 << recentSamples)
	if n.bad { // a stall may outlast the fault by seconds
		n.relapses = 0
	} else if worked && lossWeight*s.Lost > s.Sent {
		n.relapses++
	}
	return s.Stalled >= stallTime && bits.OnesCount(n.relapses) >= badRelapses
}

// judgeAbandoned settles for one relapse less, and for the peer's word that a connection has stalled.
// Clients have waited for most of a lease by now, and in a flap they would wait as long again for the next link.
func (n *network) judgeAbandoned() {
	if bits.OnesCount(n.relapses) >= badRelapses-1 {
		n.bad, n.calm = true, 0
	}
}

// resume ends a stall. If that was a break of the whole path, what was lost in it is no sign of steady loss.
func (n *network) resume(now Moment, echo time.Duration) {
	n.stalling, n.resumed = false, now
	if !n.bad && n.moving < now-n.stallBegan {
		n.score, n.counts = 0, now+echo
	}
}

// doubtful reports whether the link may be about to end.
func (n *network) doubtful() bool { return n.stalled > 0 || n.score >= doubtfulScore }

// stuck reports whether a connection stands still on a path that works. A break of the whole path gets a lease, as TCP needs time after that.
func (n *network) stuck(now Moment, t Timing) bool {
	return min(n.stalled, n.moving) >= stuckTime || n.stalled >= t.Lease && now < n.moved+t.Lease/2
}

// connect is for a new link.
func (n *network) connect(now Moment) {
	n.stalled, n.moving, n.crowded, n.trial.left = 0, 0, 0, 0
	if n.stalling {
		n.resume(now, 0)
	}
}

// abandon ends a link because of the network. The peer answers in kind, so that neither side has a lease to wait out.
func (s *Side) abandon(now Moment) {
	if s.contact == linked {
		s.network.judgeAbandoned()
	}
	s.link.send(&Signal{Kind: Goodbye, Redial: true})
	s.end(now)
	if s.network.bad {
		s.silent = min(s.silent, now)
	}
}

// hearAbandoned leaves the time to make a new link. If the network allows one, nobody serves alone, and nothing is renumbered.
func (s *Side) hearAbandoned(now Moment) {
	if s.contact != apart {
		s.abandon(now)
	}
	s.held = 0
	s.hearsay = 0 // the peer is running, and will say what it finds
	redial := min(s.Lease/4+handshakesPerLink*s.distance, s.Lease)
	s.silent, s.given, s.next = min(s.silent, now+redial), min(s.given, now), 0
}
