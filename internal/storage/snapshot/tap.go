package snapshot

import (
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/storage/journal"
)

// While somebody follows the store, a tap keeps in memory what has lately gone into its journal. It never makes a commit wait:
// if it can't keep up, or the log doesn't tell all, it ends, and the followers start again from a base. See journal/off-site-copy.md.
const (
	tapRoom   = 64 << 20 // bytes of parts, and as many again of the log that are yet to be folded into one
	tapFold   = 1 << 20  // bytes of the log that make a part, in a few milliseconds
	tapMemory = time.Hour
)

var errTapEnded = errors.New("the metadata is changing too fast to be copied just now")

// A Cursor is how far a follower has got. It means nothing after a restart.
type Cursor struct{ Tap, Parts uint64 }

type tap struct {
	id    uint64
	asked atomic.Int64 // when, in Unix seconds
	ended atomic.Bool

	folding sync.Mutex
	feed    journal.Feed
	parts   []tapped
	dropped uint64 // parts before those
	kept    int    // their bytes
}

type tapped struct {
	Part
	at time.Time
}

// wants reports false if the tap must end. It is asked at each write to the log.
func (t *tap) wants(waiting, added int) bool {
	if t.ended.Load() || waiting > tapRoom || time.Since(time.Unix(t.asked.Load(), 0)) > tapMemory {
		t.ended.Store(true)
		return false
	}
	if waiting < tapFold && waiting+added >= tapFold {
		go t.fold(Cursor{})
	}
	return true
}

// fold makes a part of the latest writes. It returns its end and, if it still has them all, the parts since a cursor.
func (t *tap) fold(since Cursor) (end Cursor, parts []Part, _ error) {
	t.folding.Lock()
	defer t.folding.Unlock()
	batches, unbroken := t.feed()
	part, told := settleBatches(batches)
	if !unbroken || !told || t.ended.Load() {
		t.ended.Store(true)
		return end, nil, errTapEnded
	}
	t.parts, t.kept = append(t.parts, tapped{part, time.Now()}), t.kept+len(part)
	for len(t.parts) > 1 && (t.kept > tapRoom || time.Since(t.parts[0].at) > tapMemory) {
		t.kept, t.dropped = t.kept-len(t.parts[0].Part), t.dropped+1
		t.parts = slices.Delete(t.parts, 0, 1)
	}
	end = Cursor{t.id, t.dropped + uint64(len(t.parts))}
	if since.Tap == t.id && t.dropped <= since.Parts && since.Parts < end.Parts {
		for _, p := range t.parts[since.Parts-t.dropped:] {
			parts = append(parts, p.Part)
		}
	}
	return end, parts, nil
}

// Changes returns the parts that bring a copy from a cursor to now, and the cursor for the next call. All that they hold is durable.
// If it returns none, the cursor is of no use: call Base next.
func (s *Source) Changes(since Cursor) (parts []Part, next Cursor, _ error) {
	t := s.tap.Load()
	if t == nil || t.ended.Load() {
		t = s.replaceTap(t)
	}
	if t == nil {
		return nil, next, errTapEnded
	}
	t.asked.Store(time.Now().Unix())
	if err := s.sync(); err != nil { // which puts all commits so far in the log
		return nil, next, err
	}
	next, parts, err := t.fold(since)
	if err != nil {
		return nil, next, err
	}
	return parts, next, s.sync()
}

// replaceTap returns nil if somebody else has just done so.
func (s *Source) replaceTap(old *tap) *tap {
	t := &tap{id: rand.Uint64() | 1}
	t.asked.Store(time.Now().Unix())
	t.folding.Lock() // until it has its feed
	defer t.folding.Unlock()
	if !s.tap.CompareAndSwap(old, t) {
		return nil
	}
	t.feed = s.journal.Follow(func(waiting, added int) bool {
		wanted := t.wants(waiting, added)
		if !wanted {
			s.tap.CompareAndSwap(t, nil) // which frees its memory
		}
		return wanted
	})
	return t
}
