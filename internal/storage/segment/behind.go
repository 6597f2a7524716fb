package segment

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/ring"
)

// Log makes live records durable together with what the caller commits after them. Their segments are written behind it.
type Log interface {
	// Attach is given what makes all that has been added durable in its segments. It returns what an earlier run could not
	// put back, and what to call once that is durable elsewhere.
	// seeks says whether that costs a disk several seeks.
	Attach(flush func() error, seeks func() bool) (strays []Stray, adopted func() error)
	// Room waits until the log has some. It reports false if a record must be written and synced by itself.
	Room() bool
	// Add copies a piece, and never waits.
	Add(ring.Piece)
}

// behind appends the Live stream's records to a segment in memory, and to a Log. Only a new file, or more room in it, waits for the volume.
type behind struct {
	dir *Dir
	log Log
	// calls times those, and the flushes.
	calls disk.Watch
	// These hold a value while room is made, and during a flush. The tests' fake clock stands still while a sync.Mutex is waited for.
	making, flushing chan struct{}
	// failing says that the last flush could not write everything. Records are written by themselves meanwhile, so that they can be refused.
	failing atomic.Bool

	mu     sync.Mutex
	open   *segment // or nil
	tail   ring.Tail
	length int64 // of its file, with the room made ahead
	// filled says that the last one became full.
	filled bool
	// due has those that a flush must see to, each a user of its file. The value is how often it has been added to.
	due map[*segment]int

	strays  []Stray // of an earlier run; only Rescue uses these two
	adopted func() error
	kept    atomic.Pointer[map[Location][]byte] // those strays' records, for readers; or nil
}

// WriteBehind leaves the syncs of the Live stream to a log. It comes before the first append.
func (d *Dir) WriteBehind(log Log) {
	b := &behind{dir: d, log: log, making: make(chan struct{}, 1), flushing: make(chan struct{}, 1), due: map[*segment]int{}}
	d.Live.behind = b
	b.strays, b.adopted = log.Attach(b.flush, b.seeks)
	b.keepStrays()
}

func (b *behind) seeks() bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	for s := range b.due {
		if s.volume.Load().seeks() {
			return true
		}
	}
	return false
}

func (b *behind) takes() bool { return b != nil && !b.failing.Load() && b.log.Room() }

func (b *behind) append(records []byte, lengths []int, index func(Location) error) error {
	for {
		if err := b.dir.failure(); err != nil {
			return err
		}
		if s, offset := b.place(records, lengths); s != nil {
			defer s.unindexed.Done()
			return index(Location{s.id, offset, int64(len(records))})
		}
		if err := b.makeRoom(int64(len(records))); err != nil {
			return err
		}
	}
}

// place returns a segment that it holds, or nil if none has room. Each record is a piece of its own, so that it can be a Stray.
func (b *behind) place(records []byte, lengths []int) (s *segment, offset int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if s = b.hold(); s == nil {
		return nil, 0
	}
	if b.lacks(int64(len(records))) > 0 {
		s.unindexed.Done()
		return nil, 0
	}
	if b.due[s]++; b.due[s] == 1 {
		s.fileUsers.Add(1)
	}
	if b.tail.Offset == 0 {
		b.add([]byte(magic))
	}
	offset = b.tail.Offset
	for _, length := range lengths {
		b.add(records[:length])
		records = records[length:]
	}
	if b.tail.Offset >= b.dir.Limit() {
		b.end()
	}
	return s, offset
}

// The next four need mu.

// hold keeps the open segment, if there is one, from being sealed until its unindexed is done.
func (b *behind) hold() *segment {
	if b.open != nil && (b.dir.crowdedOut(b.open) || !b.dir.hold(b.open, 1)) {
		b.end()
	}
	return b.open
}

// lacks returns how much longer the file must be for a record.
func (b *behind) lacks(size int64) int64 {
	return disk.RoundUp(max(b.tail.Offset, int64(len(magic)))+size) - b.length
}

// add comes to the segment first, so that a flush covers whatever the log had when it began.
func (b *behind) add(data []byte) {
	b.open.unwritten.Load().add(data)
	b.dir.grow(b.open, int64(len(data)))
	b.log.Add(b.tail.Next(data))
	b.tail.Advance(data)
}

func (b *behind) end() {
	b.filled = b.tail.Offset >= b.dir.Limit()
	b.dir.retire(b.open)
	b.open.close()
	b.open = nil
}

