package store

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Account is one account's keys, as a ledger.KV. It gathers writes until Commit.
// It is not safe for concurrent use, and an account must have only one.
type Account struct {
	s      *Store
	name   string
	prefix int           // the length of what all its keys begin with
	key    []byte        // the prefix, then room for the rest
	batch  *pebble.Batch // nil until it is first needed
	queued Queue         // what the batch adds to the totals
	binned BinTotals     // the same
	bulk   bool          // the batch has a snapshot in it; see shelf.go

	lastOwner []byte
	releases  releases
	awaited   [ledger.Ways]awaitedChange

	begun  bool
	misses misses
	finder *pebble.Iterator
	seen   uint32  // how many of the batch's writes the finder knows of
	loan   *Reader // see Borrow
	frozen *pebble.Snapshot

	keptAll bool   // the outbox has had all of the account since the start
	kept    Ticket // makes the last copy durable
}

// Account returns the keys of an account. The name has no NUL in it.
// A commit may move them, so without the account's lock read only a Snapshot.
func (s *Store) Account(name string) *Account { return s.accountIn(nil, name) }

// accountIn takes nil for the present.
func (s *Store) accountIn(frozen *pebble.Snapshot, name string) *Account {
	a := &Account{s: s, name: name, frozen: frozen}
	prefix, err := s.locate(a.reader(), name)
	a.check(err)
	a.usePrefix(prefix)
	return a
}

func (a *Account) usePrefix(prefix []byte) { a.key, a.prefix = prefix, len(prefix) }

// owner names a message to package body, wherever the account's keys lie. It lasts until the next call.
func (a *Account) owner(id mailbox.ID) []byte {
	a.lastOwner = append(append(append(append(a.lastOwner[:0], accountKey), a.name...), 0), id[:]...)
	return a.lastOwner
}

func (a *Account) full(key []byte) []byte {
	a.key = append(a.key[:a.prefix], key...)
	return a.key
}

func (a *Account) reader() pebble.Reader {
	if a.batch != nil {
		return a.batch
	} else if a.frozen != nil {
		return a.frozen
	}
	return a.s.db
}

// Snapshot returns the keys as they are committed now, for reading only, until release is called.
func (a *Account) Snapshot() (kv ledger.KV, release func()) {
	then := a.s.accountIn(a.s.db.NewSnapshot(), a.name)
	return then, func() { then.check(then.frozen.Close()) }
}

func (a *Account) writer() *pebble.Batch {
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
	value, _, err := disk.Get(a.reader(), a.full(key), disk.Likely)
	a.check(err)
	return value
}

func (a *Account) find(key []byte) (value []byte) {
	var err error
	switch {
	case a.mayGetBorrowed(key):
		return a.getBorrowed(key)
	case a.finder == nil:
		if a.finder, err = a.writer().NewIter(disk.Finding()); err != nil {
			a.Fail(err)
			return nil
		}
	case a.seen != a.batch.Count():
		a.finder.SetOptions(disk.Finding()) // which shows it the writes since
	}
	a.seen = a.batch.Count()
	value, _ = disk.Find(a.finder, a.full(key))
	a.check(a.finder.Error())
	return value
}

// GetAll implements ledger.KV.
func (a *Account) GetAll(keys [][]byte) [][]byte {
	values, err := disk.FindAll(a.reader(), a.key[:a.prefix], keys)
	a.check(err)
	return values
}

// Scan implements ledger.KV.
func (a *Account) Scan(from, to []byte, visit func(key, value []byte) bool) {
	prefix := a.key[:a.prefix]
	bounds := &pebble.IterOptions{LowerBound: slices.Concat(prefix, from), UpperBound: slices.Concat(prefix, to)}
	walk := func(it *pebble.Iterator) {
		for ok := it.First(); ok && visit(it.Key()[a.prefix:], it.Value()); ok = it.Next() {
		}
	}
	if a.mayScanBorrowed(from[0], to[0]) && !a.loan.scanning {
		a.check(a.loan.scan(bounds, walk))
	} else {
		a.check(scanAlone(a.reader(), bounds, walk))
	}
}

// Set implements ledger.KV.
func (a *Account) Set(key, value []byte) {
	a.misses[key[0]] = hasSome
	a.check(a.writer().Set(a.full(key), value, nil))
}

// Delete implements ledger.KV.
func (a *Account) Delete(key []byte) { a.check(a.writer().Delete(a.full(key), nil)) }

// DeleteRange implements ledger.KV.
func (a *Account) DeleteRange(from, to []byte) {
	a.check(a.writer().DeleteRange(bytes.Clone(a.full(from)), a.full(to), nil))
}

// Link implements ledger.KV.
func (a *Account) Link(content mailbox.ContentID, id mailbox.ID) {
	a.s.claims.Note(content)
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
	a.setDue(append([]byte{queueKey}, a.name...), &a.queued, was, now)
}

// Remind implements ledger.KV.
func (a *Account) Remind(age ledger.Age, key []byte) {
	a.check(a.writer().Set(Reminder{age, a.name, key}.key(), nil, nil))
}

// Dismiss deletes a reminder, in the same commit as whatever it led to.
func (a *Account) Dismiss(r Reminder) { a.check(a.writer().Delete(r.key(), nil)) }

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
	key := binary.BigEndian.AppendUint64([]byte{reminderKey}, uint64(r.age))
	return append(append(append(key, r.Account...), 0), r.Key...)
}
