package body

import (
	"cmp"
	"slices"

	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/segment"
)

// A disk serves only so many reads a second, whatever their size. So neighbours are read
// together, up to runSize bytes at a time, and gaps of up to runGap are read and thrown away.
const (
	runSize = 512 << 10
	runGap  = 64 << 10
)

// A Run is bodies that one read can fetch.
type Run struct {
	IDs []mailbox.ContentID
	at  segment.Location // of them all; none if the run is one body that Load must see to
	in  []segment.Location
}

// Size returns how many bytes the run reads, as far as is known.
func (r Run) Size() int64 { return r.at.Length }

// Plan sorts bodies into runs, in the order in which they lie on disk.
func (s *Store) Plan(ids []mailbox.ContentID) []Run {
	var runs []Run
	var items []item
	open := s.enter() == nil
	for _, id := range ids {
		if open {
			if e, err := s.lookup(id); err == nil && e.Length <= runSize {
				items = append(items, item{id: id, entry: e})
				continue
			}
		}
		runs = append(runs, Run{IDs: []mailbox.ContentID{id}})
	}
	if open {
		s.leave()
	}
	slices.SortFunc(items, func(a, b item) int {
		return cmp.Or(cmp.Compare(a.Segment, b.Segment), cmp.Compare(a.Offset, b.Offset))
	})
	var run *Run
	for _, it := range items {
		end := it.Offset + it.Length
		if run == nil || it.Segment != run.at.Segment || it.Offset > run.at.Offset+run.at.Length+runGap || end > run.at.Offset+runSize {
			runs = append(runs, Run{at: it.Location})
			run = &runs[len(runs)-1]
		}
		run.IDs, run.in, run.at.Length = append(run.IDs, it.id), append(run.in, it.Location), end-run.at.Offset
	}
	return runs
}

// LoadRun reads a run, and passes use each of its records that is sound, valid only during the
// call. It returns the other ids, for Load: they may be large or damaged, or have moved.
func (s *Store) LoadRun(run Run, read func(), use func(id mailbox.ContentID, record []byte)) (rest []mailbox.ContentID) {
	if run.in == nil {
		read()
		return run.IDs
	}
	file, err := s.segments.Read(run.at.Segment)
	if err == nil {
		defer file.Close()
		err = segment.Load(file, run.at, func(all []byte) error {
			read()
			for i, id := range run.IDs {
				record := all[run.in[i].Offset-run.at.Offset:][:run.in[i].Length]
				if s.testRecord(id, record, (*segment.Reader).Check) == nil {
					use(id, record)
				} else {
					rest = append(rest, id)
				}
			}
			return nil
		})
	}
	if err != nil {
		read()
		return run.IDs
	}
	return rest
}

// InUse returns those of the bodies that some message refers to.
func (s *Store) InUse(ids []mailbox.ContentID) (used []mailbox.ContentID, err error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	err = s.withView(func(v view) error {
		for _, id := range ids {
			if referenced, err := v.referenced(id); err != nil {
				return err
			} else if referenced {
				used = append(used, id)
			}
		}
		return nil
	})
	return used, err
}
