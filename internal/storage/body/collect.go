package body

import (
	"cmp"
	"context"
	"errors"
	"io"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/bufferpool"
	"twinbox.dev/twinbox/internal/support/sleep"
)

const (
	// grace is how long a body stays readable after its last reference has gone.
	grace = 3 * time.Second
	// A pass starts when a tenth of the store has been freed, or space is low. Less waits for
	// patience, or for longer if scans are slow. With no hint at all there is one every leakPatience.
	patience     = 20 * time.Second
	leakPatience = time.Hour

	// A segment is rewritten when this share of it is garbage.
	worthwhile        = 0.2
	worthwhileWhenLow = 0.02

	maxDrops = 128     // entries deleted under one hold of a shard's lock
	maxMoves = 1 << 17 // entries gathered by one scan, unless one segment has more
	copySize = 1 << 20 // bytes copied by one append
)

// collector gives back the space of dead bodies. It keeps no counts that could drift:
// each pass works out what is live from the index, so a leak lasts only until the next.
type collector struct {
	*Store
	sync                 func() error
	keepAll              func() bool
	freed                atomic.Int64 // since the last pass began
	reclaimed, rewritten atomic.Int64

	running sync.Mutex // held during a pass
	// ends has, for each segment of an earlier run, how far the entries seen so far reach. Nothing is added
	// to those, so after one whole scan the rest is a torn tail, or dead. It is guarded by running.
	ends map[segment.ID]int64

	mu     sync.Mutex
	pauses int
	cancel context.CancelFunc // ends the latest pass
}

func newCollector(s *Store, o Options) *collector {
	c := &collector{Store: s, sync: o.Sync, keepAll: o.KeepAll, cancel: func() {}, ends: map[segment.ID]int64{}}
	for id := range s.segments.Sizes() {
		c.ends[id] = 0
	}
	if s.segments.Bytes() > 0 {
		c.freed.Store(1) // the last run may have left garbage
	}
	return c
}

// Freed says that about this many bytes of bodies may have lost their last reference.
func (s *Store) Freed(bytes int64) { s.collector.freed.Add(max(bytes, 1)) }

// Collect runs a pass now, unless collection is paused.
func (s *Store) Collect(ctx context.Context) error {
	_, err := s.collector.passUnlessPaused(ctx)
	return err
}

// Pause stops collection until Resume. Once it returns, no body or segment goes
// away unless the disk is full, as whoever paused may be waiting for room. Pauses nest.
func (s *Store) Pause() {
	c := s.collector
	c.mu.Lock()
	c.pauses++
	c.cancel()
	c.mu.Unlock()
	c.running.Lock()
	defer c.running.Unlock()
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
	var scanTime time.Duration
	for last := time.Now(); sleep.For(ctx, watchEvery); {
		if !c.paused() { // a catch-up pauses collection, and its bodies wait long for their messages
			c.ageEarly()
		}
		if !c.due(time.Since(last), scanTime) {
			continue
		}
		took, err := c.passUnlessPaused(ctx)
		if err != nil && !errors.Is(err, context.Canceled) {
			c.log.Warn("can't give back the space of deleted mail yet", "err", err)
		}
		last, scanTime = time.Now(), took
	}
}

func (c *collector) paused() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.pauses > 0
}

func (c *collector) due(waited, scanTime time.Duration) bool {
	freed, low := c.freed.Load(), c.space.low()
	switch {
	case freed > 0 && (low || freed > c.segments.Bytes()/10):
		return waited > 4*scanTime
	case freed > 0 || low:
		return waited > max(patience, 200*scanTime)
	}
	return waited > leakPatience
}

func (c *collector) passUnlessPaused(ctx context.Context) (scanTime time.Duration, err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	c.running.Lock()
	defer c.running.Unlock()
	c.mu.Lock()
	paused := c.pauses > 0 && !c.Full() || c.keepAll != nil && c.keepAll()
	c.cancel = cancel
	c.mu.Unlock()
	if paused {
		return 0, nil
	}
	c.freed.Store(0)
	if scanTime, err = c.pass(ctx); err != nil {
		c.Freed(0)
	}
	return scanTime, err
}

// usage is what the index has in one segment.
type usage struct {
	segment        segment.ID
	bytes, entries int64
}

func (c *collector) pass(ctx context.Context) (scanTime time.Duration, err error) {
	// A body is dead if it has no reference in this view, and still none after the grace.
	sizes := c.segments.Sizes()
	next := c.beginFilter()
	v, err := c.view()
	if err != nil {
		c.endFilter(false)
		return 0, err
	}
	sleep.For(ctx, grace)
	start := time.Now()
	live, err := c.cull(ctx, v, next)
	c.endFilter(err == nil)
	v.Close()
	if scanTime = time.Since(start); err == nil && len(c.ends) > 0 {
		err = c.cutTails(sizes)
	}
	for victims := c.choose(sizes, live); err == nil && len(victims) > 0; {
		n := 1
		for entries := victims[0].entries; n < len(victims) && entries+victims[n].entries <= maxMoves; n++ {
			entries += victims[n].entries
		}
		err = c.evacuate(ctx, victims[:n])
		victims = victims[n:]
	}
	return scanTime, err
}

// cutTails runs once after each start, and corrects sizes.
func (c *collector) cutTails(sizes map[segment.ID]int64) error {
	// A crash must not bring back an entry that had been replaced before the scan.
	if err := c.sync(); err != nil {
		return err
	}
	for id, end := range c.ends {
		if end == 0 {
			continue // the whole segment is about to go
		}
		if err := c.segments.Cut(id, end); err != nil {
			c.log.Warn("can't cut off a segment's tail; it will go when the segment is collected", "err", err)
		}
	}
	cut := c.segments.Sizes()
	for id := range c.ends {
		sizes[id] = cut[id]
	}
	c.ends = nil
	return nil
}

