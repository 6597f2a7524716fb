package body

import (
	"cmp"
	"context"
	"encoding/binary"
	"math"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/workerpool"
)

const (
	// scrubPage is how many bodies a scrub takes from one view. A view that stayed open
	// for a whole slow scrub would keep Pebble from deleting files, but each must find its place in every level.
	scrubPage = 8192
	// What the pace counts, in bytes, for a body's keys in the index, and for checking a record beyond reading it.
	ScrubIndexCost, ScrubRecordCost = 128, 2 << 10
)

// ScrubPlace is how far a scrub has got. It goes through the index, and then through the segments. The zero value is its start.
type ScrubPlace struct {
	ID      mailbox.ContentID
	Indexed bool // it is through the index
	Segment segment.ID
	Offset  int64
	Share   float64 // how much of the index, or of the segments, that is; not needed to go on
}

// A Finding is what a scrub makes of one body.
type Finding int

const (
	Fine    Finding = iota // sound, or no longer wanted
	Awaited                // wanted, but not stored here yet
	Spoilt                 // wanted, and its copy here is damaged or gone
	// These two are the same, for one that is only retained.
	RetainedAbsent
	RetainedSpoilt
)

type scrub struct {
	*Store
	at      ScrubPlace
	rest    func(bytes int64)
	readers int
	checked func(ScrubPlace, mailbox.ContentID, Finding)
	// spoilt is what it has found in this segment. The repairs may go to its end, and on a disk that can't read them it would never get there.
	spoilt map[mailbox.ContentID]bool
}

// Scrub checks that every referenced or retained body is here, and then reads each against its content id, in the order of the disk. It tells checked of
// each, with where it has got to and what it found. After each it calls rest with what that cost. Without a rest it goes at full speed.
func (s *Store) Scrub(ctx context.Context, from ScrubPlace, rest func(bytes int64), checked func(at ScrubPlace, id mailbox.ContentID, found Finding)) error {
	c := &scrub{Store: s, at: from, rest: rest, readers: 1, checked: checked, spoilt: map[mailbox.ContentID]bool{}}
	if rest == nil {
		c.rest, c.readers = func(int64) {}, scrubReaders
	}
	if !from.Indexed {
		if err := s.readAgain(ctx); err != nil {
			return err
		}
		if err := c.index(ctx); err != nil {
			return err
		}
		if err := c.retainedIndex(ctx); err != nil {
			return err
		}
		c.at = ScrubPlace{Indexed: true}
	}
	return c.readAll(ctx)
}

// index reads no sound body. It also finds whatever garbage the collector has lost track of.
func (c *scrub) index(ctx context.Context) error {
	whole, sizes, live := c.at == ScrubPlace{}, c.segments.Sizes(), map[segment.ID]int64{}
	walk := c.eachBody
	if c.readers > 1 {
		walk = c.eachBodyAhead
	}
	err := walk(ctx, c.at.ID, func(it item) (err error) {
		var found Finding
		if live[it.Segment] += it.Length; !it.referenced {
			err = c.suspect(it.id)
		} else if !c.seemsSound(it) {
			found, err = c.examine(it.id, it.stored)
		}
		c.at.ID, c.at.Share = it.id, float64(binary.BigEndian.Uint32(it.id[:]))/math.MaxUint32 // ids are hashes
		c.checked(c.at, it.id, found)
		c.rest(ScrubIndexCost)
		return err
	})
	for id, size := range sizes {
		if err == nil && whole && (usage{id, size, live[id]}).wastes(worthwhile) {
			c.collector.doubt(id)
		}
	}
	return err
}

func (c *scrub) suspect(id mailbox.ContentID) error {
	if err := c.enter(); err != nil {
		return err
	}
	defer c.leave()
	return c.db.Set(suspectKey(id, nil), nil)
}

// examineAnew is examine, but for a body that is known to be damaged, and so was reported with the index.
func (c *scrub) examineAnew(l line) (Finding, error) {
	var it item
	var used, kept bool
	if err := c.withView(func(v view) (err error) {
		if it, err = v.find(l.id); err == nil {
			used, kept, err = v.wanted(l.id)
		}
		return err
	}); err != nil || it.damaged || !used && !kept {
		return Fine, err
	}
	return c.examine(l.id, true)
}

// eachUsed is eachBody for those that have a reference.
func (s *Store) eachUsed(ctx context.Context, visit func(item) error) error {
	return s.eachBody(ctx, mailbox.ContentID{}, func(it item) error {
		if !it.referenced {
			return nil
		}
		return visit(it)
	})
}

// eachBody visits all that the index knows of in order, from an id onwards. No view is open during a visit.
func (s *Store) eachBody(ctx context.Context, from mailbox.ContentID, visit func(item) error) error {
	return s.eachBodyWhile(ctx, from, func(mailbox.ContentID) bool { return true }, visit)
}

// eachBodyAhead is eachBody, with several cores that each read a stretch of the index ahead.
func (s *Store) eachBodyAhead(ctx context.Context, from mailbox.ContentID, visit func(item) error) error {
	const stretchSize, atOnce, beginnings = 1 << 20, 8, 1 << 16
	var size uint64
	if err := s.withView(func(view) (err error) {
		size, err = s.db.Size(meta.Under(meta.BodyKey))
		return err
	}); err != nil {
		return err
	}
	beginning := func(id mailbox.ContentID) int { return int(binary.BigEndian.Uint16(id[:])) }
	starts, width := []mailbox.ContentID{from}, max(1, beginnings/int(1+size/stretchSize))
	for next := beginning(from) + width; next < beginnings; next += width {
		starts = append(starts, mailbox.ContentID{byte(next >> 8), byte(next)})
	}
	type stretch struct {
		items []item
		err   error
	}
	read := func(start mailbox.ContentID) (r stretch) {
		within := func(id mailbox.ContentID) bool { return beginning(id) < beginning(start)+width }
		r.err = s.eachBodyWhile(ctx, start, within, func(it item) error {
			r.items = append(r.items, it)
			return nil
		})
		return r
	}
	for _, r := range workerpool.Ahead(starts, atOnce, read) {
		for i := 0; i < len(r.items) && r.err == nil; i++ {
			r.err = cmp.Or(visit(r.items[i]), ctx.Err())
		}
		if r.err != nil {
			return r.err
		}
	}
	return nil
}

func (s *Store) eachBodyWhile(ctx context.Context, from mailbox.ContentID, within func(mailbox.ContentID) bool, visit func(item) error) error {
	var page []item
	for more := true; more; {
		page, more = page[:0], false
		err := s.withView(func(v view) error {
			return v.scan(from, func(it item) bool {
				if !within(it.id) {
					return false
				}
				if len(page) == scrubPage {
					from, more = it.id, true
				} else {
					page = append(page, it)
				}
				return !more
			})
		})
		if err != nil {
			return err
		}
		for _, it := range page {
			if err := ctx.Err(); err != nil {
				return err
			}
			if err := visit(it); err != nil {
				return err
			}
		}
	}
	return nil
}

func (s *Store) withView(use func(view) error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	v, err := s.view()
	if err != nil {
		return err
	}
	defer v.Close()
	return use(v)
}

// Lacks reads a body, and reports whether it is still wanted but has no sound copy here.
func (s *Store) Lacks(id mailbox.ContentID) (wanted bool, err error) {
	if err = s.Verify(id); Absent(err) {
		err = s.withView(func(v view) (err error) {
			wanted, err = v.referenced(id)
			return err
		})
	}
	return wanted, err
}
