package body

import (
	"errors"
	"io"
	"io/fs"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/backend"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/pool"
	"twinbox.dev/twinbox/internal/segment"
)

// locate is lookup for an entry whose segment is here.
func (s *Store) locate(id mailbox.ContentID) (entry, error) {
	return s.follow(id, func(e entry) error {
		if !s.segments.Has(e.Location) {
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
		if e.Location == last.Location {
			s.judge(id, e, ErrDamaged) // it has not moved: the segment is lost
			return e, ErrMissing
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
	if damaged == e.damaged || result != nil && !damaged {
		return
	}
	if damaged {
		s.damaged.Add(1)
		s.log.Error("a stored message is damaged; it will be fetched from the peer, but check the disk",
			"content", id, "segment", e.Segment, "offset", e.Offset, "err", result)
	}
	e.damaged = damaged
	if err := s.replace(id, e.Location, e); err != nil {
		s.log.Error("can't update the body index", "content", id, "err", err)
	}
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
		file, err = s.segments.Read(e.Segment)
		return err
	})
	if err != nil {
		return nil, err
	}
	return &Record{io.NewSectionReader(file, e.Offset, e.Length), s, id, e, file}, nil
}

// Close closes the record's file.
func (r *Record) Close() error { return r.file.Close() }

func (r *Record) test(test func(*segment.Reader) error) error {
	reader, err := r.store.codec.NewReader(r.id, r, r.Size())
	if err == nil {
		err = test(reader)
		reader.Release()
	}
	r.store.judge(r.id, r.entry, err)
	return err
}

// load reads a whole record from its segment, and tests its checksums.
func (s *Store) load(file io.ReaderAt, id mailbox.ContentID, e entry, record []byte) error {
	err := segment.ReadFull(file, record, e.Offset)
	if err == nil {
		var reader *segment.Reader
		if reader, err = s.codec.Parse(id, record); err == nil {
			err = reader.Check()
		}
	}
	s.judge(id, e, err)
	return err
}

// inspect tests the whole of a body's copy.
func (s *Store) inspect(id mailbox.ContentID, test func(*segment.Reader) error) error {
	r, err := s.openRecord(id)
	if err != nil {
		return err
	}
	defer r.Close()
	return r.test(test)
}

// Load passes a body's record to use, after testing its checksums. The record is valid only
// during the call. If it is longer than Small, Load returns ErrLarge: use Export.
func (s *Store) Load(id mailbox.ContentID, use func(record []byte)) error {
	record, err := s.loadSmall(id)
	defer pool.Put(record)
	if err == nil {
		use(record)
	}
	return err
}

func (s *Store) loadSmall(id mailbox.ContentID) ([]byte, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	r, err := s.openRecord(id)
	if err != nil {
		return nil, err
	}
	defer r.Close()
	if r.Size() > Small {
		return nil, ErrLarge
	}
	record := pool.Get(int(r.Size()))
	return record, s.load(r.file, id, r.entry, record)
}

// Export opens a body's record, after testing its checksums.
func (s *Store) Export(id mailbox.ContentID) (*Record, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	r, err := s.openRecord(id)
	if err != nil {
		return nil, err
	}
	if err := r.test((*segment.Reader).Check); err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Read opens a body. It, and the reader's ReadAt, return ErrDamaged or ErrMissing when the
// body has to be fetched again. The reader outlives the body's deletion.
func (s *Store) Read(id mailbox.ContentID) (backend.Reader, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	record, err := s.openRecord(id)
	if err != nil {
		return nil, err
	}
	r := &reader{record: record}
	if err := r.start(); err != nil {
		record.Close()
		return nil, err
	}
	return r, nil
}

type reader struct {
	record *Record
	mu     sync.RWMutex
	blocks *segment.Reader // nil once closed
}

func (r *reader) start() (err error) {
	record := r.record
	if record.entry.damaged {
		// The fault may have passed. If not, it is better found before a reply has begun.
		if err := record.test((*segment.Reader).Verify); err != nil {
			return err
		}
		record.entry.damaged = false
	}
	if r.blocks, err = record.store.codec.NewReader(record.id, record, record.Size()); err != nil {
		record.store.judge(record.id, record.entry, err)
	}
	return err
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
