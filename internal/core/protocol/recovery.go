package protocol

import "time"

// Two silences with a moment between them are one to a client, if that moment was too short for its command. So a moment's
// contact renews no whole lease: the two silences share one limit. A silence by itself still gets a whole lease.
// Each side decides this alone, and keeps every lease that it has given. See journal/two-silences.md.

// twoSilences is that limit. With a heartbeat's interval, for which a grant may outlast it, it makes the 3 s that a client may wait.
func (t Timing) twoSilences() time.Duration { return t.Lease*3/2 - t.Interval() }

// shortSilence is the longest that leaves a whole lease for a second one, and the least that is left for that.
func (t Timing) shortSilence() time.Duration { return t.twoSilences() - t.Lease }

// tripsPerCommand is one for a new lease, and those of a STORE.
const tripsPerCommand = 3

// recovery is a link's first moments after a long silence. The zero value is none.
type recovery struct {
	limit Moment // of that silence and the next together
	over  Moment // an answer from here on shows that waiting commands have had their time
}

func (l *lease) recovering() bool { return l.recovery != recovery{} }

// noteAnswer begins or ends a recovery. A link that has outlived the limit was slow, not silent: see ends.
func (l *lease) noteAnswer(now Moment) {
	switch {
	case l.longSilent(now) && now < l.answered+l.twoSilences():
		takes := min(l.Interval()/2+tripsPerCommand*l.distance, l.youth())
		l.recovery = recovery{limit: l.answered + l.twoSilences(), over: now + takes}
	case now >= l.recovery.over:
		l.recovery = recovery{}
	}
	l.answered = now
}

func (l *lease) longSilent(now Moment) bool { return l.mature && now-l.answered > l.shortSilence() }

// length is how long a silence that begins now may last.
func (l *lease) length(now Moment) time.Duration {
	if !l.recovering() {
		return l.Lease
	}
	return min(max(l.recovery.limit-now, l.shortSilence(), 3*l.distance), l.Lease)
}

// hadRespite reports whether this side was alone, before the present link, for long enough to answer the commands that had waited.
// If not, that link is only a moment's contact until it is mature, like one that came just before the silence was complete.
func (s *Side) hadRespite() bool { return s.alone && s.born >= s.parted+s.Interval()/2 }