// makeRoom gets a record's blocks before it is accepted, so that a full volume still refuses one delivery, and not all that follow.
func (b *behind) makeRoom(size int64) error {
	b.making <- struct{}{}
	defer func() { <-b.making }()
	defer b.calls.End(b.calls.Begin())
	b.mu.Lock()
	s, length, lacking, filled := b.hold(), b.length, b.lacks(size), b.filled
	if s != nil {
		s.fileUsers.Add(1)
		s.unindexed.Done()
	}
	b.mu.Unlock()
	if s == nil {
		return b.begin()
	}
	defer s.leaveFile()
	if lacking <= 0 {
		return nil
	}
	v, limit := s.volume.Load(), b.dir.Limit()
	defer v.calls.End(v.calls.Begin())
	more := max(lacking, min(lacking+limit/4, limit-length))
	if v.seeks() && filled { // so that the file lies in one piece
		more = max(more, min(limit-length, v.room.Load()/2))
	}
	err := v.extend(s.file, length, more)
	if disk.NoSpace(err) {
		more, err = lacking, v.extend(s.file, length, lacking)
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.open == s && err != nil {
		b.end()
	} else if b.open == s {
		b.length += more
	}
	return v.changed(err)
}

func (b *behind) begin() error {
	s, err := b.dir.create(Hot)
	if err != nil {
		return err
	}
	v := s.volume.Load()
	folder, err := v.fs.OpenDir(v.path) // now, as a lack of descriptors may refuse mail, but must not fail a sync
	if err != nil {
		s.close()
		return errors.Join(err, b.dir.remove(s))
	}
	s.unwritten.Store(&unwritten{direct: disk.BypassCache(s.file), folder: folder})
	b.mu.Lock()
	defer b.mu.Unlock()
	b.open, b.tail, b.length = s, ring.Tail{Kind: ring.OfSegment, File: uint64(s.id)}, 0
	b.due[s] = 1
	s.fileUsers.Add(1)
	b.dir.list(s)
	return nil
}

// flush makes all that has been appended durable in its segments. What it can't write stays in memory, for the next flush or for Rescue.
func (b *behind) flush() error {
	b.flushing <- struct{}{}
	defer func() { <-b.flushing }()
	defer b.calls.End(b.calls.Begin())
	b.mu.Lock()
	due := maps.Clone(b.due)
	b.mu.Unlock()
	var failed atomic.Pointer[error]
	var flushes sync.WaitGroup
	for s, added := range due {
		flushes.Go(func() {
			if err := b.flushOne(s); err != nil {
				b.dir.retire(s)
				failed.Store(&err)
			} else {
				b.clear(s, added)
			}
		})
	}
	flushes.Wait()
	err := failed.Load()
	if b.failing.Store(err != nil); err != nil {
		return *err
	}
	return b.dir.failure()
}

func (b *behind) flushOne(s *segment) error {
	d, u := b.dir, s.unwritten.Load()
	if err := d.failure(); err != nil {
		return err
	}
	defer s.volume.Load().Disk.Client()() // in one go, it costs background work fewer seeks
	err := s.volume.Load().changed(u.writeTo(s.file, &d.Pulse))
	if err != nil {
		err = fmt.Errorf("writing %s: %w", s.name, err)
	}
	if len(u.unsynced.starts) == 0 && err != nil { // otherwise WriteOut has left records in the file, which Rescue knows nothing of
		return err
	}
	return cmp.Or(b.syncOne(s, u), err)
}

func (b *behind) syncOne(s *segment, u *unwritten) error {
	d := b.dir
	err := d.synced(s.file.SyncData(), s.name)
	if err == nil && u.folder != nil {
		err = d.synced(u.folder.Sync(), d.fs.PathDir(s.name))
		u.closeFolder()
	}
	u.endSync(err)
	return err
}

func (u *unwritten) closeFolder() {
	if u.folder != nil {
		u.folder.Close() // nothing is written through it
		u.folder = nil
	}
}

// clear takes a segment off the list, unless it has been added to again.
func (b *behind) clear(s *segment, added int) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.due[s] == added {
		delete(b.due, s)
		s.leaveFile()
	}
}

// WriteOut has the next read of a record go to its file, unless that refuses it.
func (d *Dir) WriteOut(at Location) {
	s := d.find(at.Segment)
	if s == nil || !s.unwritten.Load().has(at) {
		return
	}
	b := d.Live.behind
	b.flushing <- struct{}{}
	defer func() { <-b.flushing }()
	defer b.calls.End(b.calls.Begin())
	if u := s.unwritten.Load(); u.has(at) { // so it is due, and its file is open
		_ = u.writeTo(s.file, &d.Pulse) // the next flush deals with it
	}
}

// trim comes before the sealing of a segment. If that is the open one, it gives back the room made ahead, which nothing counts or collects.
func (b *behind) trim(s *segment) {
	if b == nil {
		return
	}
	b.mu.Lock()
	if b.open != s {
		b.mu.Unlock()
		return
	}
	used, length := disk.RoundUp(b.tail.Offset), b.length
	s.fileUsers.Add(1)
	defer s.leaveFile()
	b.end()
	b.mu.Unlock()
	if used < length {
		_ = s.volume.Load().shorten(s.file, used) // or else the next start does
	}
}

// finish follows the sealing of a segment. It reports whether its file is whole.
func (b *behind) finish(s *segment) bool {
	isDue := func() bool {
		b.mu.Lock()
		defer b.mu.Unlock()
		return b.due[s] > 0
	}
	if s.unwritten.Load() == nil {
		return true
	}
	if isDue() && b.flush() != nil && isDue() {
		return false
	}
	s.unwritten.Store(nil)
	return true
}
