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
	found := map[string][]*ledger.Unconfirmed{}
	whole, err := s.outbox.Skim(func(payload []byte) error {
		var f frame
		if err := codec.Decode(payload, &f); err != nil {
			return err
		}
		for _, c := range f.copies {
			found[c.account] = append(found[c.account], &ledger.Unconfirmed{After: c.After, Stored: c.Stored, Lines: c.Lines})
		}
		return nil
	})
	if err != nil || !whole || s.Recovering() {
		return
	}
	for account, copies := range found {
		s.outbox.standing.Store(account, sync.OnceValue(func() bool {
			kv, release := s.Account(account).Snapshot()
			defer release()
			return ledger.Open(kv, 0).IsCopiedIn(copies)
		}))
	}
}

// stands is first called before the account's first step. Each step then adds its own copy.
func (c *copier) stands(account string) bool {
	agrees, found := c.standing.Load(account)
	return found && agrees.(func() bool)()
}
