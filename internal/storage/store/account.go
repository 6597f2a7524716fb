package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// Account is one account's keys, as a ledger.KV. It gathers writes until Commit.
// It is not safe for concurrent use, and an account must have only one.
type Account struct {
	s      *Store
	name   string
	prefix int         // the length of what all its keys begin with
	key    []byte      // the prefix, then room for the rest
	batch  *meta.Batch // nil until it is first needed
	queued Queue       // what the batch adds to the totals
	binned BinTotals   // the same
	bulk   bool        // the batch has a snapshot in it; see shelf.go

	lastOwner []byte
	releases  releases
	awaited   [ledger.Ways]awaitedChange

	begun  bool
	misses misses
	finder *meta.Iterator
	seen   uint32  // how many of the batch's writes the finder knows of
	loan   *Reader // see Borrow
	frozen *meta.Snapshot

	keptAll bool   // the outbox has had all of the account since the start
	kept    Ticket // makes the last copy durable
}

// Account returns the keys of an account. The name has no NUL in it.
// A commit may move them, so without the account's lock read only a Snapshot.
func (s *Store) Account(name string) *Account { return s.accountIn(nil, name) }

// accountIn takes nil for the present.
func (s *Store) accountIn(frozen *meta.Snapshot, name string) *Account {
	a := &Account{s: s, name: name, frozen: frozen}
	prefix, err := s.locate(a.reader(), name)
	a.check(err)
	a.usePrefix(prefix)
	return a
}

func (a *Account) usePrefix(prefix []byte) { a.key, a.prefix = prefix, len(prefix) }

// owner names a message to package body, wherever the account's keys lie. It lasts until the next call.
func (a *Account) owner(id mailbox.ID) []byte {
	a.lastOwner = append(append(append(append(a.lastOwner[:0], meta.AccountKey), a.name...), 0), id[:]...)
	return a.lastOwner
}

func (a *Account) full(key []byte) []byte {
	a.key = append(a.key[:a.prefix], key...)
	return a.key
}

func (a *Account) reader() meta.Reader {
	if a.batch != nil {
		return a.batch.Reader()
	} else if a.frozen != nil {
		return a.frozen.Reader()
	}
	return a.s.db.Reader
}

// Snapshot returns the keys as they are committed now, for reading only, until release is called.
func (a *Account) Snapshot() (kv ledger.KV, release func()) {
	then := a.s.accountIn(a.s.db.NewSnapshot(), a.name)
	return then, func() { then.check(then.frozen.Close()) }
}

func (a *Account) writer() *meta.Batch {
	if a.batch == nil {
		a.batch = a.s.db.NewIndexedBatch()
	}
	return a.batch
}

func (a *Account) check(err error) {
	if err != nil {
		a.Fail(err)
	}
}

// Fail implements ledger.KV.
func (a *Account) Fail(err error) {
	a.s.failRead(fmt.Errorf("account %s: %w", a.name, err))
}

// Begin promises a Commit. Until then all lookups share one iterator, which
// keeps its place in each of Pebble's levels: an account's keys are neighbours.
func (a *Account) Begin() { a.begun = true }

// Get implements ledger.KV.
func (a *Account) Get(key []byte) []byte {
	if a.begun {
		return a.getInStep(key)
	}
	value, _, err := a.reader().Get(a.full(key), meta.Likely)
	a.check(err)
	return value
}

func (a *Account) find(key []byte) (value []byte) {
	var err error
	switch {
	case a.mayGetBorrowed(key):
		return a.getBorrowed(key)
	case a.finder == nil:
		if a.finder, err = a.writer().NewFinder(); err != nil {
			a.Fail(err)
			return nil
		}
	case a.seen != a.batch.Count():
		a.finder.Refresh()
	}
	a.seen = a.batch.Count()
	value, _ = a.finder.Find(a.full(key))
	a.check(a.finder.Error())
	return value
}

// GetAll implements ledger.KV.
func (a *Account) GetAll(keys [][]byte) [][]byte {
	values, err := a.reader().FindAll(a.key[:a.prefix], keys)
	a.check(err)
	return values
}

// Scan implements ledger.KV.
func (a *Account) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix := a.key[:a.prefix]
	bounds := meta.Span{From: slices.Concat(prefix, from), To: slices.Concat(prefix, to)}
	walk := func(it *meta.Iterator) {
		for ok := it.First(); ok && visit(it.Key()[a.prefix:], it.Value()); ok = it.Next() {
		}
	}
	if a.mayScanBorrowed(from[0], to[0]) && !a.loan.scanning {
		a.check(a.loan.scan(bounds, walk))
	} else {
		a.check(a.reader().Scan(bounds, walk))
	}
}

// Set implements ledger.KV.
func (a *Account) Set(key, value []byte) {
	a.misses[key[0]] = hasSome
	a.check(a.writer().Set(a.full(key), value))
}

// Delete implements ledger.KV.
func (a *Account) Delete(key []byte) { a.check(a.writer().Delete(a.full(key))) }

// DeleteRange implements ledger.KV.
func (a *Account) DeleteRange(from, to []byte) {
	a.check(a.writer().DeleteRange(bytes.Clone(a.full(from)), a.full(to)))
}

// Link implements ledger.KV.
func (a *Account) Link(content mailbox.ContentID, id mailbox.ID) {
	a.s.linked.Note(content)
	a.releases.keep(content, id, false)
	body.Link(a.writer(), content, a.owner(id))
}

// LinkAll implements ledger.KV.
func (a *Account) LinkAll(references []ledger.Reference) {
	a.bulk = true
	slices.SortFunc(references, func(x, y ledger.Reference) int { return bytes.Compare(x.Content[:], y.Content[:]) })
	for _, r := range references {
		a.releases.keep(r.Content, r.Message, false)
		body.Link(a.writer(), r.Content, a.owner(r.Message))
	}
}

// Unlink implements ledger.KV.
func (a *Account) Unlink(content mailbox.ContentID, id mailbox.ID) {
	body.Unlink(a.writer(), content, a.owner(id))
}

// User is a message that uses a body.
type User struct {
	Account string
	Message mailbox.ID
}

// Users returns the messages that package body knows as these owners.
func Users(owners [][]byte) []User {
	users := make([]User, len(owners))
	for i, owner := range owners {
		account, id, _ := bytes.Cut(owner[1:], []byte{0})
		users[i].Account = string(account)
		copy(users[i].Message[:], id)
	}
	return users
}

// Queue implements ledger.KV.
func (a *Account) Queue(was, now *ledger.Due) {
	a.setDue(append([]byte{meta.QueueKey}, a.name...), &a.queued, was, now)
}

// Remind implements ledger.KV.
func (a *Account) Remind(age ledger.Age, key []byte) {
	a.check(a.writer().Set(Reminder{age, a.name, key}.key(), nil))
}

// Dismiss deletes a reminder, in the same commit as whatever it led to.
func (a *Account) Dismiss(r Reminder) { a.check(a.writer().Delete(r.key())) }

// Discard ends a step with none of its writes. The Account must not be used again.
func (a *Account) Discard() {
	if a.finder != nil {
		_ = a.finder.Close() // it was only read
	}
	if a.batch != nil {
		_ = a.batch.Close() // which only frees memory
	}
}

// Reminder is a record that waits for the retry window to pass.
type Reminder struct {
	age     ledger.Age
	Account string
	Key     []byte
}

func (r Reminder) key() []byte {
	key := binary.BigEndian.AppendUint64([]byte{meta.ReminderKey}, uint64(r.age))
	return append(append(append(key, r.Account...), 0), r.Key...)
}
