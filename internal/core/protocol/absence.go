package protocol

import "time"

// A silence shows that the peer was out of reach then. While this side is paused or suspended, the peer may
// come back, find nobody, and serve. So after each such absence a side listens for its peer before it goes by an earlier silence.
// See journal/listening-after-a-pause.md.

// listening is that wait.
type listening struct {
	since, until Moment
	// allowance is how long it may be. It is half of the time for which the side last ran, so that one which is starved
	// still gets to serve. But it only halves with each absence, as a few in a row are no starvation.
	allowance time.Duration
	grace     time.Duration // as the lease's
}

// absencePerWait keeps a long absence from getting the short wait of the starvation before it.
const absencePerWait = 32

func (t Timing) fullAllowance() time.Duration { return 4 * t.Lease }

// returned is for a side that has been absent for so long, and last ran at left.
func (l *lease) returned(left, now Moment, absent time.Duration) {
	w := &l.listening
	w.allowance = min(max((left-w.since)/2, w.allowance/2, absent/absencePerWait), l.fullAllowance())
	w.since, w.until, w.grace = now, max(w.until, now+min(w.allowance, l.Lease)), 0
	l.back(now)
}

// listened returns when the wait is over.
func (l *lease) listened() Moment { return l.listening.until + l.listening.grace }

// Listening reports whether the side has run for too short a time, since its start or an absence, to say that its peer is out of reach.
func (s *Side) Listening(now Moment) bool {
	defer s.lockAndLook(s.anyTable(now), now).Unlock()
	return now < s.listened()
}
