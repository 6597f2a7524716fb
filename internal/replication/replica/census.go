package replica

import (
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/store"
)

// census tells how far a rebuild's records have got on a link. It counts messages.
type census struct {
	all     atomic.Int64 // 0 until they have been counted
	settled atomic.Int64 // in the accounts that have joined
}

func (l *link) takeCensus() {
	var all int64
	_ = each(l.ctx, l.r.store.Accounts, func(q store.Queued) error { // the catch-up meets the same error
		all += q.Changes
		return nil
	})
	l.census.all.Store(max(all, 1))
}

func (a *account) countSettled() {
	if a.link != nil {
		a.link.census.settled.Add(a.ledger.Messages)
	}
}

// left returns the share that has yet to join.
func (c *census) left(current bool) float64 {
	all := c.all.Load()
	switch {
	case current:
		return 0
	case all == 0:
		return 1
	}
	return max(0, 1-float64(c.settled.Load())/float64(all))
}
