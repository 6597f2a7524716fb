package store

import "twinbox.dev/twinbox/internal/core/ledger"

// Until the outbox has been renewed, an account's first step copies its whole backlog. A long one goes ahead of the
// step instead, as a series of pages. Its first page makes all earlier copies void, so a series counts only once it has ended.

// pagesPerWait bounds the pages of a series that are in memory.
const pagesPerWait = 16

// copyLongBacklog reports false if the backlog is short enough for the step to copy.
func (a *Account) copyLongBacklog() bool {
	kv, release := a.Snapshot()
	defer release()
	if !ledger.IsBacklogLong(kv) {
		return false
	}
	s, pages := a.s, 0
	for u, last := range ledger.CopyInPages(kv) {
		if s.Err() != nil { // a failed read may have made it up
			break
		}
		s.outbox.add(accountCopy{account: a.name, Unconfirmed: u, more: !last}, true)
		a.kept = s.journal.Ticket()
		s.Probe()
		if pages++; pages%pagesPerWait == 0 {
			_ = s.WaitUnlessFull(a.kept) // the pages then wait for room, and the step's ticket for them
		}
	}
	return true
}

// allCopies is what the outbox has of each account, oldest first.
type allCopies struct {
	of, unended map[string][]*ledger.Unconfirmed
}

func newAllCopies() allCopies {
	return allCopies{map[string][]*ledger.Unconfirmed{}, map[string][]*ledger.Unconfirmed{}}
}

func (all allCopies) add(c accountCopy) {
	var series []*ledger.Unconfirmed
	if c.After != 0 {
		series = all.unended[c.account]
	}
	if series = append(series, c.Unconfirmed); c.more {
		all.unended[c.account] = series
		return
	}
	delete(all.unended, c.account)
	all.of[c.account] = append(all.of[c.account], series...)
}
