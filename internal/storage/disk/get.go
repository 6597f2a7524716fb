package disk

import (
	"bytes"
	"errors"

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
func Finding() *pebble.IterOptions { return &pebble.IterOptions{UseL6Filters: true} }

// Find returns a key's value, which lasts until the iterator moves.
func Find(it *pebble.Iterator, key []byte) (value []byte, found bool) {
	if it.SeekPrefixGE(key) && bytes.Equal(it.Key(), key) {
		return it.Value(), true
	}
	return nil, false
}
