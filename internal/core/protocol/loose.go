package protocol

import "time"

// A disk that is slow, but not hung, ends each link within seconds: a client runs out of patience. A promotion that
// is cut off must be made again, so the same mail would be renumbered for as long as that lasts. The sides then make
// a loose link. Facts and bodies cross it, but no account joins and no lease binds, so both serve alone, and at once.

// Past is what has become of a side since the pair was last caught up.
type Past uint8

// The pasts.
const (
	Present Past = iota
	Away         // it was started or paused
	Alone        // it has served a client alone
)

// Loose reports whether the link that follows two hellos is loose. If nobody was served alone, nothing is due to be promoted.
func Loose(ours, theirs Hello) bool {
	return (ours.Slow || theirs.Slow) && (ours.Past == Alone || theirs.Past == Alone) && !MustJoin(ours, theirs)
}

// MustJoin reports whether a side should show nothing until it has joined, as it was only away or is being rebuilt.
func MustJoin(ours, theirs Hello) bool {
	whole := func(one, other Hello) bool {
		d, _ := Meet(one, other) // if that fails, there is no link
		return d.Rebuilt && one.Past != Away
	}
	return !whole(ours, theirs) || !whole(theirs, ours)
}

// pace is what a lease knows of the two disks, and of this side's past.
type pace struct {
	past           Past
	loose          bool   // the link is
	ended          Moment // when the last full link did, or 0
	slow, peerSlow Moment // when each disk last was, or 0
}

// Note records what has become of this side.
func (l *Lease) Note(p Past) {
	if p != Away || l.past != Alone {
		l.past = p
	}
}

// Unlink notes the end of a link.
func (l *Lease) Unlink(now Moment) {
	if !l.loose {
		l.ended = now
	}
}

// Feel takes, at each Interval, how long our disk's syncs are taking. A join waits for up to six of them, which
// must fit in a client's patience. A busy account's commands wait for twice that, so for a while after
// a full link has ended we ask more of the disk. Then one is tried again, in time to converge within a minute.
func (l *Lease) Feel(now Moment, sync time.Duration) {
	const while = 25 // lease times
	syncs := time.Duration(6)
	if within(now, l.ended, while*l.length) {
		syncs *= 2
	}
	if syncs*sync > l.Patience()-l.Interval() {
		l.slow = now
	}
}

// Slow reports whether our disk is too slow for a link to last, and whether the peer's is.
func (l *Lease) Slow(now Moment) (ours, theirs bool) {
	return within(now, l.slow, 2*l.Interval()), within(now, l.peerSlow, 2*l.Interval())
}

// Recovered reports whether neither has been for long enough to end a loose link.
func (l *Lease) Recovered(now Moment) bool {
	return !within(now, max(l.slow, l.peerSlow), l.probation())
}

// A disk that is relieved of rounds can look well for a second or two.
func (l *Lease) probation() time.Duration { return 2 * l.length }

// Introduce fills in our hello. It speaks only for our own disk, or each side would keep the other loose.
func (l *Lease) Introduce(h *Hello, now Moment) {
	h.Slow, h.Past = within(now, l.slow, l.probation()), l.past
}

func within(now, then Moment, span time.Duration) bool { return then != 0 && now < then+span }

// handedOver reports whether a loose link has done all that it can for the account.
func (a *Account) handedOver() bool { return a.link.Loose && a.Stored >= a.Own }
