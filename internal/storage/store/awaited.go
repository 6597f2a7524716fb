package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// The bodies that accounts await (see ledger's awaited.go) are listed apart from the queue, under the number of
// their catch-up. So they leave it all at once, when that number becomes the watermark.
//
//	'v' way, catch-up, 'q', account              -> ledger.Due
//	'v' way, catch-up, 'm', account, 0, position -> ledger.Manifest
//	'w' way                                      -> the watermark
const (
	awaitedDue      = 'q'
	awaitedManifest = 'm'
)

// catchUp is the one after a watermark.
type catchUp struct {
	number uint64
	totals queueTotals
}

type catchUps [ledger.Ways]atomic.Pointer[catchUp]

// awaitedChange is what a commit adds to a catch-up's totals.
type awaitedChange struct {
	catchUp uint64
	Queue
}

func awaitedPrefix(way ledger.Way, catchUp uint64, kind byte) []byte {
	return append(binary.BigEndian.AppendUint64(append(make([]byte, 0, 64), meta.AwaitedKey, byte(way)), catchUp), kind)
}

func (s *Store) awaitedBounds(way ledger.Way, kind byte) (from, to []byte) {
	number := s.catchUps[way].Load().number
	return awaitedPrefix(way, number, kind), awaitedPrefix(way, number, kind+1)
}

func (s *Store) readWatermarks() error {
	for way := range ledger.Ways {
		value, _, err := s.db.Get([]byte{meta.WatermarkKey, byte(way)}, meta.Likely)
		if err != nil {
			return err
		}
		watermark, _ := binary.Uvarint(value)
		s.catchUps[way].Store(&catchUp{number: watermark + 1})
	}
	return nil
}

// Watermark implements ledger.KV.
func (a *Account) Watermark(way ledger.Way) uint64 { return a.s.catchUps[way].Load().number - 1 }

// QueueAwaited implements ledger.KV.
func (a *Account) QueueAwaited(way ledger.Way, catchUp uint64, was, now *ledger.Due) {
	a.awaited[way].catchUp = catchUp
	a.setDue(append(awaitedPrefix(way, catchUp, awaitedDue), a.name...), &a.awaited[way].Queue, was, now)
}

// Await implements ledger.KV.
func (a *Account) Await(catchUp, position uint64, m ledger.Manifest) {
	key := append(append(awaitedPrefix(ledger.In, catchUp, awaitedManifest), a.name...), 0)
	a.check(a.writer().Set(binary.BigEndian.AppendUint64(key, position), m))
}

func (c *catchUps) commit(changes *[ledger.Ways]awaitedChange) {
	for way, change := range changes {
		if now := c[way].Load(); now.number == change.catchUp {
			now.totals.add(change.Queue)
		}
	}
	clear(changes[:])
}

// addTo counts an account once, if one of the lists has all of the others'.
func (c *catchUps) addTo(q *Queue) {
	for way := range c {
		awaited := c[way].Load().totals.load()
		q.Accounts, awaited.Accounts = max(q.Accounts, awaited.Accounts), 0
		for i, n := range awaited.fields() {
			*q.fields()[i] += *n
		}
	}
}

// Awaited returns the part of Queue that a watermark will take away.
func (s *Store) Awaited(way ledger.Way) Queue { return s.catchUps[way].Load().totals.load() }

// withAwaited adds those lists to a page of the queue.
func (s *Store) withAwaited(queued []Queued, afterAccount string) ([]Queued, error) {
	listed := len(queued)
	for way := range ledger.Ways {
		from, to := s.awaitedBounds(way, awaitedDue)
		awaiting, err := s.duePage(from, to, afterAccount)
		if err != nil {
			return nil, err
		}
		queued = append(queued, awaiting...)
	}
	if len(queued) == listed {
		return queued, nil
	}
	slices.SortStableFunc(queued, func(a, b Queued) int { return strings.Compare(a.Account, b.Account) })
	merged := queued[:1]
	for _, q := range queued[1:] {
		last := &merged[len(merged)-1]
		if last.Account != q.Account {
			merged = append(merged, q)
			continue
		}
		last.Lacking, last.PeerLacks = last.Lacking.Plus(q.Lacking), last.PeerLacks.Plus(q.PeerLacks)
		last.Refilling, last.Since = last.Refilling || q.Refilling, cmp.Or(last.Since, q.Since)
	}
	return merged[:min(len(merged), pageSize)], nil // beyond that, a list may have more than its page did
}