// cull deletes the entries of dead bodies, adds up the rest, and puts them in a filter.
func (c *collector) cull(ctx context.Context, v view, rest *filter) (map[segment.ID]usage, error) {
	live := map[segment.ID]usage{}
	count := func(it item) {
		rest.add(it.id)
		u := live[it.Segment]
		live[it.Segment] = usage{it.Segment, u.bytes + it.Length, u.entries + 1}
	}
	var dead []item
	var dropErr error
	err := v.scan(mailbox.ContentID{}, func(it item) bool {
		if len(dead) == maxDrops || len(dead) > 0 && dead[0].id[0] != it.id[0] {
			dropErr, dead = c.drop(dead, count), dead[:0]
		}
		if end, old := c.ends[it.Segment]; old && it.stored {
			c.ends[it.Segment] = max(end, it.Offset+it.Length)
		}
		if it.stored && it.referenced {
			count(it)
		} else if it.stored {
			dead = append(dead, it)
		}
		return dropErr == nil && ctx.Err() == nil
	})
	if err = cmp.Or(err, dropErr, ctx.Err()); err == nil && len(dead) > 0 {
		err = c.drop(dead, count)
	}
	return live, err
}

// drop deletes entries of one shard, and calls spare for those that have turned out to be in use.
//
// Whoever adds a reference holds a pin or another reference until it is committed, and no pin
// comes or goes under the lock. The deletion follows the Unlink in Pebble's log, so no crash keeps it alone.
func (c *collector) drop(dead []item, spare func(item)) error {
	shard := c.lock(dead[0].id)
	defer shard.Unlock()
	v, err := c.view()
	if err != nil {
		return err
	}
	defer v.Close()
	batch := c.db.NewBatch()
	defer batch.Close()
	var dropped []mailbox.ContentID
	for _, it := range dead {
		referenced, err := v.referenced(it.id)
		switch {
		case err != nil:
			return err
		case referenced:
			spare(it)
		case shard.pinned[it.id] != nil:
			spare(it)
			c.Freed(0) // it may be let go without ever being linked
		default:
			shard.early.take(it.id)
			_ = batch.Delete(entryKey(it.id), nil)
			dropped = append(dropped, it.id)
		}
	}
	return c.commitWithoutSummaries(batch, dropped)
}

// choose returns the segments that are worth emptying, the cheapest first.
func (c *collector) choose(sizes map[segment.ID]int64, live map[segment.ID]usage) (victims []usage) {
	share := worthwhile
	if c.space.low() {
		share = worthwhileWhenLow
	}
	for id, size := range sizes {
		u := live[id]
		if u.segment = id; float64(size-u.bytes) >= share*float64(size) {
			victims = append(victims, u)
		}
	}
	slices.SortFunc(victims, func(a, b usage) int { return cmp.Compare(a.bytes, b.bytes) })
	return victims
}

// evacuate moves what is live out of the victims and removes them. The cull's figures only
// chose them: what they hold is read afresh, once nothing can be added.
func (c *collector) evacuate(ctx context.Context, victims []usage) error {
	contents := map[segment.ID][]item{}
	for _, u := range victims {
		c.segments.Seal(u.segment)
		contents[u.segment] = nil
	}
	err := c.withView(func(v view) error {
		return v.scan(mailbox.ContentID{}, func(it item) bool {
			if items, ok := contents[it.Segment]; ok && it.stored {
				contents[it.Segment] = append(items, it)
			}
			return ctx.Err() == nil
		})
	})
	// A scan that was cut short has not seen all that the victims hold.
	if err = cmp.Or(err, ctx.Err()); err != nil {
		return err
	}
	synced := false
	for _, u := range victims {
		if !c.space.canCopy(u.bytes) {
			continue
		}
		items := contents[u.segment]
		emptied, err := c.move(ctx, items)
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return c.space.explain(err)
		}
		if !emptied {
			continue
		}
		if !synced || len(items) > 0 {
			if err := c.sync(); err != nil {
				return err
			}
			synced = true
		}
		size, err := c.segments.Remove(u.segment)
		if err != nil {
			return err
		}
		c.reclaimed.Add(size)
	}
	return nil
}

// move copies the records of one segment to the bulk stream. It leaves those that are damaged
// where they are, until a good copy replaces them or they are deleted.
func (c *collector) move(ctx context.Context, items []item) (all bool, err error) {
	if len(items) == 0 {
		return true, nil
	}
	file, err := c.segments.Read(items[0].Segment)
	if errors.Is(err, fs.ErrNotExist) {
		return true, nil
	} else if err != nil {
		return false, err
	}
	defer file.Close()
	slices.SortFunc(items, func(a, b item) int { return cmp.Compare(a.Offset, b.Offset) })
	records := bufferpool.Get(copySize + Small)[:0]
	defer bufferpool.Put(records)
	var batch []item
	all = true
	for i, it := range items {
		if it.Length > Small {
			all = false // it has a segment to itself
		} else if record := records[len(records):][:it.Length]; c.load(file, it, record) != nil {
			all = false
		} else {
			records, batch = records[:len(records)+len(record)], append(batch, it)
		}
		if len(records) >= copySize || len(records) > 0 && i == len(items)-1 {
			if err := cmp.Or(c.rewrite(records, batch), ctx.Err()); err != nil {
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
		err = c.testRecord(it.id, record, (*segment.Reader).Check)
	}
	c.judge(it.id, it.entry, err)
	return err
}

func (c *collector) rewrite(records []byte, batch []item) error {
	return c.segments.Bulk.Append(records, func(at segment.Location) error {
		c.rewritten.Add(at.Length)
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
