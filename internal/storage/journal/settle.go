package journal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/segment"
)

const (
	// Frames are settled after settlePatience, or once they have settleSize. At ringSize new bodies wait.
	settlePatience = 100 * time.Millisecond
	settleSize     = 4 << 20
	ringSize       = 32 << 20
	// On a volume that seeks that takes 20 ms, and twenty servers may share it. So there they wait for these instead.
	seekingPatience = 5 * time.Second
	seekingSize     = ringSize / 2
	// idleAfter is when a ring is replaced by an empty one, which gives back its room and leaves no copy of deleted mail.
	idleAfter = 10 * time.Second
	// troublePause follows a write to a volume that has failed.
	troublePause = time.Second
)

// A settler has the segments and the log catch up with the ring, and frees its pages.
type settler struct {
	j    *Ring
	fsys vfs.FS
	dir  string

	flush        atomic.Pointer[func() error] // nil until the bodies are open
	seeks        atomic.Pointer[func() bool]  // likewise
	files        atomic.Pointer[[]*ring.File] // the last takes the frames; changed under settling
	waiting      atomic.Int64                 // bytes of bodies that are not yet in a frame
	live         atomic.Int64                 // bytes of the frames that are not settled
	settling     lock
	added, heavy chan struct{}
	round        atomic.Pointer[round] // the next to end
}

// A round is one attempt to settle.
type round struct {
	ended  chan struct{}
	failed bool
}

func newSettler(j *Ring, fsys vfs.FS, dir string) *settler {
	s := &settler{j: j, fsys: fsys, dir: dir, settling: make(lock, 1), added: make(chan struct{}, 1), heavy: make(chan struct{}, 1)}
	s.files.Store(new([]*ring.File))
	s.round.Store(&round{ended: make(chan struct{})})
	return s
}

func signal(c chan struct{}) {
	select {
	case c <- struct{}{}:
	default:
	}
}

// Attach implements segment.Log.
func (j *Ring) Attach(flush func() error, seeks func() bool) ([]segment.Stray, func() error) {
	s := j.settler
	s.seeks.Store(&seeks)
	s.flush.Store(&flush)
	_ = s.renew() // without a ring each body is synced by itself, until the side is idle
	return j.replayed.hand()
}

func (s *settler) flushBodies() error {
	if flush := s.flush.Load(); flush != nil {
		return (*flush)()
	}
	return nil
}

// current returns nil if no ring could be made.
func (s *settler) current() *ring.File {
	if files := *s.files.Load(); len(files) > 0 {
		return files[len(files)-1]
	}
	return nil
}

func (s *settler) load() int64 { return s.waiting.Load() + s.live.Load() }

func (s *settler) hasRoom() bool { return s.current() != nil && s.load() < ringSize }

// Room implements segment.Log.
func (j *Ring) Room() bool {
	s := j.settler
	for s.current() != nil {
		next := s.round.Load()
		if s.hasRoom() {
			return true
		}
		s.wake()
		if !j.await(next.ended) || next.failed {
			break
		}
	}
	return false
}

func (s *settler) wake() {
	if signal(s.added); s.load() >= settleSize {
		signal(s.heavy)
	}
}

// weigh needs Ring.turn.
func (s *settler) weigh() {
	var live int64
	for _, f := range *s.files.Load() {
		live += f.Live()
	}
	s.live.Store(live)
}

func (s *settler) run() {
	idle := time.NewTimer(idleAfter)
	defer idle.Stop()
	for {
		var err error
		select {
		case <-s.j.owner.Stopped:
			return
		case <-idle.C:
			if f := s.current(); s.flush.Load() != nil && (f == nil || f.Used()) {
				err = s.renew()
			}
		case <-s.added:
			if !s.gather() {
				return
			}
			s.settling.Lock()
			err = s.settle()
			s.settling.Unlock()
		}
		if err != nil && s.live.Load() > 0 && s.pause(troublePause, nil) {
			s.wake()
		}
		idle.Reset(idleAfter)
	}
}

// gather returns once it is time to settle, or false if the store stops first.
func (s *settler) gather() bool {
	for began := time.Now(); s.pause(settlePatience, s.heavy); {
		if s.waiting.Load() > 0 { // only a sync shows that a disk has hung
			s.j.Probe()
		}
		if seeks := s.seeks.Load(); seeks == nil || !(*seeks)() || s.load() >= seekingSize || time.Since(began) >= seekingPatience {
			return true
		}
	}
	return false
}

// pause reports false if the store stops first.
func (s *settler) pause(d time.Duration, unless <-chan struct{}) bool {
	timer := time.NewTimer(d)
	defer timer.Stop()
	select {
	case <-s.j.owner.Stopped:
		return false
	case <-timer.C:
	case <-unless:
	}
	return true
}

// settle makes all frames so far needless, and removes the rings that have been replaced. It needs settling.
func (s *settler) settle() (err error) {
	defer func() {
		ended := s.round.Swap(&round{ended: make(chan struct{})})
		ended.failed = err != nil
		close(ended.ended)
	}()
	j, files := s.j, *s.files.Load()
	cuts := make([]uint64, len(files))
	j.turn.Lock() // so the log has been given all that those frames hold
	for i, f := range files {
		cuts[i] = f.Cut()
	}
	log := j.log.Load()
	j.turn.Unlock()

	var bodies sync.WaitGroup
	var bodiesErr error
	bodies.Go(func() { bodiesErr = s.flushBodies() })
	if log != nil {
		j.syncing.Lock()
		err = log.settle()
		j.syncing.Unlock()
	}
	if bodies.Wait(); err != nil || bodiesErr != nil {
		return cmp.Or(err, bodiesErr)
	}
	for i, f := range files {
		f.Settle(cuts[i])
	}
	j.turn.Lock()
	s.weigh()
	j.turn.Unlock()
	return s.keepLast(1)
}

// keepLast removes all but so many of the rings.
func (s *settler) keepLast(n int) error {
	files := *s.files.Load()
	if len(files) <= n {
		return nil
	}
	for ; len(files) > n; files = files[1:] {
		if err := s.fsys.RemoveAll(files[0].Name); err != nil {
			return err
		}
		s.files.Store(new(files[1:]))
		_ = files[0].Close() // nothing in it is needed
	}
	return disk.SyncDir(s.fsys, s.dir)
}

// renew has frames go to a new ring, and removes the old.
func (s *settler) renew() error {
	s.settling.Lock()
	defer s.settling.Unlock()
	if f := s.current(); f == nil || f.Used() {
		next, err := ring.Create(s.fsys, s.dir)
		if err != nil {
			return err
		}
		s.files.Store(new(append(slices.Clone(*s.files.Load()), next)))
	}
	return s.settle()
}

// Scour implements Writer.
func (j *Ring) Scour() error {
	if j.replayed.kept.Load() {
		return fmt.Errorf("a ring in %s still has mail that no volume has taken", j.settler.dir)
	}
	if j.settler.current() == nil {
		return nil
	}
	return j.settler.renew()
}

// Close implements Writer.
func (j *Ring) Close() (err error) {
	s := j.settler
	s.settling.Lock()
	defer s.settling.Unlock()
	if s.current() != nil && s.settle() == nil { // otherwise the next start puts it back
		err = s.keepLast(0)
	}
	for _, f := range *s.files.Swap(new([]*ring.File)) {
		err = errors.Join(err, f.Close())
	}
	return err
}
