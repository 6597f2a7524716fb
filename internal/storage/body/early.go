package body

import "twinbox.dev/twinbox/internal/core/mailbox"

// early is the bodies of one shard that have come from the peer ahead of their messages,
// with their sizes. It saves Pin a lookup when the message arrives, and needs the shard's lock.
type early struct{ new, old map[mailbox.ContentID]uint32 }

// maxEarly allows 65,536 in all: seconds of new mail. A backlog's bodies are looked for all together, in order.
const maxEarly = 256

func (e *early) put(id mailbox.ContentID, size int64) {
	if e.new == nil {
		e.new = map[mailbox.ContentID]uint32{}
	}
	if len(e.new)+len(e.old) < maxEarly {
		e.new[id] = uint32(size)
	}
}

// take forgets a body, and returns what was known of it.
func (e *early) take(id mailbox.ContentID) (int64, bool) {
	size, ok := e.new[id]
	if !ok {
		size, ok = e.old[id]
	}
	delete(e.new, id)
	delete(e.old, id)
	return int64(size), ok
}

// ageEarly forgets the bodies that were early at its last call too.
func (s *Store) ageEarly() {
	for i := range s.shards {
		shard := &s.shards[i]
		shard.Lock()
		shard.early = early{old: shard.early.new}
		shard.Unlock()
	}
}

// PinEarly is Pin for a body that has just come from the peer, and reads no disk. Without a pin, it reports whether Pin might find one.
func PinEarly(s *Store, id mailbox.ContentID) (_ *Pin, mayBeHere bool) {
	if s.filter.lacks(id) {
		return nil, false
	}
	pin := s.pin(id, 0) // first, or collection could follow the look
	shard := s.lock(id)
	size, known := shard.early.new[id] // and it stays there, for its message
	shard.Unlock()
	if pin.size = int64(size); !known {
		pin.Release()
		return nil, true
	}
	return pin, true
}
