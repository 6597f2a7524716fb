package body

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A segment's lines are added up once, when it is sealed and vetted, and each drop takes from that. The count only says which
// segments are worth emptying, so one that is wrong costs time or space, and never mail. The scrub notices those.
//
//	'N' segment -> its live bytes

func countKey(id segment.ID) []byte {
	return binary.BigEndian.AppendUint64([]byte{meta.CountKey}, uint64(id))
}

func (c *collector) count(batch *meta.Batch, id segment.ID, live int64) {
	c.live[id] = live
	_ = batch.Set(countKey(id), binary.AppendVarint(nil, live)) // can't fail without an index
}

func (c *collector) uncount(id segment.ID) error {
	delete(c.live, id)
	return c.db.Delete(countKey(id))
}

// doubt has the next pass look for stale lines in a segment, and count it again.
func (c *collector) doubt(id segment.ID) { c.doubted.Store(id, nil) }

// takeOver comes before the first pass. It reads the counts, and sees to the segments of earlier runs.
func (c *collector) takeOver(ctx context.Context) error {
	counts, err := c.db.NewIter(meta.Under(meta.CountKey))
	if err != nil {
		return err
	}
	for counts.First(); counts.Valid() && len(counts.Key()) == len(countKey(0)); counts.Next() {
		c.live[segment.ID(binary.BigEndian.Uint64(counts.Key()[1:]))], _ = binary.Varint(counts.Value())
	}
	unread, unreadErr := c.unread() // before the lines, as a scrub may add to those and then clear the mark
	last, err := c.lastLines()
	recordsLost, dueErr := c.unlistedDue()
	// A crash must not bring back an entry that had been replaced before we looked.
	if err := errors.Join(unreadErr, err, dueErr, counts.Close(), c.sync()); err != nil {
		return err
	}
	ends := map[segment.ID]int64{}
	for _, l := range last {
		ends[l.Segment] = l.Offset + l.Length
	}
	// Nothing is added to these, so what follows the last line is a torn tail, or dead.
	for id, size := range c.earlier {
		end := ends[id]
		switch live, counted := c.live[id]; {
		case recordsLost && !counted && size-end > framing: // the index may be empty, or older than the segment
			end, err = c.listContents(ctx, id, usedOrNot)
			if end > 0 {
				end = max(end, ends[id]) // the last record may be damaged
			}
		case end == 0 && (!counted || live > 0):
			end, err = c.listContents(ctx, id, onlyUsed)
		}
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return fmt.Errorf("reading %v: %w", id, err)
		}
		if end == 0 || slices.Contains(unread, id) {
			continue // the whole segment is about to go, or none of it may
		}
		if err := c.segments.Cut(id, end); err != nil {
			c.log.Warn("can't cut off a segment's tail; it will go when the segment is collected", "err", err)
		}
	}
	for id, size := range c.segments.Sizes() {
		if _, was := c.earlier[id]; was && ends[id] > 0 && !slices.Contains(unread, id) {
			c.padding[id] = segment.Padding(size, ends[id])
		}
	}
	c.earlier = nil
	return nil
}

// usage is how much of a segment is live.
type usage struct {
	segment    segment.ID
	size, live int64
}

func (u usage) wastes(fraction float64) bool {
	return float64(u.size-u.live) >= fraction*float64(u.size)
}

// survey returns the usage of every segment.
func (c *collector) survey(ctx context.Context) (all []usage, err error) {
	sizes := c.segments.Sizes()
	for id := range c.live {
		if _, here := sizes[id]; !here {
			err = errors.Join(err, c.uncount(id))
		}
	}
	for id, size := range sizes {
		live, counted := c.live[id]
		if _, doubted := c.doubted.LoadAndDelete(id); err == nil && (doubted || !counted) {
			live, err = c.recount(ctx, id, doubted)
		}
		all = append(all, usage{id, size, live})
	}
	return all, err
}

// recount adds up a segment's lines, and keeps the sum if that has been vetted.
func (c *collector) recount(ctx context.Context, id segment.ID, doubted bool) (live int64, err error) {
	_, counted := c.live[id]
	err = c.eachLines(ctx, segment.Location{Segment: id}, func(lines []line) error {
		if !doubted {
			for _, l := range lines {
				live += l.Length
			}
			return nil
		}
		items, err := c.current(lines)
		for _, it := range items {
			if live += it.Length; it.damaged {
				c.doubt(id) // its repair will leave a stale line
			}
		}
		return err
	})
	if err != nil || !counted {
		return live, err
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	c.count(batch, id, live)
	return live, c.db.Apply(batch)
}
