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

// Get appends a key's value to buf. Pebble's own Get is the quicker to find a key. But it ignores the
// filters of the last level, where most keys are, and so reads a block for every key that isn't there.
func Get(r pebble.Reader, key, buf []byte, odds Odds) (value []byte, found bool, err error) {
	if odds == Likely {
		value, closer, err := r.Get(key)
		if errors.Is(err, pebble.ErrNotFound) {
			return nil, false, nil
		} else if err != nil {
			return nil, false, err
		}
		return append(buf, value...), true, closer.Close()
	}
	it, err := r.NewIter(&pebble.IterOptions{UseL6Filters: true})
	if err != nil {
		return nil, false, err
	}
	if found = it.SeekPrefixGE(key) && bytes.Equal(it.Key(), key); found {
		value = append(buf, it.Value()...)
	}
	err = it.Close()
	return value, found && err == nil, err
}
