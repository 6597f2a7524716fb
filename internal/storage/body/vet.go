package body

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A new body writes no key to say that it may be unwanted. Its place says so: a segment gets its count (survey.go) only once it
// has been vetted, which makes a suspect of each body in it that no message has come for. See journal/new-bodies.md.

// vetAtOnce is how many bodies are sorted and looked up together.
const vetAtOnce = 1 << 17

// A stretch is the lines that one segment has gained.
type stretch struct {
	from     segment.Location
	end      int64
	sealed   bool // then it is all of them
	bytes    int64
	unlinked int64
}

// vet sees to the segments that have no count, and counts those that are sealed.
func (c *collector) vet(ctx context.Context) error {
	sizes := c.segments.Sizes()
	maps.DeleteFunc(c.vetted, func(id segment.ID, _ int64) bool { return sizes[id] == 0 })
	var stretches []stretch
	var unlinked int64
	for id := range sizes {
		if _, counted := c.live[id]; counted {
			continue
		}
		s, err := c.newStretch(ctx, id)
		if err != nil {
			return err
		}
		stretches, unlinked = append(stretches, s), unlinked+s.unlinked
	}
	var err error
	if c.WorthScanning(unlinked) { // as after a rebuild
		err = c.suspectAllUnused(ctx)
	} else {
		err = c.suspectUnlinked(ctx, stretches)
	}
	if err != nil {
		return err
	}
	batch := c.db.NewBatch()
	defer batch.Close()
	for _, s := range stretches {
		if s.sealed {
			c.count(batch, s.from.Segment, s.bytes)
		} else {
			c.vetted[s.from.Segment] = s.end
		}
	}
	return c.db.Apply(batch)
}

func (c *collector) newStretch(ctx context.Context, id segment.ID) (stretch, error) {
	sealed := c.segments.Sealed(id)
	if sealed {
		delete(c.vetted, id) // while it was open, a line may have come after its neighbour's
	}
	s := stretch{from: segment.Location{Segment: id, Offset: c.vetted[id]}, end: c.vetted[id], sealed: sealed}
	err := c.eachLines(ctx, s.from, func(lines []line) error {
		for _, l := range lines {
			s.end, s.bytes = l.Offset+l.Length, s.bytes+l.Length
			if !c.linked.has(l.id) {
				s.unlinked++
			}
		}
		return nil
	})
	return s, err
}

func (c *collector) suspectAllUnused(ctx context.Context) error {
	return c.eachBody(ctx, mailbox.ContentID{}, func(it item) error {
		if it.referenced {
			return nil
		}
		return c.db.Set(suspectKey(it.id, nil), nil)
	})
}

func (c *collector) suspectUnlinked(ctx context.Context, stretches []stretch) error {
	var ids []mailbox.ContentID
	gather := func(lines []line) (err error) {
		for _, l := range lines {
			if !c.linked.has(l.id) {
				ids = append(ids, l.id)
			}
		}
		if len(ids) >= vetAtOnce {
			ids, err = ids[:0], c.suspectUnused(ctx, ids)
		}
		return err
	}
	for _, s := range stretches {
		if s.unlinked == 0 {
			continue
		}
		if err := c.eachLines(ctx, s.from, gather); err != nil {
			return err
		}
	}
	return c.suspectUnused(ctx, ids)
}

func (c *collector) suspectUnused(ctx context.Context, ids []mailbox.ContentID) error {
	slices.SortFunc(ids, func(a, b mailbox.ContentID) int { return bytes.Compare(a[:], b[:]) })
	for page := range slices.Chunk(ids, suspectsPage) {
		err := c.withView(func(v view) error {
			for _, id := range page {
				used, err := v.referenced(id)
				if err == nil && !used {
					err = c.db.Set(suspectKey(id, nil), nil)
				}
				if err != nil {
					return err
				}
			}
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// isVetted reports whether all of a segment is. It is for those outside a pass.
func (s *Store) isVetted(id segment.ID) bool {
	if s.enter() != nil {
		return false
	}
	defer s.leave()
	_, counted, _ := s.db.Get(countKey(id), meta.Likely) // a doubt costs only lookups
	return counted
}
