package replica

import (
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/store"
)

// census tells how far a rebuild's records have got on a link. It counts messages.
type census struct {
	all     atomic.Int64 // 0 until they have been counted
	crossed atomic.Int64 // in the accounts that have joined, and in the extracts that the peer has taken

	mu      sync.Mutex
	partial map[string]int64 // the latter, by account
}

func (l *link) takeCensus() {
	var all int64
	_ = Each(l.ctx, l.r.store.Accounts, func(q store.Queued) error { // the catch-up meets the same error
		all += q.Changes
		return nil
	})
	l.census.all.Store(max(all, 1))
}

func (a *account) countExtract() {
	a.r.snapshots.crossed.Add(1)
	if a.link != nil {
		a.link.census.advance(a.name, a.rounds.Supplied())
	}
}

func (a *account) countSettled() {
	if a.link != nil {
		a.link.census.settle(a.name, a.ledger.Messages)
	}
}

func (c *census) advance(account string, messages int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if messages <= c.partial[account] {
		return
	}
	if c.partial == nil {
		c.partial = map[string]int64{}
	}
	c.crossed.Add(messages - c.partial[account])
	c.partial[account] = messages
}

func (c *census) settle(account string, messages int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.crossed.Add(messages - c.partial[account])
	delete(c.partial, account)
}

// left returns the share that has yet to cross.
func (c *census) left(current bool) float64 {
	all := c.all.Load()
	switch {
	case current:
		return 0
	case all == 0:
		return 1
	}
	return max(0, 1-float64(c.crossed.Load())/float64(all))
}
