package replica

import (
	"context"
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/waits"
)

// Exposure is the mail that may be on one disk only, though it is in no backlog.
type Exposure struct {
	// Held is our deleted mail under legal holds that the peer has yet to copy. It may have had some all along.
	Held      ledger.Tally
	HeldSince time.Time
	// Damaged counts the bodies that this disk has lost, and the peer may have.
	Damaged      int64
	DamagedSince time.Time
	// DeletedSince is when this side, on its present link, began to wait for deleted mail, if it does.
	DeletedSince time.Time
}

// judgeSafety is the one place that says whether a disk could be taken away. Operators replace disks on its word.
func (r *Replica) judgeSafety(s *Status, owed Debt) {
	held := r.bins.held.uncopied.sum()
	s.Exposure.Held, s.Exposure.HeldSince = held.Tally, held.since
	// Mail that has just been deleted is counted, but gets a moment to cross, as new mail does.
	heldIsLate := len(held.newHolds) > 0 || held.Messages > 0 && (!s.KeepsUp || time.Since(held.since) > s.Lease)
	volumeGone := slices.ContainsFunc(s.Bodies.Volumes, func(v body.VolumeStats) bool { return v.State == volume.Missing })
	missed := r.bins.missed.since()
	binIsLate := !missed.IsZero() && time.Since(missed) > s.Lease || r.bins.owesOffer(r.state.Load().link)
	if binIsLate {
		s.Exposure.DeletedSince = slices.MaxFunc([]time.Time{missed, s.Since}, time.Time.Compare)
	}
	restCrossed := s.CaughtUp && !heldIsLate && owed&OwesMail == 0
	s.crossed = restCrossed && !binIsLate
	liveIsSafe := restCrossed && owed&OwesCheck == 0 && !volumeGone
	s.Safe, s.OnlyDeletedLeft = liveIsSafe && !binIsLate, liveIsSafe && binIsLate
}

// growth is what has come under legal holds since some time.
type growth struct {
	ledger.Tally
	since    time.Time
	newHolds []string // the accounts whose whole bin has
}

func (g growth) and(later growth) growth {
	if g.Messages == 0 {
		return later
	}
	g.Messages, g.Bytes = g.Messages+later.Messages, g.Bytes+later.Bytes
	g.newHolds = append(slices.Clip(g.newHolds), later.newHolds...)
	return g
}

// uncopied is the growth that the peer has yet to copy.
type uncopied struct {
	mu             sync.Mutex
	offered, newer growth
	grew           waits.Bell
}

func (u *uncopied) sum() growth {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.offered.and(u.newer)
}

// offer comes before the bins are read for the peer, and copied once it has all of that.
func (u *uncopied) offer() growth {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.offered, u.newer = u.offered.and(u.newer), growth{}
	return u.offered
}

func (u *uncopied) copied() {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.offered = growth{}
}

// noteHeld ends each step.
func (a *account) noteHeld() {
	was, now := a.lastBin, a.ledger.Bin
	a.lastBin = now
	if now.Held != was.Held {
		a.r.bins.holds.note(a.name, a.ledger.HoldNote())
	}
	switch {
	case now.Missed <= was.Missed:
	case now.Refilling, !a.r.state.Load().safe:
		a.r.bins.missed.note(longAgo)
	default:
		a.r.bins.missed.note(time.Now())
	}
	more := growth{Tally: now.Tally, since: a.rules.Self.Now}
	if was.Held {
		more.Messages, more.Bytes = now.Messages-was.Messages, now.Bytes-was.Bytes
	}
	if !now.Held || more.Messages <= 0 {
		return
	}
	if !was.Held {
		more.newHolds = []string{a.name}
	}
	u := &a.r.bins.held.uncopied
	u.mu.Lock()
	defer u.mu.Unlock()
	u.newer = u.newer.and(more)
	u.grew.Ring()
}

// ProvesSafe gives new mail two leases to cross. Mail may have come while this side was down, or since the verify passed its account.
func (r Inside) ProvesSafe(ctx context.Context) bool {
	const looks = 200
	for range looks {
		s := r.Status()
		if s.crossed && s.Backlog.Lacking == 0 {
			return true
		}
		if !s.Linked || ctx.Err() != nil || !r.sleep(2*s.Lease/looks) {
			break
		}
	}
	return false
}
