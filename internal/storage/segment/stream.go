package segment

import (
	"runtime"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
)

const (
	writers = 2 // of each stream, for each volume
	// bulkPatience is how many milliseconds a bulk group waits to fill.
	bulkPatience = 8
	// groupSize bounds one write and sync, unless a single append is larger. With its padding it fits a pooled 4 MiB.
	groupSize = 4<<20 - 4*pageSize
	// writeSize bounds one request to the disk, where every other sync waits behind it.
	writeSize = 512 << 10
	// crowd is how much must be waiting before another writer starts. Below it, sharing a sync is cheaper.
	crowd = 512 << 10
)

// Stream appends records to segments. Appends that arrive during a sync share the next one.
// An idle stream has no goroutine and no buffer.
type Stream struct {
	dir     *Dir
	bulk    bool
	tier    Tier
	buffers *hugeBuffers
	behind  *behind // nil unless it has a Log
	// indexing keeps a bulk group's appends, which all return at once, to half of the processors.
	indexing chan struct{}

	mu     sync.Mutex
	queue  []*request // bounded by the callers, which wait
	queued int        // bytes
	all    []*writer
	idle   []*writer
	busy   int
}

// writer is a place at the end of one segment.
type writer struct {
	bulk  bool
	began time.Time // when it took its group; guarded by Stream.mu

	segment *segment
	direct  bool   // the file bypasses the cache; if so,
	tail    []byte // this is its last, partial page, which the next write repeats,
	length  int64  // and this is its length, with the room made ahead
}

type request struct {
	records []byte
	done    sync.WaitGroup
	segment *segment
	offset  int64
	err     error
}

func newStream(dir *Dir, bulk bool) *Stream {
	s := &Stream{dir: dir, bulk: bulk}
	for range writers * len(dir.volumes) {
		s.all = append(s.all, &writer{bulk: bulk})
	}
	if bulk {
		s.indexing = make(chan struct{}, min(max(1, runtime.GOMAXPROCS(0)/2), 8))
		s.buffers = &hugeBuffers{size: groupSize + 4*pageSize, count: len(s.all)}
	}
	s.idle = slices.Clone(s.all)
	return s
}

