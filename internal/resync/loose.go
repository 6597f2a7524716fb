package resync

import "time"

// A disk that is slow, but not hung, ends each link within seconds: a client runs out of patience. A promotion that
// is cut off must be made again, so the same mail would be renumbered for as long as that lasts. The sides then make
// a loose link. Facts and bodies cross it, but no account joins and no lease binds, so both serve alone, and at once.

// Loose reports whether the link that follows two hellos is loose. A side that has
// only been away has nothing to promote, and must catch up before it shows anything.
func Loose(ours, theirs Hello) bool {
	return (ours.Slow || theirs.Slow) && !ours.Away && !theirs.Away
}

// Feel takes, at each Interval, how long we have been waiting for our disk. One bad moment counts for little.
func (l *Lease) Feel(now Moment, stalled time.Duration) {
	const samples = 8
	if l.strain += (min(stalled, 2*l.Interval()) - l.strain) / samples; l.Strained() {
		l.strained = now
	}
}

// Strained reports whether our disk's syncs have been taking more than an Interval.
func (l *Lease) Strained() bool { return l.strain > l.Interval()/2 }

// Slow reports whether either side's disk is strained.
func (l *Lease) Slow(now Moment) bool {
	return l.Strained() || within(now, l.peerStrained, 2*l.Interval())
}

// Recovered reports whether neither has been for long enough to end a loose link.
func (l *Lease) Recovered(now Moment) bool {
	return !within(now, max(l.strained, l.peerStrained), l.length)
}

// Introduce fills in our hello. It speaks only for our own disk, or each side would keep the other loose.
func (l *Lease) Introduce(h *Hello, now Moment) {
	l.Wake(now)
	h.Slow, h.Away = within(now, l.strained, l.length), l.wasAway(now)
}

func within(now, then Moment, span time.Duration) bool { return then != 0 && now < then+span }

// handedOver reports whether a loose link has done all that it can for the account.
func (a *Account) handedOver() bool { return a.link.Loose && a.offered() && a.Stored >= a.Own }
