package body

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// locate is lookup for an entry whose segment is here.
func (s *Store) locate(id mailbox.ContentID) (entry, error) {
	return s.follow(id, func(e entry) error {
		if !s.segments.Has(e.Location) && !s.segments.IsStray(e.Location) {
			return fs.ErrNotExist
		}
		return nil
	})
}

// follow calls use with a body's entry, and again if collection has removed the segment meanwhile.
func (s *Store) follow(id mailbox.ContentID, use func(entry) error) (entry, error) {
	for last := (entry{}); ; {
		e, err := s.lookup(id)
		if err != nil {
			return e, err
		}
		if e.Location == last.Location { // it has not moved
			return e, s.Volumes.miss(s, id, e)
		}
		if s.Volumes.settling.Load() {
			return e, ErrAway
		}
		if err := use(e); !errors.Is(err, fs.ErrNotExist) {
			return e, err
		}
		last = e
	}
}

// judge records what reading a whole copy, or failing to read a part of it, has shown.
func (s *Store) judge(id mailbox.ContentID, e entry, result error) {
	damaged := errors.Is(result, ErrDamaged)
	if !damaged && (result != nil || !e.damaged) || damaged && s.segments.IsStray(e.Location) {
		return
	}
	if damaged && !e.damaged {
		s.damaged.Add(1)
		s.log.Error("a stored message is damaged; it will be fetched from the peer, but check the disk",
			"content", id, "segment", e.Segment, "offset", e.Offset, "err", result)
	}
	var err error
	if damaged != e.damaged {
		e.damaged = damaged
		err = s.replace(id, e.Location, e)
	}
	if err = cmp.Or(err, s.listIfDamaged(id)); err != nil {
		s.log.Error("can't update the body index", "content", id, "err", err)
	}
}

// Verify reads all of a body from its disk, and returns an error unless it is sound.
func (s *Store) Verify(id mailbox.ContentID) error {
	if err := s.enter(); err != nil {
		return err
	}
	defer s.leave()
	if e, err := s.lookup(id); err == nil {
		s.segments.WriteOut(e.Location)
	}
	return s.inspect(id, (*segment.Reader).Verify)
}

// Record is an open copy of a body, in the form that Import takes. It stays readable
// until it is closed, whatever collection does.
type Record struct {
	*io.SectionReader
	store *Store
	id    mailbox.ContentID
	entry entry
	file  vfs.File
}

