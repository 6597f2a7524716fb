package store

import (
	"sync"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// Until the outbox has been renewed, an account's first step copies its whole backlog. A start on a full disk has room
// for neither. So it reads what the outbox has, and lets an account's copies stand if they agree with its log, line for line.

// findStanding comes before any step. After trouble none stand, which only takes room.
func (s *Store) findStanding() {
	found, unended := map[string]*ledger.Copied{}, map[string]bool{}
	whole, err := s.outbox.Skim(func(payload []byte) error {
		var f frame
		if err := codec.Decode(payload, &f); err != nil {
			return err
		}
		for _, c := range f.copies {
			if found[c.account] == nil {
				found[c.account] = new(ledger.Copied)
			}
			found[c.account].Add(c.Unconfirmed)
			unended[c.account] = c.more
		}
		return nil
	})
	if err != nil || !whole || s.Recovering() {
		return
	}
	for account, copies := range found {
		if unended[account] {
			continue
		}
		s.outbox.standing.Store(account, sync.OnceValue(func() bool {
			kv, release := s.Account(account).Snapshot()
			defer release()
			return copies.IsAllOf(kv)
		}))
	}
}

// stands is first called before the account's first step. Each step then adds its own copy.
func (c *copier) stands(account string) bool {
	agrees, found := c.standing.Load(account)
	return found && agrees.(func() bool)()
}
