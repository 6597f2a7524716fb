package body

import (
	"context"
	"encoding/binary"
	"math/bits"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A filter is a Bloom filter of the ids that have had an entry in this run. Nearly every body is new, and this tells so more cheaply than
// the index's own filters. It is only in memory, and grows by layers. The index is read into it once that pays.
type filter struct {
	complete atomic.Bool  // until then it rules nothing out
	missed   atomic.Int64 // lookups that it would have spared
	wanted   chan struct{}
	filling  chan struct{} // holds a value meanwhile; a refill must be able to end without waiting for another's
	added    atomic.Int64
	growing  sync.Mutex
	layers   [filterLayers]atomic.Pointer[layer]
}

// An id has one bit in each word of a block, which is a cache line.
type (
	layer []block
	block [8]atomic.Uint64
)

const (
	// Each layer is twice the size of the last. The first takes 4 MiB, for two million ids, and all have room for 266 million.
	filterLayers = 7
	firstLayer   = 1 << 16
	idsPerBlock  = 32
	// filterIndex is the size of the largest index that is worth reading for it, but in a refill or a catch-up: about a million bodies.
	filterIndex = 128 << 20
)

// place needs no hash, as an id is one.
func (l layer) place(id mailbox.ContentID) *block {
	return &l[binary.LittleEndian.Uint64(id[8:])%uint64(len(l))]
}

func (b *block) has(id mailbox.ContentID) bool {
	for i := range b {
		if b[i].Load()&(1<<(id[i]%64)) == 0 {
			return false
		}
	}
	return true
}

func (f *filter) add(id mailbox.ContentID) {
	n := bits.Len64(uint64(f.added.Add(1)/(firstLayer*idsPerBlock) + 1))
	b := f.layer(min(n, filterLayers) - 1).place(id)
	for i := range b {
		b[i].Or(1 << (id[i] % 64))
	}
}

func (f *filter) layer(i int) *layer {
	if l := f.layers[i].Load(); l != nil {
		return l
	}
	f.growing.Lock()
	defer f.growing.Unlock()
	if f.layers[i].Load() == nil {
		f.layers[i].Store(new(make(layer, firstLayer<<i)))
	}
	return f.layers[i].Load()
}

func (f *filter) lacks(id mailbox.ContentID) bool {
	if !f.complete.Load() {
		return false
	}
	for i := range f.layers {
		l := f.layers[i].Load()
		if l != nil && l.place(id).has(id) {
			return false
		}
	}
	return true
}

// startFilter finds the filter complete if the index is empty.
func (s *Store) startFilter() error {
	s.filter = &filter{wanted: make(chan struct{}, 1), filling: make(chan struct{}, 1)}
	return s.withView(func(v view) error {
		s.filter.complete.Store(!v.First() && v.Error() == nil)
		return v.Error()
	})
}

// fillSmallFilter is fillFilter, if the index is small.
func (s *Store) fillSmallFilter(ctx context.Context) error {
	size, err := s.db.Size(meta.Under(meta.BodyKey))
	if err != nil || size > filterIndex {
		return err
	}
	return s.fillFilter(ctx)
}

// miss counts the lookups for a run of offered bodies.
func (f *filter) miss(lookups int) {
	if !f.complete.Load() {
		f.missed.Add(int64(lookups))
		select {
		case f.wanted <- struct{}{}:
		default:
		}
	}
}

// fillOnceItPays waits until a catch-up's lookups have cost as much as reading the index would. So no catch-up, long or short,
// pays more than twice what it had to. See journal/where-the-time-goes.md.
func (f *filter) fillOnceItPays(ctx context.Context, s *Store) {
	for !f.complete.Load() {
		select {
		case <-ctx.Done():
			return
		case <-f.wanted:
		}
		size, err := s.db.Size(meta.Under(meta.BodyKey))
		if err == nil && uint64(f.missed.Load())*bytesPerLookup >= size {
			_ = s.fillFilter(ctx) // without it there are only more lookups
			return
		}
		sleep.For(ctx, 50*time.Millisecond)
	}
}

// Refill runs take, during which the peer offers all its bodies. Meanwhile it reads the index into the filter, however large that is.
func (s *Store) Refill(ctx context.Context, take func() error) error {
	ctx, cancel := context.WithCancel(ctx)
	filled := make(chan error)
	go func() { filled <- s.fillFilter(ctx) }()
	s.collector.refills.Add(1)
	err := take()
	s.collector.refills.Add(-1)
	cancel()
	<-filled   // without it there are only more lookups
	s.Freed(0) // some may have come for no message
	return err
}

// fillFilter adds the bodies of earlier runs.
func (s *Store) fillFilter(ctx context.Context) error {
	select {
	case s.filter.filling <- struct{}{}:
		defer func() { <-s.filter.filling }()
	case <-ctx.Done():
		return ctx.Err()
	}
	if s.filter.complete.Load() {
		return nil
	}
	err := s.eachBody(ctx, mailbox.ContentID{}, func(it item) error {
		if it.stored {
			s.filter.add(it.id)
		}
		return nil
	})
	if err == nil {
		s.filter.complete.Store(true)
	}
	return err
}