// Stalled returns how long the slowest write that is under way has taken so far.
func (s *Stream) Stalled() (longest time.Duration) {
	if s.behind != nil {
		longest = s.behind.calls.Stalled()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, w := range s.all {
		if !w.began.IsZero() {
			longest = max(longest, time.Since(w.began))
		}
	}
	return longest
}

// Append is AppendRun for one record. The Bulk stream has no Log, so there it may be several.
func (s *Stream) Append(record []byte, index func(Location) error) error {
	return s.AppendRun(record, []int{len(record)}, index)
}

// AppendRun makes records of these lengths durable and then calls index, whose error it returns.
// If the stream has a Log, they may only be in that by then. The segment can't be collected before index has returned.
func (s *Stream) AppendRun(records []byte, lengths []int, index func(Location) error) error {
	if s.behind.takes() {
		return s.behind.append(records, lengths, index)
	}
	r := &request{records: records}
	r.done.Add(1)
	s.mu.Lock()
	s.queue = append(s.queue, r)
	s.queued += len(records)
	if last := len(s.idle) - 1; last >= 0 && (s.busy == 0 || s.queued >= crowd && !s.hasAllDisks()) {
		go s.run(s.idle[last])
		s.idle, s.busy = s.idle[:last], s.busy+1
	}
	s.mu.Unlock()

	r.done.Wait()
	if r.segment != nil {
		defer r.segment.unindexed.Done()
	}
	if r.err != nil {
		return r.err
	}
	if s.bulk {
		s.indexing <- struct{}{}
		defer func() { <-s.indexing }()
	}
	return index(Location{r.segment.id, r.offset, int64(len(records))})
}

func (s *Stream) run(w *writer) {
	for {
		if s.bulk {
			s.gather()
		}
		group, size := s.take(w)
		if group == nil {
			return
		}
		err := s.write(w, group, size)
		for _, r := range group {
			r.err = err
			r.done.Done()
		}
	}
}

// seeks reports whether it is a bulk stream on disks that seek. Each sync costs those 2 MB, so a disk gets one writer, and that takes all it can.
func (s *Stream) seeks() bool {
	return s.bulk && slices.ContainsFunc(s.dir.volumes, func(v *Volume) bool { return v.seeks() && s.fills(v) })
}

func (s *Stream) fills(v *Volume) bool { return v.tier == s.tier && v.room.Load() != Shut }

// hasAllDisks needs mu.
func (s *Stream) hasAllDisks() bool {
	if !s.seeks() {
		return false
	}
	wanted := 0
	for _, v := range s.dir.volumes {
		if s.fills(v) && v.seeks() {
			wanted++
		} else if s.fills(v) {
			wanted += writers
		}
	}
	return s.busy >= wanted
}

func (s *Stream) groupSize() int {
	if s.seeks() {
		return max(groupSize, int(Stretch()))
	}
	return groupSize
}

// gather gives a small group a moment to grow: a sync costs a disk as much as writing half a megabyte.
func (s *Stream) gather() {
	for range bulkPatience {
		s.mu.Lock()
		queued := s.queued
		s.mu.Unlock()
		if queued == 0 || queued >= groupSize {
			return
		}
		time.Sleep(time.Millisecond)
	}
}

// take returns the next group, or makes w idle.
func (s *Stream) take(w *writer) (group []*request, size int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 || s.busy > 1 && s.queued < crowd {
		s.idle, s.busy, w.began = append(s.idle, w), s.busy-1, time.Time{}
		return nil, 0
	}
	w.began = time.Now()
	n, most := 0, s.groupSize()
	for ; n < len(s.queue) && (n == 0 || size+len(s.queue[n].records) <= most); n++ {
		size += len(s.queue[n].records)
	}
	group, s.queue = s.queue[:n], append([]*request(nil), s.queue[n:]...)
	s.queued -= size
	return group, size
}

func (s *Stream) write(w *writer, group []*request, size int) error {
	d := s.dir
	if err := w.claim(d, s.tier, len(group)); err != nil {
		return err
	}
	v := w.segment.volume.Load()
	if s.bulk {
		v.writing.Add(1)
		defer v.writing.Add(-1)
	}
	isNew := w.segment.size.Load() == 0
	err := v.changed(w.append(s, group, size))
	if err == nil {
		err = d.sync(w.segment, isNew)
	}
	if err != nil || w.segment.size.Load() >= d.Limit() {
		d.retire(w.segment)
		w.segment.close()
	}
	return err
}

// append writes a group at the end of w's segment.
func (w *writer) append(s *Stream, group []*request, size int) error {
	d, end := s.dir, w.segment.size.Load()
	offset := end - int64(len(w.tail))
	aligned, release := s.buffers.get(int64(len(w.tail) + len(magic) + size))
	defer release()
	data := append(aligned[:0], w.tail...)
	if end == 0 {
		data = append(data, magic...)
	}
	for _, r := range group {
		r.segment, r.offset = w.segment, offset+int64(len(data))
		data = append(data, r.records...)
	}
	d.grow(w.segment, offset+int64(len(data))-end)
	if !w.direct {
		_, err := w.segment.file.Write(data)
		return err
	}
	w.tail = append(w.tail[:0], data[len(data)&^(pageSize-1):]...)
	aligned = disk.Padded(data)
	if need, limit := offset+int64(len(aligned)), d.Limit(); need > w.length && (need < limit || w.bulk) {
		// A write that doesn't lengthen the file syncs in half the time, and needn't wait for another.
		w.length = max(need, min(need+limit/4, limit))
		calls := &w.segment.volume.Load().calls
		call := calls.Begin()
		_ = w.segment.volume.Load().extend(w.segment.file, offset, w.length-offset) // the write will tell
		calls.End(call)
	}
	if used := offset + int64(len(aligned)); w.length > used {
		w.segment.spareFrom = used
	} else {
		w.segment.spareFrom = 0
	}
	on := w.segment.volume.Load().Disk
	if w.bulk && on.Seeks() {
		_, err := on.Do(iosched.Place{File: uint64(w.segment.id), Offset: offset}, len(aligned), func(from, to int) (int, error) {
			return 0, w.writePiece(d, aligned[from:to], offset+int64(from))
		})
		return err
	}
	if w.bulk {
		return w.writeSideBySide(d, aligned, offset)
	}
	defer on.Client()()
	for piece := range slices.Chunk(aligned, writeSize) {
		if err := w.writePiece(d, piece, offset); err != nil {
			return err
		}
		offset += int64(len(piece))
	}
	return nil
}

// writeSideBySide has as many pieces at the disk as the throttle allows.
func (w *writer) writeSideBySide(d *Dir, aligned []byte, offset int64) error {
	var writes errgroup.Group
	for piece := range slices.Chunk(aligned, writeSize) {
		at, done := offset, d.Throttle.Bulk(int64(len(piece)))
		writes.Go(func() error {
			defer done()
			return w.writePiece(d, piece, at)
		})
		offset += int64(len(piece))
	}
	return writes.Wait()
}

func (w *writer) writePiece(d *Dir, piece []byte, offset int64) error {
	_, err := w.segment.file.WriteAt(piece, offset)
	if err == nil {
		d.Pulse.Beat()
	}
	return err
}

// claim finds w a segment that is not sealed, and holds it for n appends.
func (w *writer) claim(d *Dir, tier Tier, n int) (err error) {
	if w.segment != nil && d.crowdedOut(w.segment) {
		d.retire(w.segment)
		w.segment.close()
	}
	if w.segment != nil && d.hold(w.segment, n) {
		return nil
	}
	if w.segment, err = d.create(tier); err != nil {
		return err
	}
	w.direct, w.tail, w.length = disk.BypassCache(w.segment.file), w.tail[:0], 0
	w.segment.unindexed.Add(n)
	d.list(w.segment)
	return nil
}
