package body

import (
	"cmp"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

const lookupsAtOnce = 4

// place is where one of a list of bodies lies.
type place struct {
	index int
	id    mailbox.ContentID
	entry
}

// Skim passes visit each body and its index, in any order, until visit returns false. It costs less than Read, as the
// bodies share their lookups and files. Any that gives trouble is passed over, or its ReadAt fails: Read will see to it.
func (s *Store) Skim(ids []mailbox.ContentID, visit func(i int, body io.ReaderAt) bool) {
	places, ordered := s.places(ids), false
	var file vfs.File // of the segment of the last place, unless that would not open
	closeFile := func() {
		if file != nil {
			file.Close()
		}
	}
	defer closeFile()
	for i, p := range places {
		began := time.Now()
		if i == 0 || p.Segment != places[i-1].Segment || max(p.Length, places[i-1].Length) >= runSize {
			closeFile()
			file, _ = s.segments.Read(p.Segment)
		}
		if file == nil {
			continue
		}
		reader, err := s.codec.NewReader(p.id, io.NewSectionReader(s.segments.ForClient(file, p.Location), p.Offset, p.Length), p.Length)
		if err != nil {
			continue
		}
		if !ordered && time.Since(began) > backend.SlowOpen {
			s.readAhead(places[i+1:])
			ordered = true
		}
		more := visit(p.index, reader)
		if reader.Release(); !more {
			return
		}
	}
}

// places finds those of the bodies that are here and not known to be damaged, in the order in which they lie on disk.
func (s *Store) places(ids []mailbox.ContentID) []place {
	if s.enter() != nil {
		return nil
	}
	defer s.leave()
	places := make([]place, len(ids))
	// look takes every step'th id from the first, for as long as goOn says, and returns the next.
	look := func(i, step int, goOn func(took time.Duration) bool) int {
		index, err := s.db.NewIter(meta.Span{}) // without the last level's filters, as nearly all are here
		if err != nil {
			return len(ids)
		}
		defer index.Close()
		for more := true; more && i < len(ids); i += step {
			if s.filter.lacks(ids[i]) {
				continue
			}
			began := time.Now()
			if value, found := index.Find(entryKey(ids[i])); found {
				if e, err := decodeEntry(value); err == nil && !e.damaged {
					places[i] = place{i, ids[i], e}
				}
			}
			more = goOn(time.Since(began))
		}
		return i
	}
	// In a large store a lookup is a read of the disk. So once one has been slow, the rest go side by side.
	next := look(0, 1, func(took time.Duration) bool { return took <= backend.SlowOpen })
	var lookers sync.WaitGroup
	for first := next; first < min(next+lookupsAtOnce, len(ids)); first++ {
		lookers.Go(func() { look(first, lookupsAtOnce, func(time.Duration) bool { return true }) })
	}
	lookers.Wait()
	places = slices.DeleteFunc(places, func(p place) bool { return p.Length == 0 })
	slices.SortFunc(places, func(a, b place) int { return inDiskOrder(a.Location, b.Location) })
	return places
}

func inDiskOrder(a, b segment.Location) int {
	return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
}

// NotHere returns those of the bodies that have not arrived, or are known to be damaged. It reads only the index.
func (s *Store) NotHere(ids []mailbox.ContentID) []mailbox.ContentID {
	return without(ids, s.places(ids))
}

func without(ids []mailbox.ContentID, places []place) (rest []mailbox.ContentID) {
	here := make([]bool, len(ids))
	for _, p := range places {
		here[p.index] = true
	}
	for i, id := range ids {
		if !here[i] {
			rest = append(rest, id)
		}
	}
	return rest
}

// ReadAhead has the kernel start on the beginnings of bodies, and returns what NotHere would. It is only a hint, and so ignores errors.
func (s *Store) ReadAhead(ids []mailbox.ContentID) (notHere []mailbox.ContentID) {
	places := s.places(ids)
	s.readAhead(places)
	return without(ids, places)
}

func (s *Store) readAhead(places []place) {
	const each = 64 << 10
	// On a disk that seeks, every other client would wait behind them all.
	places = slices.DeleteFunc(slices.Clone(places), func(p place) bool { return s.segments.Seeks(p.Segment) })
	ids, hints := make([]mailbox.ContentID, len(places)), make([]segment.Location, len(places))
	for i, p := range places {
		ids[i], hints[i] = p.id, p.Location
	}
	s.Throttle().GiveWayBesideBacklog()
	for _, run := range PlanUrgent(s, ids, hints) {
		if file, err := s.segments.Read(run.at.Segment); err == nil {
			_ = file.Prefetch(run.at.Offset, min(run.at.Length, each*int64(len(run.IDs))))
			file.Close()
		}
	}
}
