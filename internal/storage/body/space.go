package body

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// The reserve is the free space that bodies leave for Pebble and for collection: this, or half the size of
	// the metadata if that is more, as compaction holds old and new tables at once. It is at most an eighth of the disk.
	baseReserve = 512 << 20
	// staleAfter is how long a measurement stands for a store that is being written to.
	staleAfter = 20 * time.Millisecond
	// watchEvery is how often an idle store looks at the disk.
	watchEvery = time.Second
	// fillSettles is how long another program gets to finish filling the disk.
	fillSettles = 750 * time.Millisecond
)

// space decides whether there is room for more bodies.
//
// Another program can take the reserve from under us. For that there is the ballast: a file that only holds
// blocks, and is deleted so that collection has room to copy. If those go too, see disk.PebbleFS.
type space struct {
	fs       vfs.FS
	dir      string
	budget   int64
	segments *segment.Dir
	volumes  *volume.Set
	mounts   []mount
	tending  chan struct{} // holds a value while a volume's segments are brought into line with its state
	db       *meta.DB
	log      *slog.Logger

	metadata atomic.Int64              // the size of its tables
	writable atomic.Pointer[time.Time] // when no volume was last seen to be unwritable
	last     atomic.Pointer[measurement]

	mu       sync.Mutex // for measuring
	ballast  int64      // its size; -1 if unknown
	logged   error      // the last refusal
	lowSince time.Time  // since when most of the reserve has been gone; zero if it isn't
}

// Ballast returns the path of the ballast of the store in dir, for disk.ForPebble.
func Ballast(fs vfs.FS, dir string) string { return fs.PathJoin(dir, "ballast") }

type measurement struct {
	when     time.Time
	stored   int64 // the segments' bytes at the time
	capacity       // of the metadata's file system
	volumes  []capacity

	// The rest is of the volumes that take mail.
	active            int
	bodies, hot, cold capacity
	room, mostFree    int64
}

// base is the part of the reserve that doesn't grow. The ballast goes by it, as its blocks are for the very end.
func (m *measurement) base() int64 { return min(m.reserve, baseReserve) }

func (m *measurement) nearlyGone() bool { return m.free < m.base()/4 }

func newSpace(o Options, segments *segment.Dir) *space {
	s := &space{fs: o.FS, dir: o.Dir, budget: o.Budget, segments: segments, db: o.DB, log: o.Log, ballast: -1, tending: make(chan struct{}, 1)}
	s.volumes, s.mounts = o.Volumes, mountsOf(o.FS, o.Volumes, segments)
	s.writable.Store(new(time.Now()))
	s.weighMetadata()
	s.measure()
	return s
}

func (s *space) watch(ctx context.Context, reviewVolumes func()) {
	for pause := watchEvery; sleep.For(ctx, pause); {
		reviewVolumes()
		if !s.anyVolume(volume.Unwritable) {
			s.writable.Store(new(time.Now()))
		}
		s.weighMetadata()
		s.measure()
		if m := s.last.Load(); m.nearlyGone() {
			pause = fillSettles
		} else {
			pause = watchEvery
		}
	}
}

// weighMetadata doesn't use Metrics, which waits for any write of the manifest, and so for room on a full disk.
func (s *space) weighMetadata() {
	size, err := s.db.Size(meta.AllKeys)
	if err == nil {
		s.metadata.Store(int64(size))
	}
}

func (s *space) measure() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.measureLocked(nil)
}

func (s *space) measureLocked(ofCold *measurement) {
	m := &measurement{when: time.Now(), stored: s.segments.Bytes()}
	s.measureVolumes(m, ofCold)
	if m.reserve > 0 {
		s.trim(m)
	}
	s.last.Store(m)
	refusal := s.refusal(m)
	switch refusal {
	case s.logged:
	case backend.ErrNoVolume:
		s.log.Warn("every volume is missing or can't be written to: new mail is deferred until one is back")
	case backend.ErrDiskFull:
		s.log.Warn("the disk is full: new mail is deferred until mail is deleted or space is added",
			"dir", s.dir, "free", m.free, "reserve", m.reserve, "room_for_mail", m.room, "stored", m.stored, "budget", s.budget)
	default:
		s.log.Info("the disk has room again", "dir", s.dir)
	}
	s.logged = refusal
}

