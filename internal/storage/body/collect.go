package body

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/storage/migrate"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/bufferpool"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// A pass starts when a tenth of the store has been freed, or space is low. Less waits for patience.
	// With no hint at all there is one every leakPatience, for the bodies that no message came for.
	patience     = 20 * time.Second
	leakPatience = time.Hour

	// A segment is rewritten when this share of it is garbage.
	worthwhile         = 0.2
	worthwhileWhenCold = 0.5
	worthwhileWhenLow  = 0.02

	copySize = 1 << 20 // bytes copied by one append
)

// collector gives back the space of dead bodies. A pass costs what has changed since the last: it vets and
// counts the new segments (vet.go), looks at the suspects (cull.go), and empties the segments that are worth it.
type collector struct {
	*Store
	sync                 func() error
	keepAll              func() bool
	freed                atomic.Int64 // since the last pass began
	reclaimed, rewritten atomic.Int64
	squeezes             atomic.Int32              // calls of Squeeze that are running
	refills              atomic.Int32              // and of Refill
	offeredAt            atomic.Pointer[time.Time] // when a body of the peer's backlog last came
	doubted              sync.Map                  // of segment.ID
	nextWave             atomic.Pointer[time.Time] // see mover.go
	scouring             atomic.Pointer[scouring]

	// running is held during a pass, and guards the next seven. It is no sync.Mutex, as the tests' fake clock stands still while one is waited for.
	running  chan struct{}
	earlier  map[segment.ID]int64 // the segments that were here at the start; nil once takeOver has seen to them
	live     map[segment.ID]int64 // the counts
	vetted   map[segment.ID]int64 // how far, of those that are still open
	padding  map[segment.ID]int64 // what fills the last page of those from earlier runs, and counts in their size
	reviewed time.Time            // when the unread segments last were
	warned   time.Time            // when the log last said that unlisted bodies can't be saved
	budget   copyBudget

	mu     sync.Mutex
	pauses int
	cancel context.CancelFunc // ends the latest pass
}

func newCollector(s *Store, o Options) *collector {
	c := &collector{Store: s, running: make(chan struct{}, 1), sync: o.Sync, keepAll: o.KeepAll, cancel: func() {}, earlier: s.segments.Sizes(), live: map[segment.ID]int64{}, vetted: map[segment.ID]int64{}, padding: map[segment.ID]int64{}}
	c.nextWave.Store(new(time.Now().Add(min(s.coldAfter, patience))))
	if s.segments.Bytes() > 0 {
		c.freed.Store(1) // the last run may have left garbage
	}
	return c
}

// Freed says that about this many bytes of bodies may have lost their last reference.
func (s *Store) Freed(bytes int64) { s.collector.freed.Add(max(bytes, 1)) }

// Collect runs a pass now, unless collection is paused.
func (s *Store) Collect(ctx context.Context) error { return s.collector.passUnlessPaused(ctx) }

// Pause stops collection until Resume. Once it returns, no body or segment goes
// away unless the disk is full, as whoever paused may be waiting for room. Pauses nest.
func (s *Store) Pause() {
	c := s.collector
	c.mu.Lock()
	c.pauses++
	c.cancel()
	c.mu.Unlock()
	c.running <- struct{}{}
	defer func() { <-c.running }()
	s.Freed(0) // whatever happens meanwhile may leave garbage
}

// Resume undoes one Pause.
func (s *Store) Resume() {
	c := s.collector
	c.mu.Lock()
	defer c.mu.Unlock()
	c.pauses--
}

func (c *collector) run(ctx context.Context) {
	for last := time.Now(); sleep.For(ctx, watchEvery); {
		c.ageEarly()
		if !c.due(time.Since(last)) {
			continue
		}
		if err := c.passUnlessPaused(ctx); err != nil && !errors.Is(err, context.Canceled) {
			c.log.Warn("can't give back the space of deleted mail yet", "err", err)
		}
		last = time.Now()
	}
}

// forbidden needs c.mu.
func (c *collector) forbidden() bool {
	return c.pauses > 0 && !c.Full() || c.keepAll != nil && c.keepAll()
}

func (c *collector) due(waited time.Duration) bool {
	freed, low := c.freed.Load(), c.space.low() || c.space.anySheds()
	switch {
	case freed > 0 && (low || freed > c.segments.Bytes()/10):
		return true
	case !low && c.awaitsOwners():
		return false
	case c.waveDue(waited) && c.refills.Load() == 0:
		return true
	case freed > 0:
		return waited > patience
	case low: // a pass looks at every segment's count, so an idle server waits that long for each TiB
		return waited > patience*time.Duration(1+c.segments.Bytes()>>40)
	}
	return waited > leakPatience
}

// awaitsOwners reports whether offered bodies may still be ahead of their records, as those of deleted mail come last.
// A pass would throw them away, and they would cross again. A refill has its own way, and a scouring doesn't wait.
func (c *collector) awaitsOwners() bool {
	at := c.offeredAt.Load()
	return at != nil && time.Since(*at) < patience && c.refills.Load() == 0 && c.scouring.Load() == nil
}