// Manifest is a ledger.Manifest, and whose it is.
type Manifest struct {
	Account string
	Bodies  ledger.Manifest
	key     []byte
}

// Manifests returns the next page of those of the catch-up that is under way. Start after the zero value.
func (s *Store) Manifests(last Manifest) ([]Manifest, error) {
	from, to := s.awaitedBounds(ledger.In, awaitedManifest)
	if last.key != nil {
		from = append(bytes.Clone(last.key), 0)
	}
	return s.manifestPage(from, to)
}

// ManifestsOf returns all of an account's, in order, or none if it awaits nothing.
func (s *Store) ManifestsOf(account string) (all []Manifest, _ error) {
	due, _ := s.awaitedBounds(ledger.In, awaitedDue)
	_, awaits, err := s.db.Get(append(due, account...), meta.Likely)
	if !awaits {
		return nil, err
	}
	prefix, _ := s.awaitedBounds(ledger.In, awaitedManifest)
	from, to := slices.Concat(prefix, []byte(account), []byte{0}), slices.Concat(prefix, []byte(account), []byte{1})
	for {
		page, err := s.manifestPage(from, to)
		all = append(all, page...)
		if err != nil || len(page) < pageSize {
			return all, err
		}
		from = append(bytes.Clone(page[len(page)-1].key), 0)
	}
}

// Position returns the one that ledger.KV's Await was given.
func (m Manifest) Position() uint64 { return binary.BigEndian.Uint64(m.key[len(m.key)-8:]) }

func (s *Store) manifestPage(from, to []byte) ([]Manifest, error) {
	prefix := len(awaitedPrefix(ledger.In, 0, awaitedManifest))
	return page(s, from, to, func(it *meta.Iterator) (Manifest, error) {
		defer it.Next()
		account, _, _ := bytes.Cut(it.Key()[prefix:], []byte{0})
		return Manifest{string(account), bytes.Clone(it.Value()), bytes.Clone(it.Key())}, nil
	})
}

// RaiseWatermark ends the catch-up that is under way, one way, unless no account has its number.
// No step may add to that catch-up any more, and there must be only one call at a time.
func (s *Store) RaiseWatermark(way ledger.Way) (raised bool, _ error) {
	number := s.catchUps[way].Load().number
	from, to := awaitedPrefix(way, 0, 0), awaitedPrefix(way, number+1, 0) // a step may have outlasted an earlier one
	lists, err := s.db.NewIter(meta.Span{From: from, To: to})
	if err != nil {
		return false, err
	}
	used := lists.First()
	if err := lists.Close(); err != nil || !used {
		return false, err
	}
	batch := s.db.NewBatch()
	_ = batch.Set([]byte{meta.WatermarkKey, byte(way)}, binary.AppendUvarint(nil, number)) // can't fail without an index
	_ = batch.DeleteRange(from, to)
	if err := errors.Join(s.db.Apply(batch), batch.Close()); err != nil {
		return false, err
	}
	s.catchUps[way].Store(&catchUp{number: number + 1})
	return true, nil
}

func (a *Account) setDue(key []byte, change *Queue, was, now *ledger.Due) {
	if now == nil {
		a.check(a.writer().Delete(key))
	} else {
		a.check(a.writer().Set(key, codec.Append(nil, now)))
	}
	change.add(was, -1)
	change.add(now, +1)
}
