package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

// The lists that span accounts are read a page at a time, since an
// iterator that stays open keeps Pebble from freeing memory and disk.
const pageSize = 1024

// page reads up to pageSize items. item leaves the iterator at the next one.
func page[T any](s *Store, from, to []byte, item func(*pebble.Iterator) (T, error)) (items []T, err error) {
	it, err := s.db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return nil, err
	}
	for it.First(); it.Valid() && err == nil && len(items) < pageSize; {
		var next T
		next, err = item(it)
		items = append(items, next)
	}
	return items, errors.Join(err, it.Close())
}

// after returns the first key beyond all that belong to an account.
func after(kind byte, account string) []byte { return append(append([]byte{kind}, account...), 1) }

// Queued is an account, with what the peer lacks of it.
type Queued struct {
	Account string
	ledger.Backlog
}

// Dirty returns the next page of accounts that need a round. Start after "".
func (s *Store) Dirty(afterAccount string) ([]Queued, error) {
	return page(s, after(queueKey, afterAccount), []byte{queueKey + 1}, func(it *pebble.Iterator) (Queued, error) {
		defer it.Next()
		q := Queued{Account: string(it.Key()[1:])}
		err := codec.Decode(it.Value(), &q.Backlog)
		return q, err
	})
}

// Accounts returns the next page of accounts that have any records. Each
// counts a change for every message, which is what a rebuild would send.
func (s *Store) Accounts(afterAccount string) ([]Queued, error) {
	return page(s, after(accountKey, afterAccount), []byte{accountKey + 1}, func(it *pebble.Iterator) (Queued, error) {
		name, _, _ := bytes.Cut(it.Key()[1:], []byte{0})
		q := Queued{Account: string(name)}
		q.Changes = ledger.Open(s.Account(q.Account), 0).Messages
		it.SeekGE(after(accountKey, q.Account))
		return q, nil
	})
}

// Reminders returns the next page of reminders that date from before. Start after the zero value.
func (s *Store) Reminders(last Reminder, before ledger.Age) ([]Reminder, error) {
	return page(s, append(last.key(), 0), Reminder{age: before + 1}.key(), func(it *pebble.Iterator) (Reminder, error) {
		defer it.Next()
		name, key, _ := bytes.Cut(it.Key()[9:], []byte{0})
		return Reminder{ledger.Age(binary.BigEndian.Uint64(it.Key()[1:])), string(name), bytes.Clone(key)}, nil
	})
}

// Queue is the total of all dirty accounts' backlogs.
type Queue struct {
	Accounts, Changes int64
	Messages, Bytes   int64 // the mail that is on this disk only
}

func (q *Queue) add(b *ledger.Backlog, sign int64) {
	if b != nil {
		q.Accounts += sign
		q.Changes += sign * b.Changes
		q.Messages += sign * b.Messages
		q.Bytes += sign * b.Bytes
	}
}

type queueTotals struct {
	accounts, changes, messages, bytes atomic.Int64
	counted                            chan struct{} // closed once they include what was dirty at the start
}

func (t *queueTotals) add(q Queue) {
	if q != (Queue{}) {
		t.accounts.Add(q.Accounts)
		t.changes.Add(q.Changes)
		t.messages.Add(q.Messages)
		t.bytes.Add(q.Bytes)
	}
}

// Queue returns the totals. They are too low for a moment after the start.
func (s *Store) Queue() Queue {
	t := &s.queue
	return Queue{max(0, t.accounts.Load()), max(0, t.changes.Load()), max(0, t.messages.Load()), max(0, t.bytes.Load())}
}

// countQueue adds what was dirty at the start to the totals.
func (s *Store) countQueue(it *pebble.Iterator) {
	defer close(s.queue.counted)
	defer it.Close()
	var q Queue
	for it.First(); it.Valid(); it.Next() {
		if b := new(ledger.Backlog); codec.Decode(it.Value(), b) == nil {
			q.add(b, +1)
		}
	}
	s.queue.add(q)
}
