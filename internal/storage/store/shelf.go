package store

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// Pebble rewrites a table at every level where it meets other keys, and in a rebuild live mail is scattered over all the accounts. So accounts that
// take a snapshot move to a shelf: a range of keys that has never been used. Their tables go straight into the last level, and stay there.
//
//	'a' account 0               -> its shelf, if it has one; it then has no other key here
//	'A' shelf account 0 key     its records
//	'A' shelf 0                 its plate: this comes with its tables, and is never deleted
//	'f' shelf                   it has been filled since the last start, so the next looks for its plate
//	'n' shelf                   it is being filled, so a start empties it
//
// Nothing reads a shelf until one ordinary commit points its accounts there, deletes their old keys, and makes
// the steps' other writes. So no account is ever half filled. See journal/shelves.md.

// shelf is a rising number, and then a random one, so that not even one which has been emptied is used again.
type shelf [8]byte

// These are sizes of batches.
const (
	minShelved = 8 << 10   // of an account that is worth a further lookup whenever it is loaded
	minShelf   = 128 << 10 // of those that are worth a file
)

type shelves struct {
	last atomic.Uint32
	none atomic.Bool // which spares that lookup
}

// homeOf returns what an account's keys begin with unless it has a shelf, and is the key that names that.
func homeOf(account string) []byte {
	return append(append(append(make([]byte, 0, len(account)+32), meta.AccountKey), account...), 0)
}

func (h shelf) prefixOf(account string) []byte {
	key := append(append(make([]byte, 0, len(account)+40), meta.ShelfKey), h[:]...)
	return append(append(key, account...), 0)
}

func (h shelf) plate() []byte { return h.prefixOf("") }

var errNoShelf = errors.New("records that a rebuild brought are missing: the end of the manifest is damaged")

// checkShelves looks for the tables that the log relies on. Only the manifest records those, and Pebble takes damage to its end for a torn write.
func (s *Store) checkShelves() (lack error) {
	if migrate.HasShelvesWithoutPlates(&s.disk) {
		return migrate.CheckShelvesWithoutPlates(s.db, errNoShelf)
	}
	err := s.db.Scan(meta.Under(meta.FilledKey), func(it *meta.Iterator) {
		for it.First(); it.Valid() && lack == nil; it.Next() {
			if _, found, err := s.db.Get(shelf(it.Key()[1:]).plate(), meta.Likely); !found {
				lack = cmp.Or(err, errNoShelf)
			}
		}
	})
	return cmp.Or(err, lack)
}

// locate returns what an account's keys begin with.
func (s *Store) locate(from meta.Reader, account string) ([]byte, error) {
	home := homeOf(account)
	if s.shelves.none.Load() {
		return home, nil
	}
	value, found, err := from.Get(home, meta.Likely)
	if !found {
		return home, err
	} else if len(value) != len(shelf{}) {
		return home, meta.ErrCorrupt
	}
	return shelf(value).prefixOf(account), err
}

// openShelves empties those that a crash has left half filled.
func (s *Store) openShelves() error {
	batch := s.db.NewBatch() // it has no index, so no write to it can fail
	defer batch.Close()
	lastErr := s.db.Scan(meta.Under(meta.ShelfKey), func(it *meta.Iterator) {
		if it.Last() {
			s.shelves.last.Store(binary.BigEndian.Uint32(it.Key()[1:]))
		}
		s.shelves.none.Store(!it.Valid())
	})
	err := s.db.Scan(meta.Under(meta.FillingKey), func(it *meta.Iterator) {
		for it.First(); it.Valid(); it.Next() {
			from := append([]byte{meta.ShelfKey}, it.Key()[1:]...)
			_ = batch.DeleteRange(from, append(from, 0xff)) // a name is UTF-8
			_ = batch.Delete(it.Key())
		}
	})
	filledErr := s.db.Scan(meta.Under(meta.FilledKey), func(it *meta.Iterator) {
		for it.First(); it.Valid(); it.Next() { // a new manifest has begun with their tables
			_ = batch.Delete(it.Key())
		}
	})
	if err := cmp.Or(lastErr, err, filledErr); err != nil {
		return err
	}
	return s.db.Apply(batch)
}

// worthShelving returns those of the steps' accounts that should move, in order.
func (s *Store) worthShelving(steps []Step) (accounts []*Account) {
	size := 0
	for _, step := range steps {
		a := step.Keys
		if a.bulk && a.batch != nil && a.batch.Len() >= minShelved {
			accounts, size = append(accounts, a), size+a.batch.Len()
		}
	}
	if size < minShelf || s.Err() != nil || s.fs.Scarce() {
		return nil
	}
	slices.SortFunc(accounts, func(a, b *Account) int { return strings.Compare(a.name, b.name) })
	return accounts
}

