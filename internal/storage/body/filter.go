package body

import (
	"encoding/binary"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A filter is a Bloom filter of the ids that have an entry. Nearly every body is new, and
// this tells so far more cheaply than the index. It is only in memory. The nil one rules nothing out.
type filter struct{ words []atomic.Uint64 }

// newFilter allows some 20 bits for each body of average size. A filter that is outgrown only costs lookups.
func newFilter(storeBytes int64) *filter {
	const least, most = 1 << 17, 1 << 23 // 1 to 64 MiB
	return &filter{make([]atomic.Uint64, min(max(storeBytes>>16, least), most))}
}

// place needs no hash, as an id is one.
func (f *filter) place(id mailbox.ContentID) (word *atomic.Uint64, bits uint64) {
	for _, b := range id[8:12] {
		bits |= 1 << (b % 64)
	}
	return &f.words[binary.LittleEndian.Uint64(id[:])%uint64(len(f.words))], bits
}

func (f *filter) add(id mailbox.ContentID) {
	if f != nil {
		word, bits := f.place(id)
		word.Or(bits)
	}
}

func (f *filter) lacks(id mailbox.ContentID) bool {
	if f == nil {
		return false
	}
	word, bits := f.place(id)
	return word.Load()&bits != bits
}

// startFilter gives an empty store its filter. Any other has none until the collector's first scan.
func (s *Store) startFilter() error {
	return s.withView(func(v view) error {
		if !v.First() && v.Error() == nil {
			s.filter.Store(newFilter(0))
		}
		return v.Error()
	})
}

// beginFilter starts the next filter, which is free of deleted bodies. It gets every entry that is
// set from now on, so it is complete once those of any later view have been added.
func (s *Store) beginFilter() *filter {
	next := newFilter(s.segments.Bytes())
	s.replacing.Lock()
	defer s.replacing.Unlock()
	s.nextFilter = next
	return next
}

// endFilter puts the next filter to use if it is complete, and otherwise drops it.
func (s *Store) endFilter(complete bool) {
	s.replacing.Lock()
	defer s.replacing.Unlock()
	if complete {
		s.filter.Store(s.nextFilter)
	}
	s.nextFilter = nil
}
