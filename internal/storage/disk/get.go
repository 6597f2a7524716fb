package disk

import (
	"bytes"
	"cmp"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
)

// Odds says whether a key will probably be found.
type Odds bool

// The odds.
const (
	Likely   Odds = true
	Unlikely Odds = false
)

// Get returns a key's value. Pebble's own Get is the quicker to find a key. But it ignores the
// filters of the last level, where most keys are, and so reads a block for every key that isn't there.
func Get(r pebble.Reader, key []byte, odds Odds) (value []byte, found bool, err error) {
	if odds == Likely {
		value, closer, err := r.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		return bytes.Clone(value), true, closer.Close()
	}
	it, err := r.NewIter(Finding())
	if err != nil {
		return nil, false, err
	}
	value, found = Find(it, key)
	value = bytes.Clone(value)
	err = it.Close()
	return value, found && err == nil, err
}

// Finding returns the options of an iterator for Find.
func Finding() *pebble.IterOptions { return &pebble.IterOptions{UseL6Filters: !outgrown.Load()} }

// outgrown says that the filters of the database that this process serves no longer fit its cache. It changes only what lookups cost.
var outgrown atomic.Bool

// Weigh is told the sizes of that database's tables and cache. Filters are a fortieth of the tables, and Pebble reads a table's
// whole, so one that is not cached costs a megabyte, to spare a block of 8 KiB. See journal/new-bodies.md.
func Weigh(tables, cache int64) { outgrown.Store(tables/40 > cache*2/3) }

// Find returns a key's value, which lasts until the iterator moves.
func Find(it *pebble.Iterator, key []byte) (value []byte, found bool) {
	if it.SeekPrefixGE(key) && bytes.Equal(it.Key(), key) {
		return it.Value(), true
	}
	return nil, false
}

// Most of what a lookup costs is cache misses, which keys that come in order share. Many are also made side by side.
const keysPerFinder, mostFinders = 64, 8

// FindAll returns the values of the keys that follow a prefix, and nil for each that isn't there. The caller owns them.
func FindAll(r pebble.Reader, prefix []byte, keys [][]byte) (values [][]byte, err error) {
	values, order := make([][]byte, len(keys)), make([]int, len(keys))
	for i := range order {
		order[i] = i
	}
	slices.SortFunc(order, func(i, j int) int { return bytes.Compare(keys[i], keys[j]) })
	find := func(it *pebble.Iterator, piece []int) {
		key := bytes.Clone(prefix)
		for _, i := range piece {
			key = append(key[:len(prefix)], keys[i]...)
			if value, found := Find(it, key); found {
				values[i] = append([]byte{}, value...)
			} else if it.Error() != nil { // which the next seek would clear
				return
			}
		}
	}
	var finders []*pebble.Iterator
	var finding sync.WaitGroup
	n := max(1, min(len(keys)/keysPerFinder, mostFinders, runtime.GOMAXPROCS(0)/2))
	for piece := range slices.Chunk(order, len(keys)/n+1) {
		var it *pebble.Iterator
		if it, err = r.NewIter(Finding()); err != nil {
			break
		}
		if finders = append(finders, it); n == 1 {
			find(it, piece)
		} else {
			finding.Go(func() { find(it, piece) })
		}
	}
	finding.Wait()
	for _, it := range finders {
		err = cmp.Or(err, it.Close())
	}
	return values, err
}

// HasAny reports whether there is a key from one up to, but without, another.
func HasAny(db pebble.Reader, from, to []byte) (bool, error) {
	it, err := db.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return false, err
	}
	found := it.First()
	return found, it.Close()
}
