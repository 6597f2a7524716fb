package meta

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2"
)

// A Reader reads a database, a snapshot of one, or a batch over one.
type Reader struct{ from pebble.Reader }

// A Snapshot is the database as it was at one moment. While it is open, no compaction drops what it can see.
type Snapshot pebble.Snapshot

// NewSnapshot returns one of this moment.
func (db *DB) NewSnapshot() *Snapshot { return (*Snapshot)(db.pebble.NewSnapshot()) }

// Reader lasts until Close.
func (s *Snapshot) Reader() Reader { return Reader{(*pebble.Snapshot)(s)} }

// Close lets go of that moment.
func (s *Snapshot) Close() error { return (*pebble.Snapshot)(s).Close() }

// NewIter returns an iterator over some keys.
func (r Reader) NewIter(keys Span) (*Iterator, error) {
	return iterator(r.from.NewIter(keys.options()))
}

// NewFinder returns one for Find.
func (r Reader) NewFinder() (*Iterator, error) { return iterator(r.from.NewIter(finding())) }

// NewIter is the Reader's, but its options stay off the heap.
func (db *DB) NewIter(keys Span) (*Iterator, error) {
	return iterator(db.pebble.NewIter(keys.options()))
}

// NewFinder is likewise.
func (db *DB) NewFinder() (*Iterator, error) { return iterator(db.pebble.NewIter(finding())) }

// Scan lends walk an iterator, and returns what error that has met.
func (r Reader) Scan(keys Span, walk func(*Iterator)) error { return r.scan(keys.options(), walk) }

// ScanTables is Scan, but leaves out what is only in the log.
func (db *DB) ScanTables(keys Span, walk func(*Iterator)) error {
	o := keys.options()
	o.OnlyReadGuaranteedDurable = true
	return db.scan(o, walk)
}

func (r Reader) scan(o *pebble.IterOptions, walk func(*Iterator)) error {
	it, err := iterator(r.from.NewIter(o))
	if err != nil {
		return err
	}
	walk(it)
	return it.Close()
}

// HasAny reports whether there is a key in a span.
func (r Reader) HasAny(keys Span) (found bool, err error) {
	err = r.Scan(keys, func(it *Iterator) { found = it.First() })
	return found, err
}

// Odds says whether a key will probably be found.
type Odds bool

// The odds.
const (
	Likely   Odds = true
	Unlikely Odds = false
)

// Get returns a key's value. Pebble's own Get is the quicker to find a key. But it ignores the
// filters of the last level, where most keys are, and so reads a block for every key that isn't there.
func (r Reader) Get(key []byte, odds Odds) (value []byte, found bool, err error) {
	if odds == Likely {
		value, closer, err := r.from.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		return bytes.Clone(value), true, closer.Close()
	}
	it, err := r.NewFinder()
	if err != nil {
		return nil, false, err
	}
	value, found = it.Find(key)
	value = bytes.Clone(value)
	err = it.Close()
	return value, found && err == nil, err
}

// Pebble copies an iterator's options.
var withAllFilters, withUpperFilters = pebble.IterOptions{UseL6Filters: true}, pebble.IterOptions{}

func finding() *pebble.IterOptions {
	if outgrown.Load() {
		return &withUpperFilters
	}
	return &withAllFilters
}

// Most of what a lookup costs is cache misses, which keys that come in order share. Many are also made side by side.
const keysPerFinder, mostFinders = 64, 8

// FindAll returns the values of the keys that follow a prefix, and nil for each that isn't there. The caller owns them.
func (r Reader) FindAll(prefix []byte, keys [][]byte) (values [][]byte, err error) {
	values, order := make([][]byte, len(keys)), make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(keys[i], keys[j]) })
	find := func(it *Iterator, piece []int) {
		key := bytes.Clone(prefix)
		for _, i := range piece {
			key = append(key[:len(prefix)], keys[i]...)
			if value, found := it.Find(key); found {
				values[i] = append([]byte{}, value...)
			} else if it.Error() != nil { // which the next seek would clear
				return
			}
		}
	}
	var finders []*Iterator
	var working sync.WaitGroup
	n := max(1, min(len(keys)/keysPerFinder, mostFinders, runtime.GOMAXPROCS(0)/2))
	for piece := range slices.Chunk(order, len(keys)/n+1) {
		var it *Iterator
		if it, err = r.NewFinder(); err != nil {
			break
		}
		if finders = append(finders, it); n == 1 {
			find(it, piece)
		} else {
			working.Go(func() { find(it, piece) })
		}
	}
	working.Wait()
	for _, it := range finders {
		err = cmp.Or(err, it.Close())
	}
	return values, err
}
