package body

import (
	"context"
	"encoding/binary"
	"io"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/bufferpool"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// digestQueue bounds the bodies that wait. BulkMemory bounds their bytes.
	digestQueue = 1 << 14
	// A sweep rests sweepRest times as long as it works. It looks for new segments every sweepEvery, and sweepPause after a body was passed over.
	sweepRest              = 2
	sweepEvery, sweepPause = time.Hour, time.Second
)

// A Summarizer works out all of a body's summaries. It leaves out those that it can't.
type Summarizer func(body io.ReaderAt, size int64) map[backend.SummaryKind]string

// digester gives each body its digest. New ones come to it in memory, and nobody waits for it. A sweep of the segments, in the order
// of the disk, finds the rest: those that came too fast or before a crash, and all those from before the server had such a disk.
type digester struct {
	store     *Store
	summarize Summarizer
	arrivals  chan arrival
	held      atomic.Int64 // by those, in bytes
	missed    chan struct{}
}

type arrival struct {
	id     mailbox.ContentID
	record []byte // nil for a large one, which is still in the page cache
}

// MakeDigests does so until ctx ends, if any volume seeks or is cold. It reads no disk for that while busy says so.
func MakeDigests(ctx context.Context, s *Store, summarize Summarizer, busy func() bool) {
	for !s.Volumes.wantsDigests() { // such a volume may be missing
		if !sleep.For(ctx, time.Minute) {
			return
		}
	}
	d := &digester{store: s, summarize: summarize, arrivals: make(chan arrival, digestQueue), missed: make(chan struct{}, 1)}
	s.digester.Store(d)
	defer s.digester.Store(nil)
	var workers sync.WaitGroup
	defer workers.Wait()
	for range min(max(runtime.GOMAXPROCS(0)/4, 1), 4) {
		workers.Go(func() { d.work(ctx) })
	}
	for sleep.For(ctx, sweepPause) {
		if d.sweep(ctx, busy) != nil { // whoever else uses the metadata reports it
			sleep.For(ctx, sweepEvery)
			continue
		}
		select {
		case <-ctx.Done():
		case <-d.missed:
		case <-time.After(sweepEvery):
		}
	}
}

func (vs *Volumes) wantsDigests() bool { return vs.s.tiered || Seeking(vs.s) > 0 }

// offer takes a body that has its entry. It copies the record, and never waits. d may be nil.
func (d *digester) offer(id mailbox.ContentID, record []byte) {
	if d == nil || !d.store.Volumes.wantsDigests() {
		return
	}
	a, size := arrival{id: id}, int64(len(record))
	if d.held.Add(size) <= max(BulkMemory(d.store), 2*segment.Stretch()) {
		if record != nil {
			a.record = append(bufferpool.Get(len(record))[:0], record...)
		}
		select {
		case d.arrivals <- a:
			return
		default:
			bufferpool.Put(a.record)
		}
	}
	d.held.Add(-size)
	select {
	case d.missed <- struct{}{}:
	default:
	}
}

func (d *digester) work(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case a := <-d.arrivals:
			if d.store.RoomForSummaries() && d.lacks(a.id) {
				d.digest(ctx, a.id, a.record)
			}
			d.held.Add(-int64(len(a.record)))
			bufferpool.Put(a.record)
		}
	}
}

func (d *digester) has(key []byte) (found bool, _ error) {
	if err := d.store.enter(); err != nil {
		return false, err
	}
	defer d.store.leave()
	_, found, err := d.store.db.Get(key, meta.Unlikely)
	return found, err
}

func (d *digester) lacks(id mailbox.ContentID) bool {
	found, err := d.has(digestKey(id))
	return !found && err == nil
}