// shelve comes before the steps are applied. It fills a shelf for those with snapshots, and leaves in their batches what is still to be done.
func (s *Store) shelve(steps []Step) error {
	accounts := s.worthShelving(steps)
	if accounts == nil {
		return nil
	}
	var to shelf
	binary.BigEndian.PutUint64(to[:], uint64(s.shelves.last.Add(1))<<32|uint64(rand.Uint32()))
	s.shelves.none.Store(false)
	filling := append([]byte{meta.FillingKey}, to[:]...)

	moves := make(chan *meta.Batch)
	go func() { moves <- s.moveTo(to, accounts) }()
	err := s.db.Ingest(tablesOf(to, accounts), func() error {
		// A recovery may use the shelf even if the commit is lost, so all that the steps rest on is durable first.
		return cmp.Or(s.db.Set(filling, nil), s.logHeard(), s.Sync())
	})
	move := <-moves
	if err != nil {
		_ = move.Close()                                 // which only frees memory
		if !disk.NoSpace(err) && !disk.OutOfFiles(err) { // the log can wait for either
			s.Fail(fmt.Errorf("writing tables of metadata in %s: %w", s.opts.Dir, err))
		}
		return s.Err()
	}
	_ = move.Delete(filling) // neither can fail without an index
	_ = move.Set(append([]byte{meta.FilledKey}, to[:]...), nil)
	for _, a := range accounts {
		a.check(a.batch.Close())
		a.batch, move = move, s.db.NewBatch()
		a.usePrefix(to.prefixOf(a.name))
	}
	return cmp.Or(move.Close(), s.Err())
}

// tablesOf cuts the accounts into several tables, so that cores can share the work for which they are locked.
func tablesOf(to shelf, accounts []*Account) (tables []meta.Table) {
	const writesPerTable = 64 << 10
	for len(accounts) > 0 {
		n := 0
		for writes := 0; n < len(accounts) && writes < writesPerTable; n++ {
			writes += int(accounts[n].batch.Count())
		}
		some, first := accounts[:n], len(tables) == 0
		accounts = accounts[n:]
		tables = append(tables, func(w *meta.TableWriter) (err error) {
			if first {
				err = w.Set(to.plate(), nil)
			}
			for i := 0; i < len(some) && err == nil; i++ {
				err = some[i].copyTo(w, to)
			}
			return err
		})
	}
	return tables
}

// copyTo writes all of the account's records, as its batch leaves them.
func (a *Account) copyTo(w *meta.TableWriter, to shelf) (err error) {
	key := to.prefixOf(a.name)
	prefix := len(key)
	a.check(a.batch.Reader().Scan(a.bounds(), func(it *meta.Iterator) {
		for it.First(); it.Valid() && err == nil; it.Next() {
			key = append(key[:prefix], it.Key()[a.prefix:]...)
			err = w.Set(key, it.Value())
		}
	}))
	return errors.Join(err, a.s.Err())
}

// bounds are those of all the account's records.
func (a *Account) bounds() meta.Span { return spanOf(a.key[:a.prefix]) }

// moveTo returns a batch that moves the accounts, and has their steps' writes to other keys.
// Most of those are references. They go in order, as Pebble finds each one's place in memory from that of the last.
func (s *Store) moveTo(to shelf, accounts []*Account) *meta.Batch {
	move, old := s.db.NewBatch(), s.NewReader() // it has no index, so no write to it can fail
	defer old.Close()
	var writes uint32
	for _, a := range accounts {
		writes += a.batch.Count()
	}
	others := make([]meta.Write, 0, writes/3) // a message has four, of which one is its reference
	for _, a := range accounts {
		a.vacate(move, old)
		_ = move.Set(homeOf(a.name), to[:])
		for r := meta.WritesOf(a.batch.Bytes()); len(r) > 0; {
			kind, key, value, _ := r.Next() // the batch has never left memory
			if key[0] != a.key[0] {
				others = append(others, meta.Write{Key: key, Value: value, Kind: kind})
			}
		}
	}
	move.AddSettled(others)
	return move
}

// vacate deletes the records that are committed. Mostly there are few, and a deleted range costs every reader a little.
func (a *Account) vacate(batch *meta.Batch, old *Reader) {
	const many = 64
	all := a.bounds()
	a.check(old.scan(all, func(it *meta.Iterator) {
		it.First()
		for n := 0; it.Valid() && n < many; n++ {
			_ = batch.Delete(it.Key())
			it.Next()
		}
		if it.Valid() {
			_ = batch.DeleteRange(it.Key(), all.To)
		}
	}))
}

// spanOf returns that of an account's keys, given what they begin with.
func spanOf(prefix []byte) meta.Span {
	return meta.Span{From: bytes.Clone(prefix), To: append(bytes.Clone(prefix[:len(prefix)-1]), 1)}
}
