package deleted

import (
	"slices"
	"sync"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/waits"
)

// Report implements replica.Worker.
func (b *Bins) Report(now replica.Standing, s replica.Status) (_ replica.Status, owed replica.Debt) {
	s.Deleted = b.keeper.status()
	if !b.holds.reinstated.Load() {
		owed |= replica.OwesRecords
	}
	if !b.heldIsSafe(now.Link) {
		owed |= replica.OwesBacklog
	}
	held := b.held.uncopied.sum()
	s.Exposure.Held, s.Exposure.HeldSince = held.Tally, held.since
	// Mail that has just been deleted is counted, but gets a moment to cross, as new mail does.
	if len(held.newHolds) > 0 || held.Messages > 0 && (!s.KeepsUp || time.Since(held.since) > s.Lease) {
		owed |= replica.OwesMail
	}
	missed := b.missed.since()
	if !missed.IsZero() && time.Since(missed) > s.Lease || b.owesOffer(now.Link) {
		s.Exposure.DeletedSince = slices.MaxFunc([]time.Time{missed, s.Since}, time.Time.Compare)
		owed |= replica.OwesDeleted
	}
	return s, owed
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

// BinChanged implements replica.BinKeeper.
func (b *Bins) BinChanged(a replica.Account, was ledger.Bin) {
	now := a.Ledger.Bin
	if now.Held != was.Held {
		b.holds.note(a.Name, a.Ledger.HoldNote())
	}
	switch {
	case now.Missed <= was.Missed && now.Awaits <= was.Awaits:
	case now.Refilling, !a.Standing.Safe:
		b.missed.note(longAgo)
	default:
		b.missed.note(time.Now())
	}
	more := growth{Tally: now.Tally, since: a.Rules.Self.Now}
	if was.Held {
		more.Messages, more.Bytes = now.Messages-was.Messages, now.Bytes-was.Bytes
	}
	if !now.Held || more.Messages <= 0 {
		return
	}
	if !was.Held {
		more.newHolds = []string{a.Name}
	}
	u := &b.held.uncopied
	u.mu.Lock()
	defer u.mu.Unlock()
	u.newer = u.newer.and(more)
	u.grew.Ring()
}
