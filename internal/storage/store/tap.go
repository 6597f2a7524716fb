package store

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// While somebody follows the store, a tap keeps in memory what has lately gone into Pebble's log. It never makes a commit wait:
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

	mu     sync.Mutex // Pebble's writer takes it, so it is never held for long
	writes []meta.LogWrite
	size   int

	folding sync.Mutex
	decoder meta.LogDecoder
	parts   []tapped
	dropped uint64 // parts before those
	kept    int    // their bytes
}

type tapped struct {
	Part
	at time.Time
}

// tappedFS shows the tap, if there is one, what is written to the logs.
type tappedFS struct {
	vfs.FS
	s *Store
}

func (t tappedFS) Unwrap() vfs.FS { return t.FS }

func (t tappedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := t.FS.Create(name, category)
	return t.follow(name, f, err)
}

func (t tappedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := t.FS.ReuseForWrite(from, to, category)
	return t.follow(to, f, err)
}

func (t tappedFS) follow(name string, f vfs.File, err error) (vfs.File, error) {
	number, isLog := meta.LogNumber(t.PathBase(name))
	if err != nil || !isLog || t.PathDir(name) != t.s.path(metaDir) { // a checkpoint has logs too
		return f, err
	}
	return tappedLog{f, t.s, number}, nil
}

type tappedLog struct {
	vfs.File
	s      *Store
	number uint32
}

func (l tappedLog) Write(p []byte) (int, error) {
	t := l.s.tap.Load()
	if t != nil && !t.take(meta.LogWrite{Log: l.number, Data: bytes.Clone(p)}) {
		t.ended.Store(true)
		l.s.tap.CompareAndSwap(t, nil)
	}
	return l.File.Write(p)
}

// take reports false if the tap must end.
func (t *tap) take(w meta.LogWrite) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.ended.Load() || t.size > tapRoom || time.Since(time.Unix(t.asked.Load(), 0)) > tapMemory {
		return false
	}
	if t.size < tapFold && t.size+len(w.Data) >= tapFold {
		go t.fold(Cursor{})
	}
	t.writes, t.size = append(t.writes, w), t.size+len(w.Data)
	return true
}

// fold makes a part of the latest writes. It returns its end and, if it still has them all, the parts since a cursor.
func (t *tap) fold(since Cursor) (end Cursor, parts []Part, _ error) {
	t.folding.Lock()
	defer t.folding.Unlock()
	t.mu.Lock()
	writes := t.writes
	t.writes, t.size = nil, 0
	t.mu.Unlock()

	batches, unbroken := t.decoder.Batches(writes)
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
func (s *Store) Changes(since Cursor) (parts []Part, next Cursor, _ error) {
	t := s.tap.Load()
	if t == nil || t.ended.Load() {
		fresh := &tap{id: rand.Uint64() | 1}
		fresh.asked.Store(time.Now().Unix())
		if !s.tap.CompareAndSwap(t, fresh) {
			return nil, next, errTapEnded
		}
		t = fresh
	}
	t.asked.Store(time.Now().Unix())
	if err := s.Sync(); err != nil { // which puts all commits so far in the log
		return nil, next, err
	}
	next, parts, err := t.fold(since)
	if err != nil {
		return nil, next, err
	}
	return parts, next, s.Sync()
}
