package body

import (
	"context"
	"encoding/binary"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A filter is a Bloom filter of the ids that have had an entry in this run. Nearly every body is new, and this tells so more cheaply than
// the index's own filters. It is only in memory, and of one size. A store that outgrows it, or is too large to be read into it, does without.
type filter struct {
	complete atomic.Bool // until then it rules nothing out
	words    [1 << 19]atomic.Uint64
}

// filterIndex is the size of the largest index that is worth reading for it: about a million bodies.
const filterIndex = 128 << 20

// place needs no hash, as an id is one.
func (f *filter) place(id mailbox.ContentID) (word *atomic.Uint64, bits uint64) {
	for _, b := range id[8:12] {
		bits |= 1 << (b % 64)
	}
	return &f.words[binary.LittleEndian.Uint64(id[:])%uint64(len(f.words))], bits
}

func (f *filter) add(id mailbox.ContentID) {
	word, bits := f.place(id)
	word.Or(bits)
}

func (f *filter) lacks(id mailbox.ContentID) bool {
	if !f.complete.Load() {
		return false
	}
	word, bits := f.place(id)
	return word.Load()&bits != bits
}

// startFilter finds the filter complete if the index is empty.
func (s *Store) startFilter() error {
	s.filter = new(filter)
	return s.withView(func(v view) error {
		s.filter.complete.Store(!v.First() && v.Error() == nil)
		return v.Error()
	})
}

// fillFilter adds the bodies of earlier runs.
func (s *Store) fillFilter(ctx context.Context) error {
	size, err := s.db.EstimateDiskUsage([]byte{prefix}, []byte{prefix + 1})
	if err != nil || size > filterIndex || s.filter.complete.Load() {
		return err
	}
	err = s.eachBody(ctx, mailbox.ContentID{}, func(it item) error {
		if it.stored {
			s.filter.add(it.id)
		}
		return nil
	})
	s.filter.complete.Store(err == nil)
	return err
}
