package meta

import (
	"bytes"

	"github.com/cockroachdb/pebble/v2"
)

// An Iterator sees the keys as they were when it was made. A move reports whether it has come to a key, whose bytes last until the next move.
type Iterator pebble.Iterator

func iterator(it *pebble.Iterator, err error) (*Iterator, error) { return (*Iterator)(it), err }

func (it *Iterator) raw() *pebble.Iterator { return (*pebble.Iterator)(it) }

func (s Span) options() *pebble.IterOptions {
	return &pebble.IterOptions{LowerBound: s.From, UpperBound: s.To}
}

// First goes to the lowest key.
func (it *Iterator) First() bool { return it.raw().First() }

// Last goes to the highest.
func (it *Iterator) Last() bool { return it.raw().Last() }

// Next goes up.
func (it *Iterator) Next() bool { return it.raw().Next() }

// Prev goes down.
func (it *Iterator) Prev() bool { return it.raw().Prev() }

// SeekGE goes to a key, or to the next above it.
func (it *Iterator) SeekGE(key []byte) bool { return it.raw().SeekGE(key) }

// SeekLT goes to the next below a key.
func (it *Iterator) SeekLT(key []byte) bool { return it.raw().SeekLT(key) }

// NextBefore is Next, but need not search beyond end, where there may be many deleted keys.
func (it *Iterator) NextBefore(end []byte) bool {
	return it.raw().NextWithLimit(end) == pebble.IterValid
}

// SeekBefore is the same for SeekGE.
func (it *Iterator) SeekBefore(key, end []byte) bool {
	return it.raw().SeekGEWithLimit(key, end) == pebble.IterValid
}

// Valid reports whether it is at a key.
func (it *Iterator) Valid() bool { return it.raw().Valid() }

// Key returns that.
func (it *Iterator) Key() []byte { return it.raw().Key() }

// Value returns its value.
func (it *Iterator) Value() []byte { return it.raw().Value() }

// Error returns what has ended the last move.
func (it *Iterator) Error() error { return it.raw().Error() }

// Close returns that too.
func (it *Iterator) Close() error { return it.raw().Close() }

// SetSpan gives it other bounds. A seek must follow.
func (it *Iterator) SetSpan(keys Span) { it.raw().SetBounds(keys.From, keys.To) }

// Clone returns another for the same moment.
func (it *Iterator) Clone(keys Span) (*Iterator, error) {
	return iterator(it.raw().Clone(pebble.CloneOptions{IterOptions: keys.options()}))
}

// Find is for one from NewFinder. It returns a key's value, which lasts until the iterator moves.
func (it *Iterator) Find(key []byte) (value []byte, found bool) {
	if it.raw().SeekPrefixGE(key) && bytes.Equal(it.Key(), key) {
		return it.Value(), true
	}
	return nil, false
}

// Refresh shows a batch's finder the writes to that batch since it was made.
func (it *Iterator) Refresh() { it.raw().SetOptions(finding()) }

// Passed returns how many keys it has read so far, deleted ones too.
func (it *Iterator) Passed() int64 { return int64(it.raw().Stats().InternalStats.PointCount) }
