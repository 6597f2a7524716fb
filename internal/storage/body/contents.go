package body

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Each segment has a table of contents, so that nothing has to search the whole index for what lies in one file:
//
//	'C' segment offset -> id, length
//
// Every entry has a line, which is written and deleted in the same batch. A line is
// stale if another copy has since taken that one's place, so only the entry says what is live.

const linesPage = 4096

type line struct {
	id mailbox.ContentID
	segment.Location
}

func lineKey(at segment.Location) []byte {
	key := binary.BigEndian.AppendUint64(append(make([]byte, 0, 18), meta.LineKey), uint64(at.Segment)) // hasLine adds a byte
	return binary.BigEndian.AppendUint64(key, uint64(at.Offset))
}

func endOf(id segment.ID) segment.Location {
	return segment.Location{Segment: id, Offset: math.MaxInt64}
}

func (l line) value() []byte {
	return binary.AppendUvarint(append(make([]byte, 0, len(l.id)+4), l.id[:]...), uint64(l.Length))
}

func (l line) put(batch *meta.Batch) {
	_ = batch.Set(lineKey(l.Location), l.value()) // can't fail without an index
}

func decodeLine(it *meta.Iterator) (l line, err error) {
	key, value := it.Key(), it.Value()
	if len(key) != 17 || len(value) <= len(l.id) {
		return l, fmt.Errorf("bad line %x in a segment's table of contents", key)
	}
	length, _ := binary.Uvarint(value[copy(l.id[:], value):])
	l.Location = segment.Location{Segment: segment.ID(binary.BigEndian.Uint64(key[1:])), Offset: int64(binary.BigEndian.Uint64(key[9:])), Length: int64(length)}
	return l, nil
}

// withLines passes use an iterator over the lines between two places.
func (s *Store) withLines(from, to segment.Location, use func(*meta.Iterator) error) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	it, err := s.db.NewIter(meta.Span{From: lineKey(from), To: lineKey(to)})
	if err != nil {
		return err
	}
	return errors.Join(use(it), it.Close())
}

// eachLines visits a segment's lines from an offset on, a page at a time. No iterator is open during a visit.
func (s *Store) eachLines(ctx context.Context, from segment.Location, visit func([]line) error) error {
	var page []line
	for ctx.Err() == nil {
		page = make([]line, 0, len(page)/linesPage*linesPage) // after a full one, there is probably another
		if err := s.withLines(from, endOf(from.Segment), func(it *meta.Iterator) error {
			for it.First(); it.Valid() && len(page) < linesPage; it.Next() {
				l, err := decodeLine(it)
				if err != nil {
					return err
				}
				page = append(page, l)
			}
			return nil
		}); err != nil || len(page) == 0 {
			return err
		}
		from.Offset = page[len(page)-1].Offset + 1
		if err := visit(page); err != nil {
			return err
		}
	}
	return ctx.Err()
}

// lastLines returns the last line of each segment that has any, in order.
func (s *Store) lastLines() (last []line, err error) {
	err = s.withLines(segment.Location{}, endOf(math.MaxUint64), func(it *meta.Iterator) error {
		for ok := it.Last(); ok; {
			l, err := decodeLine(it)
			if err != nil {
				return err
			}
			last, ok = append(last, l), it.SeekLT(lineKey(segment.Location{Segment: l.Segment}))
		}
		return nil
	})
	slices.Reverse(last)
	return last, err
}

// current returns the entries that name these lines' copies, in the order of the disk. It deletes the other lines.
func (s *Store) current(lines []line) (items []item, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	index, err := s.db.NewFinder()
	if err != nil {
		return nil, err
	}
	defer index.Close()
	stale := s.db.NewBatch()
	defer stale.Close()
	for _, l := range slices.SortedFunc(slices.Values(lines), func(a, b line) int { return bytes.Compare(a.id[:], b.id[:]) }) {
		it := item{id: l.id}
		if value, found := index.Find(entryKey(l.id)); found {
			it.entry, err = decodeEntry(value)
		}
		if err = cmp.Or(err, index.Error()); err != nil {
			return nil, err
		}
		if it.stored = it.Location == l.Location; it.stored {
			items = append(items, it)
		} else {
			_ = stale.Delete(lineKey(l.Location))
		}
	}
	slices.SortFunc(items, func(a, b item) int { return inDiskOrder(a.Location, b.Location) })
	return items, s.db.Apply(stale)
}

// listContents reads a segment that has no lines, and writes any that it should have. Mostly it is what a
// crash has left, and needs none. But nothing else stands between such a segment and its removal, and
// if the index has lost track of a body that was moved there, this is the last chance to find it.
func (s *Store) listContents(ctx context.Context, id segment.ID, wanted which) (end int64, err error) {
	whole, scanErr := s.segments.Scan(s.codec, id, func(content mailbox.ContentID, size int64, at segment.Location) {
		named, adoptErr := s.adopt(content, entry{Location: at, size: size}, wanted)
		if err = cmp.Or(err, adoptErr); named {
			end = at.Offset + at.Length
		}
	})
	if err = cmp.Or(scanErr, err, ctx.Err()); err != nil {
		return 0, err
	} else if !whole {
		return 0, s.db.Set(unreadKey(id), nil)
	}
	return end, nil
}
