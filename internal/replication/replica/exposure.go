package replica

import (
	"cmp"
	"context"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/lodging"
	"twinbox.dev/twinbox/internal/storage/store"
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

// judge is the one place that says whether a disk could be taken away. Operators replace disks on its word.
func (s *Status) judge(owed Debt) {
	s.Current = s.Current && owed&OwesRecords == 0
	s.CaughtUp = s.CaughtUp && owed&(OwesRecords|OwesBacklog) == 0
	s.crossed = s.CaughtUp && owed&^OwesCheck == 0
	s.Safe, s.OnlyDeletedLeft = s.CaughtUp && owed == 0, s.CaughtUp && owed == OwesDeleted
}

// ProvesSafe gives new mail two leases to cross. Mail may have come while this side was down, or since the verify passed its account.
func (r Inside) ProvesSafe(ctx context.Context) bool {
	const looks = 200
	for range looks {
		s := r.Status()
		if s.crossed && s.Backlog.Lacking == 0 && r.lodger.Allows(lodging.Vouch) == nil {
			return true
		}
		if !s.Linked || ctx.Err() != nil || !r.sleep(2*s.Lease/looks) {
			break
		}
	}
	return false
}

// AwaitBothDisks returns nil once the peer has all that we have now, bodies too. The sides must
// have caught up before the visit began, or we could not tell the visitor all that the pair lacks.
func (r Inside) AwaitBothDisks(began Standing) error {
	if !began.Safe {
		return ErrApart
	}
	if !r.opts.Bodies.Volumes.Complete() {
		return errLacksVolume
	}
	ctx, cancel := context.WithTimeout(began.Link.l.ctx, HandOverPatience)
	defer cancel()
	if _, err := r.crew.Losses.Review(ctx); err != nil {
		return err
	}
	if _, err := began.Link.l.Calls.Call(ctx, []byte{callRepair, 1}); err != nil { // for the lost bodies that the visitor has brought
		return err
	}
	return r.awaitBacklog(ctx, func(l *ledger.Ledger, own uint64) bool {
		return l.Safe >= own || l.Stored >= own && l.PeerMisses().Messages == 0
	})
}

// awaitBacklog returns nil once each account has crossed as far as it has got by now.
func (r *Replica) awaitBacklog(ctx context.Context, hasCrossed func(l *ledger.Ledger, own uint64) bool) error {
	// A busy account is never done with its later changes. And all are noted first, or each would cost a round trip.
	due := map[string]uint64{}
	err := Each(ctx, r.store.Dirty, func(q store.Queued) error {
		return r.Peek(q.Account, func(l *ledger.Ledger) { due[q.Account] = l.Own })
	})
	for name, own := range due {
		if err = cmp.Or(err, ctx.Err()); err != nil {
			break
		}
		a := r.acquire(name)
		err = a.whileLinked(ctx, func() bool {
			a.rounds.Want(false)
			return hasCrossed(a.ledger, own)
		})
		a.release()
	}
	return cmp.Or(err, ctx.Err())
}