func reserveFor(disk, metadata int64) int64 { return min(disk/8, max(baseReserve, metadata/2)) }

// trim drops the ballast when the reserve is going, and otherwise keeps it near the size of two segments.
func (s *space) trim(m *measurement) {
	want := min(2*s.segments.Limit(), m.base()/2)
	if !m.nearlyGone() {
		s.lowSince = time.Time{}
	} else if s.lowSince.IsZero() {
		s.lowSince = m.when
	}
	switch {
	// Not at once: whatever is filling the disk would take those blocks too. Pebble spends it sooner if it must.
	case !s.lowSince.IsZero() && m.when.Sub(s.lowSince) >= fillSettles:
		s.setBallast(0)
	case m.free < m.base():
		s.ballast = -1 // Pebble may have spent it
	case m.free > m.base()+2*want && (s.ballast < want/2 || s.ballast > 2*want):
		s.setBallast(want)
	}
}

func (s *space) setBallast(size int64) {
	if size == s.ballast {
		return
	}
	name := Ballast(s.fs, s.dir)
	err := s.fs.RemoveAll(name)
	if err == nil && size > 0 {
		var file vfs.File
		if file, err = s.fs.Create(name, vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(file.Preallocate(0, size), file.Close())
		}
	}
	if s.ballast = size; err != nil {
		s.log.Warn("can't set space aside for a full disk", "file", name, "err", err)
	}
}

// current returns a recent measurement. It never waits for another goroutine's.
func (s *space) current() *measurement {
	if time.Since(s.last.Load().when) > staleAfter && s.mu.TryLock() {
		s.measureLocked(s.last.Load())
		s.mu.Unlock()
	}
	return s.last.Load()
}

// growth returns what has been stored since a measurement.
func (s *space) growth(m *measurement) int64 { return s.segments.Bytes() - m.stored }

// free estimates the volumes' free space, the reserve included.
func (s *space) free(m *measurement) int64 { return m.bodies.free - s.growth(m) }

// full is also true wherever the Ration refuses changes, so that status tells of that, and clients are sent to the peer.
func (s *space) full(m *measurement) bool {
	return m.room <= max(0, s.growth(m)) || m.free < ToKeep.line(m.reserve) || s.budget > 0 && s.segments.Bytes() >= s.budget
}

// used is Stats.Used. It goes by the last measurement, and so never waits for the disk.
func (s *space) used() float64 {
	m := s.last.Load()
	fraction := max(m.used(), m.bodies.used())
	if s.budget > 0 {
		fraction = max(fraction, float64(s.segments.Bytes())/float64(s.budget))
	}
	return min(1, fraction)
}

// admit refuses when there is no room for new bodies.
func (s *space) admit() error { return s.refusal(s.current()) }

func (s *space) refusal(m *measurement) error {
	switch {
	case m.active == 0:
		return backend.ErrNoVolume
	case s.full(m):
		return backend.ErrDiskFull
	}
	return nil
}

// overdraft returns how much more may be stored, if that may take half of the reserve, or pass the budget by a quarter.
func (s *space) overdraft() int64 {
	m := s.current()
	if m.active == 0 || m.free < m.reserve/2 {
		return 0
	}
	left := s.free(m) - m.bodies.reserve/2
	if s.budget > 0 {
		left = min(left, s.budget+min(s.budget/4, baseReserve/2)-s.segments.Bytes())
	}
	return left
}

// low reports whether the store is full or soon will be.
func (s *space) low() bool { return s.lowAt(s.current()) }

func (s *space) lowAt(m *measurement) bool {
	return s.free(m) < 2*m.bodies.reserve || m.free < m.reserve || s.budget > 0 && s.segments.Bytes() > s.budget-s.budget/8
}

// canCopy reports whether collection may write n bytes, and still leave Pebble as much again.
func (s *space) canCopy(n int64) bool {
	m := s.current()
	return n == 0 || m.mostFree-s.growth(m) > 2*n
}

// explain turns the file system's word for a full disk into ours.
func (s *space) explain(err error) error {
	if !disk.NoSpace(err) {
		return err
	}
	s.measure()
	return fmt.Errorf("%w: %w", backend.ErrDiskFull, err)
}