func (c *collector) passUnlessPaused(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.running <- struct{}{}
	defer func() { <-c.running }()
	c.mu.Lock()
	paused := c.forbidden()
	c.cancel = cancel
	c.mu.Unlock()
	if paused {
		return nil
	}
	c.freed.Store(0)
	scouring := c.scouring.Load()
	err := c.pass(ctx)
	if err == nil && scouring != nil && c.refills.Load() == 0 {
		err = c.scour(ctx, scouring)
	}
	if err != nil {
		c.Freed(0)
	}
	return err
}

func (c *collector) pass(ctx context.Context) error {
	if recordsLost, err := c.unlistedDue(); err != nil || recordsLost && c.Volumes.away() { // its files would come back unmarked
		return cmp.Or(err, ErrAway)
	}
	if c.earlier != nil {
		if err := c.fillSmallFilter(ctx); err != nil {
			return err
		}
		if err := migrate.DropOldSummaries(c.db); err != nil {
			return err
		}
		if err := c.takeOver(ctx); err != nil {
			return err
		}
	}
	if err := c.reviewUnread(ctx); err != nil {
		return err
	}
	if err := c.markUnlisted(ctx); err != nil {
		return err
	}
	if c.refills.Load() > 0 && !c.space.low() { // one scan at its end vets all that it has brought
		return c.cull(ctx)
	}
	c.saveUnlisted(ctx)
	if err := c.vet(ctx); err != nil {
		return err
	}
	if err := c.cull(ctx); err != nil {
		return err
	}
	all, err := c.survey(ctx)
	if err != nil {
		return err
	}
	return c.space.explain(cmp.Or(c.evacuate(ctx, c.victims(all), c.Volumes.tierOf), c.drain(ctx), c.descend(ctx)))
}

// evacuate moves what is live out of the victims and removes them. The counts only
// chose them: what they hold is read afresh, once nothing can be added.
func (c *collector) evacuate(ctx context.Context, victims []usage, to func(segment.ID) segment.Tier) (unremoved error) {
	synced := false
	for _, u := range victims {
		if !c.space.canEmpty(u) {
			continue
		}
		c.segments.Seal(u.segment)
		if err := c.uncount(u.segment); err != nil {
			return err
		}
		emptied := true
		if err := c.eachLines(ctx, segment.Location{Segment: u.segment}, func(lines []line) error {
			items, err := c.current(lines)
			if synced = false; err != nil {
				return err
			}
			all, err := c.move(ctx, items, to(u.segment))
			emptied = emptied && all
			return err
		}); err != nil {
			return err
		}
		if !emptied {
			continue
		}
		if !synced {
			if err := c.sync(); err != nil {
				return err
			}
			synced = true
		}
		size, err := c.segments.Remove(u.segment)
		if err == nil {
			c.reclaimed.Add(size)
		} else if c.space.stateOf(u.segment) != volume.Unwritable { // of which status tells
			unremoved = err
		}
	}
	return unremoved
}

// move copies records of one segment, which are in order, to a bulk stream. It leaves those that are damaged
// where they are, until a good copy replaces them or they are deleted.
func (c *collector) move(ctx context.Context, items []item, to segment.Tier) (all bool, err error) {
	if len(items) == 0 {
		return true, nil
	}
	file, err := c.segments.Read(items[0].Segment)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil // it may be back in a moment, and must not be removed then. CheckFiles sees to it.
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	first, last, size := items[0], items[len(items)-1], copySize
	span := segment.Location{Segment: first.Segment, Offset: first.Offset, Length: last.Offset + last.Length - first.Offset}
	if c.segments.Seeking() > 0 && (!c.tiered || to == segment.Cold) {
		size = int(min(segment.Stretch()-Small, span.Length))
	}
	walk, records := c.segments.Walk(file, span), bufferpool.Get(size + Small)[:0]
	defer bufferpool.Put(records)
	var batch []item
	all = true
	for i, it := range items {
		if it.Length > Small {
			all = false // it has a segment to itself
		} else if record := records[len(records):][:it.Length]; c.load(walk, it, record) != nil {
			all = false
		} else {
			records, batch = records[:len(records)+len(record)], append(batch, it)
		}
		if len(records) >= size || len(records) > 0 && i == len(items)-1 {
			if err := cmp.Or(c.rewrite(records, batch, to), ctx.Err()); err != nil {
				return false, err
			}
			records, batch = records[:0], batch[:0]
		}
	}
	return all, nil
}

// load reads a record through the page cache, whose read-ahead suits a walk along one segment.
func (c *collector) load(file io.ReaderAt, it item, record []byte) error {
	err := segment.ReadFull(file, record, it.Offset)
	if err == nil {
		err = c.testRecord(it.id, record, it.fitTest((*segment.Reader).Check))
	}
	c.judge(it.id, it.entry, err)
	return err
}

func (c *collector) rewrite(records []byte, batch []item, to segment.Tier) error {
	return c.segments.StreamTo(to).Append(records, func(at segment.Location) error {
		c.rewritten.Add(at.Length)
		if c.keepsUnlisted(batch[0].Segment) {
			if err := c.db.Set(unlistedKey(at.Segment), nil); err != nil {
				return err
			}
		}
		for _, it := range batch {
			at.Length = it.Length
			if err := c.replace(it.id, it.Location, entry{Location: at, size: it.size}); err != nil {
				return err
			}
			at.Offset += it.Length
		}
		return nil
	})
}