// digest reads the body itself if it is given no record. One that can't be read gets its digest when it is repaired.
func (d *digester) digest(ctx context.Context, id mailbox.ContentID, record []byte) {
	var made digest
	parse := func(r *segment.Reader) error {
		read := &watchedReader{ctx: ctx, from: r}
		made = newDigest(d.summarize(read, r.Size()))
		return read.err
	}
	var err error
	if record != nil {
		err = d.store.testRecord(id, record, parse)
	} else {
		err = d.parseStored(id, parse)
	}
	if s := d.store; err == nil && s.enter() == nil {
		defer s.leave()
		shard := s.lock(id)
		defer shard.Unlock()
		if _, here, _ := s.db.Get(entryKey(id), meta.Likely); here {
			_ = s.db.Set(digestKey(id), made) // the next commit that matters will meet the error
		}
	}
}

func (d *digester) parseStored(id mailbox.ContentID, parse func(*segment.Reader) error) error {
	s := d.store
	if err := s.enter(); err != nil {
		return err
	}
	record, err := s.openRecord(id)
	if s.leave(); err != nil {
		return err
	}
	defer record.Close()
	r, err := s.codec.NewReader(id, record.from(s.segments.Walk), record.Size())
	if err != nil {
		return err
	}
	defer r.Release()
	return parse(r)
}

// watchedReader keeps the first error, and ends with ctx.
type watchedReader struct {
	ctx  context.Context
	from io.ReaderAt
	err  error
}

func (r *watchedReader) ReadAt(p []byte, offset int64) (n int, err error) {
	if err = r.ctx.Err(); err == nil {
		n, err = r.from.ReadAt(p, offset)
	}
	if err != io.EOF && r.err == nil {
		r.err = err
	}
	return n, err
}

func sweptKey(id segment.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{meta.SweptKey}, uint64(id))
}

// unswept returns the segments that have no mark, in order, and deletes the marks of those that have gone.
func (d *digester) unswept() (ids []segment.ID, _ error) {
	s := d.store
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	marks, err := s.db.NewIter(meta.Under(meta.SweptKey))
	if err != nil {
		return nil, err
	}
	defer marks.Close()
	here := map[string]segment.ID{}
	for _, id := range s.Segments() {
		here[string(sweptKey(id))] = id
	}
	for marks.First(); marks.Valid() && err == nil; marks.Next() {
		if _, found := here[string(marks.Key())]; !found {
			err = s.db.Delete(marks.Key())
		}
		delete(here, string(marks.Key()))
	}
	for _, id := range here {
		ids = append(ids, id)
	}
	slices.Sort(ids)
	return ids, err
}

func (d *digester) sweep(ctx context.Context, busy func() bool) error {
	s := d.store
	ids, err := d.unswept()
	for i := 0; i < len(ids) && err == nil && s.Volumes.wantsDigests(); i++ {
		for (busy() || !s.RoomForSummaries()) && sleep.For(ctx, sweepPause) {
		}
		began, sealed := time.Now(), s.segments.Sealed(ids[i])
		err = s.eachLines(ctx, segment.Location{Segment: ids[i]}, func(lines []line) error {
			d.digestAll(ctx, slices.DeleteFunc(lines, func(l line) bool { return !d.lacks(l.id) }))
			return nil
		})
		if err == nil && sealed && s.enter() == nil {
			err = s.db.Set(sweptKey(ids[i]), nil)
			s.leave()
		}
		sleep.For(ctx, sweepRest*time.Since(began))
	}
	return err
}

func (d *digester) digestAll(ctx context.Context, lines []line) {
	ids, hints := make([]mailbox.ContentID, len(lines)), make([]segment.Location, len(lines))
	for i, l := range lines {
		ids[i], hints[i] = l.id, l.Location
	}
	pacer := NewPacer(d.store)
	for _, run := range d.store.Plan(ids, hints) {
		if ctx.Err() != nil {
			return
		}
		read, used := pacer.Admit(run)
		rest := d.store.LoadRun(run, read, func(sound []Loaded) {
			for _, r := range sound {
				d.digest(ctx, r.ID, r.Bytes)
			}
		})
		used()
		for _, id := range rest {
			d.digest(ctx, id, nil)
		}
	}
}
