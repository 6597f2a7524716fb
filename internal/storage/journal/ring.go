package journal

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/ring"
)

// New mail's bodies and Pebble's log are made durable by one frame in the ring. Their own files are written behind it.
//
//  1. A body is in its commit's frame or an earlier one: it is added before its place is handed out, and a frame takes all that wait.
//  2. Pebble's bytes are held back until the bodies ahead of them are durable. So no crash keeps a commit without its body.
//  3. A frame's pages are used again only once the segments and the log have been synced behind it. See settle.go.
//  4. A log is synced itself before it is closed, and Pebble flushes only those. So no table is ahead of the journal.
//  5. A sync with no new body needs no frame. So a ring that a hung volume has filled holds up no other change.
//
// See journal/the-ring.md.

// Ring is the Journal.
type Ring struct {
	tickets
	db  *meta.DB
	fs  *disk.PebbleFS
	tap atomic.Pointer[tap] // nil while nobody follows

	turn    lock // for a commit
	log     atomic.Pointer[heldLog]
	syncing lock // for a sync of that: of two at once, only one would hear of a failure
	broken  atomic.Pointer[error]

	mu      sync.Mutex
	waiting ring.Frame // the bodies of the next frame

	settler  *settler
	replayed replayed
}

// lock is a mutex that is held while the disk syncs. The tests' fake clock stands still for as long as anybody waits for a sync.Mutex.
type lock chan struct{}

func (l lock) Lock()   { l <- struct{}{} }
func (l lock) Unlock() { <-l }

func (l lock) TryLock() bool {
	select {
	case l <- struct{}{}:
		return true
	default:
		return false
	}
}

// NewRing returns one in which no ticket becomes durable until Start. Its files are in a data folder.
func NewRing(fsys vfs.FS, dir string, owner Owner) *Ring {
	j := &Ring{tickets: tickets{owner: owner, made: time.Now()}, turn: make(lock, 1), syncing: make(lock, 1)}
	j.settler = newSettler(j, fsys, dir)
	return j
}

// Start implements Writer.
func (j *Ring) Start(db *meta.DB, fs *disk.PebbleFS, sync func() error) {
	j.db, j.fs = db, fs
	j.start(sync)
	j.owner.Workers.Go(j.settler.run)
}

// Write implements Writer. Pebble passes its log's bytes to a heldLog, whose sync is commit.
func (j *Ring) Write(last *meta.Batch) error {
	if err := j.db.StartSync(last); err != nil {
		return err
	}
	return last.AwaitSync()
}

// Add implements segment.Log.
func (j *Ring) Add(p ring.Piece) {
	j.mu.Lock()
	before := j.waiting.Len()
	j.waiting.Add(p)
	j.settler.waiting.Add(int64(j.waiting.Len() - before))
	j.mu.Unlock()
	j.settler.wake()
}

// commit makes a log's held bytes durable, and the bodies that are waiting.
func (j *Ring) commit(l *heldLog) error {
	j.turn.Lock()
	defer j.turn.Unlock()
	j.mu.Lock()
	frame := j.waiting
	j.waiting = ring.Frame{}
	j.mu.Unlock()
	defer frame.Release()

	// Nothing shows whose log a first piece belongs to, so the ring never has one.
	begun := l.tail.Offset > 0
	if frame.Len() == 0 {
		if j.syncing.TryLock() {
			defer j.syncing.Unlock()
			return l.writeAndSync()
		} else if !begun || !j.settler.hasRoom() { // otherwise a frame needn't wait for the settler
			return j.syncLog(l)
		}
	}
	held := l.held
	if !begun {
		held = nil
	}
	framed, err := j.writeFrame(&frame, l.tail.Next(held))
	if err != nil {
		return err
	} else if framed && begun {
		return l.release()
	}
	return j.syncLog(l)
}

func (j *Ring) syncLog(l *heldLog) error {
	j.syncing.Lock()
	defer j.syncing.Unlock()
	return l.writeAndSync()
}

// writeFrame makes the bodies durable in any case. If the ring has no room to grow, they go to their segments, where they have theirs.
func (j *Ring) writeFrame(frame *ring.Frame, ofLog ring.Piece) (framed bool, err error) {
	s := j.settler
	file, bodies := s.current(), int64(frame.Len())
	frame.Add(ofLog)
	err = j.fs.Retry(func() error {
		err := file.Write(frame)
		if framed = err == nil; disk.NoSpace(err) && s.flushBodies() == nil {
			return nil
		}
		return err
	})
	if framed {
		err = file.Sync()
	}
	j.fs.Pulse.Beat()
	s.weigh()
	s.waiting.Add(-bodies)
	s.wake()
	return framed, err
}
