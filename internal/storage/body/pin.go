package body

import (
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// shard holds the pins of the ids that begin with one byte. Its lock also covers every change to an entry that has none.
type shard struct {
	sync.Mutex
	pinned map[mailbox.ContentID]*pinned
	grown  bool // pinned has had more than a few
	early  early
}

type pinned struct {
	pins    int
	writing sync.Mutex // so that two writers of the same bytes make one copy
}

func (s *Store) lock(id mailbox.ContentID) *shard {
	shard := &s.shards[id[0]]
	shard.Lock()
	return shard
}

// Pin keeps a body from being collected. It is a backend.Body.
type Pin struct {
	// At is where Put or Import wrote the body, if it did. Collection may have moved it since.
	At segment.Location
	// Received is when Put had read all of it, and began to wait for the disk.
	Received time.Time
	// PushedOn is for Put's caller, to note the link that has taken the record.
	PushedOn uint64

	store    *Store
	id       mailbox.ContentID
	size     int64
	state    *pinned
	released atomic.Bool
}

func (s *Store) pin(id mailbox.ContentID, size int64) *Pin {
	shard := s.lock(id)
	defer shard.Unlock()
	state := shard.pinned[id]
	if state == nil {
		if shard.pinned == nil {
			shard.pinned = map[mailbox.ContentID]*pinned{}
		}
		state = &pinned{}
		shard.pinned[id] = state
		shard.grown = shard.grown || len(shard.pinned) > 8
	}
	state.pins++
	return &Pin{store: s, id: id, size: size, state: state}
}

// Pin pins a body, if it is here or may only be away, and is not known to be damaged. It is durable once the database next syncs.
func (s *Store) Pin(id mailbox.ContentID) (*Pin, bool) {
	pin := s.PinAll([]mailbox.ContentID{id})[0]
	return pin, pin != nil
}

// PinAll is Pin for many, at less cost. The pin of one that isn't here is nil.
func (s *Store) PinAll(ids []mailbox.ContentID) []*Pin {
	pins := make([]*Pin, len(ids))
	if s.enter() != nil {
		return pins
	}
	defer s.leave()
	var unknown []int
	for i, id := range ids {
		if s.filter.lacks(id) {
			continue
		}
		pins[i] = s.pin(id, 0) // first, or collection could follow the lookup
		shard := s.lock(id)
		size, known := shard.early.take(id)
		shard.Unlock()
		if pins[i].size = size; !known {
			unknown = append(unknown, i)
		}
	}
	if len(unknown) == 0 {
		return pins
	}
	keys := make([][]byte, len(unknown))
	for n, i := range unknown {
		keys[n] = entryKey(ids[i])
	}
	values, _ := s.db.FindAll(nil, keys) // one that can't be read is as good as absent
	for n, i := range unknown {
		if values[n] == nil || !s.check(pins[i], values[n]) {
			pins[i].Release()
			pins[i] = nil
		}
	}
	return pins
}

// check reports whether a pin's entry is that of a good copy, and if so gives it its size.
func (s *Store) check(pin *Pin, value []byte) bool {
	e, err := decodeEntry(value)
	if err == nil && !s.segments.Has(e.Location) {
		e, err = s.locate(pin.id) // it has moved, or is lost
	}
	pin.size = e.size
	return (err == nil || errors.Is(err, ErrAway)) && !e.damaged
}

// Content returns the body's id.
func (p *Pin) Content() mailbox.ContentID { return p.id }

// Size returns the body's size in bytes.
func (p *Pin) Size() int64 { return p.size }

// Clone returns another pin on a body that p still holds.
func (p *Pin) Clone() *Pin { return p.store.pin(p.id, p.size) }

// Release lets go of the body. It does nothing a second time, or on a nil pin.
func (p *Pin) Release() {
	if p == nil || p.released.Swap(true) {
		return
	}
	shard := p.store.lock(p.id)
	defer shard.Unlock()
	if p.state.pins--; p.state.pins == 0 {
		delete(shard.pinned, p.id)
		if len(shard.pinned) == 0 && shard.grown {
			shard.pinned, shard.grown = nil, false // a map never shrinks
		}
	}
}

// ReleaseAll releases each of the pins.
func ReleaseAll(pins []*Pin) {
	for _, pin := range pins {
		pin.Release()
	}
}
