package body

import (
	"context"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A disk serves only so many reads a second, whatever their size. So neighbours are read
// together, up to runSize bytes at a time, and gaps of up to runGap are read and thrown away.
const (
	runSize = segment.RunSize
	runGap  = 128 << 10
)

// A Run is bodies that one read can fetch.
type Run struct {
	IDs []mailbox.ContentID
	at  segment.Location // of them all; none if the run is one body that Load must see to
	in  []segment.Location

	urgent bool
	seeks  bool // it is background work on a disk that seeks, and so may be long
}

// Size returns how many bytes the run reads, as far as is known.
func (r Run) Size() int64 { return r.at.Length }

// Loaded is a record in memory.
type Loaded struct {
	ID    mailbox.ContentID
	Bytes []byte
	// Vouched says that the peer has offered it as a sound copy. Its checksums then show that it has arrived as it was, at a
	// tenth of the cost of comparing it with its id. The scrub will do that. A copy that is asked for may be a repair, and is compared now.
	Vouched bool
	Tier    segment.Tier // where it belongs, unless it is urgent
}

func (r Loaded) origin() origin {
	if r.Vouched {
		return offered
	}
	return fromPeer
}

// Plan sorts bodies into runs for background work, in the order in which they lie on disk. Each has a hint, which
// saves looking it up unless it is zero. One that is wrong costs the body a read of its own.
func (s *Store) Plan(ids []mailbox.ContentID, hints []segment.Location) []Run {
	return plan(s, ids, hints, false)
}

// PlanUrgent is Plan for bodies that somebody waits for.
func PlanUrgent(s *Store, ids []mailbox.ContentID, hints []segment.Location) []Run {
	return plan(s, ids, hints, true)
}

func plan(s *Store, ids []mailbox.ContentID, hints []segment.Location, urgent bool) []Run {
	var runs []Run
	small := make([]line, 0, len(ids))
	open := s.enter() == nil
	for i, id := range ids {
		at := hints[i]
		if at.Length == 0 && open {
			e, _ := s.lookup(id) // Load will meet the error again
			at = e.Location
		}
		switch {
		case at.Length == 0 || at.Length > Small:
			runs = append(runs, Run{IDs: []mailbox.ContentID{id}})
		case at.Length > runSize && (urgent || !s.segments.Seeks(at.Segment)):
			runs = append(runs, Run{IDs: []mailbox.ContentID{id}, at: at, in: []segment.Location{at}, urgent: urgent})
		default:
			small = append(small, line{id, at})
		}
	}
	if open {
		s.leave()
	}
	return appendRuns(s, runs, small, urgent)
}

func appendRuns(s *Store, runs []Run, lines []line, urgent bool) []Run {
	slices.SortFunc(lines, func(a, b line) int { return inDiskOrder(a.Location, b.Location) })
	ids, in := make([]mailbox.ContentID, len(lines)), make([]segment.Location, len(lines)) // each run fills its part
	var run *Run
	var size, gap int64
	for i, it := range lines {
		end := it.Offset + it.Length
		if run == nil || it.Segment != run.at.Segment || it.Offset > run.at.Offset+run.at.Length+gap || end > run.at.Offset+size {
			runs = append(runs, Run{IDs: ids[i:i], at: it.Location, in: in[i:i], urgent: urgent, seeks: !urgent && s.segments.Seeks(it.Segment)})
			if run, size, gap = &runs[len(runs)-1], runSize, runGap; run.seeks {
				size, gap = segment.Stretch(), iosched.Gap
			}
		}
		run.IDs, run.in, run.at.Length = append(run.IDs, it.id), append(run.in, it.Location), max(run.at.Length, end-run.at.Offset)
	}
	return runs
}

// Throttle returns the disk's.
func (s *Store) Throttle() *segment.Throttle { return s.segments.Throttle }

// Seeking returns how many of the volumes are on disks that seek.
func Seeking(s *Store) int { return s.segments.Seeking() }

// BulkMemory returns how much one kind of background work must have in memory, if all those disks are to stay busy.
func BulkMemory(s *Store) int64 { return 2 * segment.Stretch() * int64(min(Seeking(s), 4)) }

// A Pacer admits one reader's runs to the disks. It is safe for concurrent use.
type Pacer struct {
	throttle *segment.Throttle
	memory   *semaphore.Weighted // for long runs; not the store's, as one reader may wait for a network that another doesn't
	size     int64
}

// NewPacer returns one.
func NewPacer(s *Store) *Pacer {
	size := max(BulkMemory(s), 2*segment.Stretch()) // such a disk may come later
	return &Pacer{s.Throttle(), semaphore.NewWeighted(size), size}
}

// Admit waits until a run of Plan's may be read. Pass read to LoadRun, and call used after that.
func (p *Pacer) Admit(run Run) (read, used func()) {
	const leastRead = 32 << 10
	if !run.seeks {
		return p.throttle.Bulk(max(run.Size(), leastRead)), func() {}
	}
	size := min(run.Size(), p.size)
	_ = p.memory.Acquire(context.Background(), size) // which never ends
	return func() {}, func() { p.memory.Release(size) }
}

// LoadRun reads a run, and passes use those of its records that are sound, valid only during the
// call. It returns the other ids, for Load: they may be large or damaged, or have moved.
func (s *Store) LoadRun(run Run, read func(), use func([]Loaded)) (rest []mailbox.ContentID) {
	if run.in == nil {
		read()
		return run.IDs
	}
	load := s.segments.LoadRun
	if run.urgent {
		load = s.segments.LoadUrgent
	}
	err := load(run.at, func(all []byte) error {
		read()
		sound := make([]Loaded, 0, len(run.IDs))
		for i, id := range run.IDs {
			record := all[run.in[i].Offset-run.at.Offset:][:run.in[i].Length]
			if s.testRecord(id, record, (*segment.Reader).Check) == nil {
				sound = append(sound, Loaded{ID: id, Bytes: record})
			} else {
				rest = append(rest, id)
			}
		}
		use(sound)
		return nil
	})
	if err != nil {
		read()
		return run.IDs
	}
	return rest
}

// ImportRun is Import for records that this store lacks, with one write for them all.
// They lie end to end in all. A record that is damaged gets no pin.
func (s *Store) ImportRun(records []Loaded, all []byte, urgent bool) ([]*Pin, error) {
	if err := s.space.admit(); err != nil {
		return nil, err
	}
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if records[0].Vouched {
		s.collector.offeredAt.Store(new(time.Now()))
		s.filter.miss(len(records))
	}
	pins, lengths := make([]*Pin, len(records)), make([]int, len(records))
	for i, r := range records {
		lengths[i] = len(r.Bytes)
		if s.testImport(r) == nil {
			pins[i] = s.pin(r.ID, segment.BodySize(r.Bytes))
		}
	}
	if err := s.stream(urgent, records[0].Tier).AppendRun(all, lengths, func(at segment.Location) error {
		for i, pin := range pins {
			if at.Length = int64(len(records[i].Bytes)); pin != nil {
				pin.At = at
			}
			at.Offset += at.Length
		}
		return s.setInPieces(pins, records[0].origin())
	}); err != nil {
		ReleaseAll(pins)
		return nil, s.space.explain(err)
	}
	for i, pin := range pins {
		if pin != nil {
			s.digester.Load().offer(pin.id, records[i].Bytes)
		}
	}
	return pins, nil
}

// Placed is a body, and where it probably lies.
type Placed struct {
	ID mailbox.ContentID
	At segment.Location

	unvetted bool // it may be on no list, though no message has come for it
}

// InDiskOrder passes visit all bodies from a place onwards, in pages that it may keep. Some may be out of use, or have moved.
func (s *Store) InDiskOrder(ctx context.Context, from segment.Location, pageSize int, visit func([]Placed)) error {
	last, err := s.lastLines()
	last = slices.DeleteFunc(last, func(l line) bool { return l.Segment < from.Segment })
	var page []Placed
	for i := 0; i < len(last) && err == nil; i++ {
		if last[i].Segment != from.Segment {
			from = segment.Location{Segment: last[i].Segment}
		}
		vetted := s.isVetted(from.Segment)
		err = s.eachLines(ctx, from, func(lines []line) error {
			for _, l := range lines {
				page = append(page, Placed{ID: l.id, At: l.Location, unvetted: !vetted && !s.linked.has(l.id)})
				if len(page) == pageSize {
					visit(page)
					page = make([]Placed, 0, pageSize)
				}
			}
			return nil
		})
	}
	if err == nil && page != nil {
		visit(page)
	}
	return err
}