func (s *Store) openRecord(id mailbox.ContentID) (*Record, error) {
	var file vfs.File
	e, err := s.follow(id, func(e entry) (err error) {
		if file = s.segments.OpenStray(e.Location); file != nil {
			return nil
		}
		file, err = s.segments.Read(e.Segment)
		if err != nil && !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, ErrAway) && !passing(err) {
			err = fmt.Errorf("%w: %w", ErrDamaged, err)
			s.judge(id, e, err)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Record{io.NewSectionReader(file, e.Offset, e.Length), s, id, e, file}, nil
}

// passing reports whether a file would not open for a reason that says nothing about the file.
func passing(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
}

// Absent reports whether an error from reading a body means that there is no sound copy here. After any other, try again.
func Absent(err error) bool { return errors.Is(err, ErrDamaged) || errors.Is(err, ErrMissing) }

// WasStored reports whether a body that is Absent has had a copy here, which a repair of the machine might bring back.
func WasStored(s *Store, id mailbox.ContentID) bool {
	if s.enter() != nil {
		return true
	}
	defer s.leave()
	_, err := s.lookup(id)
	return !errors.Is(err, ErrMissing)
}

// BodySize returns the size of the body, as mail.
func (r *Record) BodySize() int64 { return r.entry.size }

// A way to read is ForClient or Walk, of the segments.
type way func(vfs.File, segment.Location) io.ReaderAt

func (r *Record) from(w way) io.ReaderAt {
	return io.NewSectionReader(w(r.file, r.entry.Location), r.entry.Offset, r.entry.Length)
}

// Close closes the record's file.
func (r *Record) Close() error { return r.file.Close() }

// testRecord applies a test to a record in memory.
func (s *Store) testRecord(id mailbox.ContentID, record []byte, test func(*segment.Reader) error) error {
	return s.codec.Test(id, record, test)
}

// fitTest returns the test for a copy. One that is marked as damaged may have failed
// only the comparison with its id, so its checksums are not enough to clear it.
func (e entry) fitTest(usual func(*segment.Reader) error) func(*segment.Reader) error {
	if e.damaged {
		return (*segment.Reader).Verify
	}
	return usual
}

// test applies a test to the whole record, and notes the result. A small record can't be read afterwards.
func (r *Record) test(w way, test func(*segment.Reader) error) (err error) {
	defer func() { r.store.judge(r.id, r.entry, err) }()
	test = r.entry.fitTest(test)
	if r.Size() <= Small {
		return segment.Load(r.file, r.entry.Location, func(record []byte) error { return r.store.testRecord(r.id, record, test) })
	}
	reader, err := r.store.codec.NewReader(r.id, r.from(w), r.Size())
	if err != nil {
		return err
	}
	defer reader.Release()
	return test(reader)
}

// inspect tests the whole of a body's copy. If that fails and has been replaced meanwhile, it tests the new one: collection may have copied the fault.
func (s *Store) inspect(id mailbox.ContentID, test func(*segment.Reader) error) error {
	return inspectBy(s, s.segments.ForClient, id, test)
}

func inspectBy(s *Store, w way, id mailbox.ContentID, test func(*segment.Reader) error) error {
	for {
		r, err := s.openRecord(id)
		if err != nil {
			return err
		}
		err = r.test(w, test)
		if r.Close(); !errors.Is(err, ErrDamaged) {
			return err
		}
		if now, lookupErr := s.lookup(id); lookupErr != nil || now.Location == r.entry.Location {
			return err
		}
	}
}

// Load passes a body's record to use, after testing its checksums. The record is valid only
// during the call. If it is longer than Small, Load returns ErrLarge: use Export.
func (s *Store) Load(id mailbox.ContentID, use func(record []byte)) error {
	if err := s.enter(); err != nil {
		return err
	}
	leave := sync.OnceFunc(s.leave)
	defer leave()
	r, err := s.openRecord(id)
	if err != nil {
		return err
	}
	defer r.Close()
	if r.Size() > Small {
		return ErrLarge
	}
	err = segment.Load(r.file, r.entry.Location, func(record []byte) error {
		if err := s.testRecord(id, record, r.entry.fitTest((*segment.Reader).Check)); err != nil {
			return err
		}
		leave() // use may wait for the network
		use(record)
		return nil
	})
	if err != nil {
		s.judge(id, r.entry, err)
	}
	return err
}

// Export opens a body's record, after testing its checksums as background work.
func (s *Store) Export(id mailbox.ContentID) (*Record, error) { return export(s, s.segments.Walk, id) }

// ExportUrgent is Export for a body that somebody waits for.
func ExportUrgent(s *Store, id mailbox.ContentID) (*Record, error) {
	return export(s, s.segments.ForClient, id)
}

func export(s *Store, w way, id mailbox.ContentID) (*Record, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	if err := inspectBy(s, w, id, (*segment.Reader).Check); err != nil {
		return nil, err
	}
	return s.openRecord(id)
}

// Read opens a body. It, and the reader's ReadAt, return ErrDamaged or ErrMissing when the
// body has to be fetched again. The reader outlives the body's deletion.
func (s *Store) Read(id mailbox.ContentID) (backend.Reader, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	record, err := s.openRecord(id)
	if err == nil && record.entry.damaged {
		// The fault may have passed. If not, it is better found before a reply has begun. What passes may be a repair, so it is opened afresh.
		record.Close()
		if err = s.inspect(id, (*segment.Reader).Verify); err == nil {
			record, err = s.openRecord(id)
		}
	}
	if err != nil {
		return nil, err
	}
	blocks, err := s.codec.NewReader(id, record.from(s.segments.ForClient), record.Size())
	if err != nil {
		s.judge(id, record.entry, err)
		record.Close()
		return nil, err
	}
	return &reader{record: record, blocks: blocks}, nil
}

type reader struct {
	record *Record
	mu     sync.RWMutex
	blocks *segment.Reader // nil once closed
}

func (r *reader) ReadAt(p []byte, offset int64) (int, error) {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.blocks == nil {
		return 0, fs.ErrClosed
	}
	n, err := r.blocks.ReadAt(p, offset)
	if s := r.record.store; errors.Is(err, ErrDamaged) && s.enter() == nil {
		defer s.leave()
		s.judge(r.record.id, r.record.entry, err)
	}
	return n, err
}

func (r *reader) Close() error {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.blocks == nil {
		return nil
	}
	r.blocks.Release()
	r.blocks = nil
	return r.record.Close()
}
