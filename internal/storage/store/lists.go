package store

import (
	"bytes"
	"encoding/binary"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// The lists that span accounts are read a page at a time, since an
// iterator that stays open keeps Pebble from freeing memory and disk.
const pageSize = 1024

// page reads up to pageSize items. item leaves the iterator at the next one.
func page[T any](s *Store, from, to []byte, item func(*meta.Iterator) (T, error)) (items []T, err error) {
	it, err := s.db.NewIter(meta.Span{From: from, To: to})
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
	ledger.Due
}

// Dirty returns the next page of accounts that need a round. Start after "".
func (s *Store) Dirty(afterAccount string) ([]Queued, error) {
	queued, err := s.queuePage(afterAccount)
	if err != nil {
		return nil, err
	}
	return s.withAwaited(queued, afterAccount)
}

func (s *Store) queuePage(afterAccount string) ([]Queued, error) {
	return s.duePage([]byte{meta.QueueKey}, []byte{meta.QueueKey + 1}, afterAccount)
}

func (s *Store) duePage(from, to []byte, afterAccount string) ([]Queued, error) {
	return page(s, slices.Concat(from, []byte(afterAccount), []byte{1}), to, func(it *meta.Iterator) (Queued, error) {
		defer it.Next()
		q := Queued{Account: string(it.Key()[len(from):])}
		err := codec.Decode(it.Value(), &q.Due)
		return q, err
	})
}

// Accounts returns the next page of accounts that have any records. Each
// counts a change for every message, which is what a rebuild would send.
func (s *Store) Accounts(afterAccount string) ([]Queued, error) {
	return s.AccountsBut(afterAccount, func(string) bool { return false })
}

// AccountsBut is Accounts, but counts nothing for some, which spares reading them.
func (s *Store) AccountsBut(afterAccount string, uncounted func(account string) bool) ([]Queued, error) {
	now := s.db.NewSnapshot()
	defer now.Close()
	return page(s, after(meta.AccountKey, afterAccount), []byte{meta.AccountKey + 1}, func(it *meta.Iterator) (Queued, error) {
		name, _, _ := bytes.Cut(it.Key()[1:], []byte{0})
		q := Queued{Account: string(name)}
		if !uncounted(q.Account) {
			q.Changes = ledger.Open(s.accountIn(now, q.Account), 0).Messages
		}
		it.SeekGE(after(meta.AccountKey, q.Account))
		return q, nil
	})
}

// Reminders returns the next page of reminders that date from before. Start after the zero value.
func (s *Store) Reminders(last Reminder, before ledger.Age) ([]Reminder, error) {
	return page(s, append(last.key(), 0), Reminder{age: before + 1}.key(), func(it *meta.Iterator) (Reminder, error) {
		defer it.Next()
		name, key, _ := bytes.Cut(it.Key()[9:], []byte{0})
		return Reminder{ledger.Age(binary.BigEndian.Uint64(it.Key()[1:])), string(name), bytes.Clone(key)}, nil
	})
}

// Queue is the total of all dirty accounts' backlogs.
type Queue struct {
	Accounts, Changes int64
	Messages, Bytes   int64 // the mail that is on this disk only: the peer lacks its fact, or its body
	Lacking           int64 // messages whose bodies are still to come from the peer
	Marked            int64 // accounts whose marks are live
	Refilling         int64 // accounts whose rebuild has yet to bring all their bodies
}

func (q *Queue) fields() [7]*int64 {
	return [...]*int64{&q.Accounts, &q.Changes, &q.Messages, &q.Bytes, &q.Lacking, &q.Marked, &q.Refilling}
}

func (q *Queue) add(d *ledger.Due, sign int64) {
	if d == nil {
		return
	}
	q.Accounts += sign
	q.Changes += sign * d.Changes
	q.Messages += sign * (d.Messages + d.PeerLacks.Messages)
	q.Bytes += sign * (d.Bytes + d.PeerLacks.Bytes)
	if q.Lacking += sign * d.Lacking.Messages; d.Marked {
		q.Marked += sign
	}
	if d.Refilling {
		q.Refilling += sign
	}
}

type queueTotals struct {
	fields  [7]atomic.Int64
	counted chan struct{} // closed once they include what was dirty at the start
	since   atomic.Int64  // the earliest Since in that, or zero
}

func (t *queueTotals) add(q Queue) {
	for i, n := range q.fields() {
		if *n != 0 {
			t.fields[i].Add(*n)
		}
	}
}

func (t *queueTotals) load() (q Queue) {
	for i, n := range q.fields() {
		*n = max(0, t.fields[i].Load())
	}
	return q
}

// Queue returns the totals. They are too low until Counted is closed, a moment after the start.
func (s *Store) Queue() Queue {
	q := s.queue.load()
	s.catchUps.addTo(&q)
	return q
}

// Counted is closed once Queue is right.
func (s *Store) Counted() <-chan struct{} { return s.queue.counted }

// FirstBacklog returns since when the peer had lacked what it lacked at the start, or the zero time. It is right as soon as Queue is.
func (s *Store) FirstBacklog() (since time.Time) {
	if at := s.queue.since.Load(); at != 0 {
		since = time.Unix(at, 0)
	}
	return since
}

// startCounting has what is dirty now added to the totals, and none of the commits that follow.
func (s *Store) startCounting() error {
	lists := map[*queueTotals]meta.Span{&s.queue: meta.Under(meta.QueueKey)}
	for way := range ledger.Ways {
		from, to := s.awaitedBounds(way, awaitedDue)
		lists[&s.catchUps[way].Load().totals] = meta.Span{From: from, To: to}
	}
	it, err := s.db.NewIter(meta.Span{})
	if err != nil {
		return err
	}
	s.queue.counted = make(chan struct{})
	s.workers.Go(func() {
		defer close(s.queue.counted)
		defer it.Close()
		for totals, bounds := range lists {
			it.SetSpan(bounds)
			totals.add(s.countQueue(it))
		}
	})
	return nil
}

func (s *Store) countQueue(it *meta.Iterator) (q Queue) {
	for it.First(); it.Valid(); it.Next() {
		if b := new(ledger.Due); codec.Decode(it.Value(), b) == nil {
			q.add(b, +1)
			if since := s.queue.since.Load(); b.Changes+b.PeerLacks.Messages > 0 && (since == 0 || b.Since < since) {
				s.queue.since.Store(b.Since)
			}
		}
	}
	return q
}
