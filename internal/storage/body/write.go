package body

import (
	"context"
	"errors"
	"io"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

const (
	// Small is the length of the longest record that is held in memory and shares a segment.
	Small = 2 << 20
	// allowance is the memory that any spool may use. Beyond it, spools share poolMemory;
	// one that finds none left goes to disk, so a crowd of slow senders makes nobody wait.
	allowance  = 128 << 10
	poolMemory = 64 << 20
)

// Put stores a body. It can be read at once, and is durable once the database next syncs.
//
// If the body is new and small, Put calls early (which may be nil) before it waits for the
// disk. The record that it passes is what Import takes, and is valid only during the call.
func (s *Store) Put(ctx context.Context, r io.Reader, early func(id mailbox.ContentID, record []byte)) (*Pin, error) {
	return s.put(ctx, r, early, s.space.admit)
}

// Overdraft returns how many bytes PutInReserve would take.
func (s *Store) Overdraft() int64 { return s.space.overdraft() }

// PutInReserve is Put for a full disk, and a body without which a client can't delete its message.
func (s *Store) PutInReserve(ctx context.Context, r io.Reader) (*Pin, error) {
	return s.put(ctx, r, nil, func() error {
		if s.space.overdraft() <= 0 {
			return backend.ErrDiskFull
		}
		return nil
	})
}

func (s *Store) put(ctx context.Context, r io.Reader, early func(mailbox.ContentID, []byte), admit func() error) (*Pin, error) {
	if err := admit(); err != nil {
		return nil, err
	}
	sp := &Spool{store: s, admit: admit, record: bufferpool.Get(segment.HeaderSize)}
	defer sp.Close()
	id, size, err := s.codec.Encode(sp, r)
	if err != nil {
		return nil, err
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	header := segment.Header(id, size)
	if sp.draft != nil {
		if err := sp.draft.SetHeader(header); err != nil {
			return nil, s.space.explain(err)
		}
		return s.keep(id, size, fromClient, nil, sp.draft.Commit)
	}
	copy(sp.record, header)
	return s.keep(id, size, fromClient, sp.record, func(index func(segment.Location) error) error {
		if early != nil {
			early(id, sp.record)
		}
		return s.segments.Live.Append(sp.record, index)
	})
}

// Import is Put for a record from the peer. It returns ErrDamaged unless that is the record of its id.
// A record that is not urgent doesn't share a sync with those that are.
func (s *Store) Import(r Loaded, urgent bool) (*Pin, error) {
	if err := s.space.admit(); err != nil {
		return nil, err
	}
	if err := s.testImport(r); err != nil {
		return nil, err
	}
	return s.keep(r.ID, segment.BodySize(r.Bytes), r.origin(), r.Bytes, func(index func(segment.Location) error) error { return s.stream(urgent, r.Tier).Append(r.Bytes, index) })
}

func (s *Store) testImport(r Loaded) error { return s.testRecord(r.ID, r.Bytes, importTest(r.Vouched)) }

func importTest(vouched bool) func(*segment.Reader) error {
	if vouched {
		return (*segment.Reader).Check
	}
	return (*segment.Reader).Verify
}

func (s *Store) stream(urgent bool, tier segment.Tier) *segment.Stream {
	if urgent {
		return s.segments.Live
	}
	return s.segments.StreamTo(tier)
}

// keep pins a body, and writes it unless a sound copy is here. A large one has no record in memory.
func (s *Store) keep(id mailbox.ContentID, size int64, from origin, record []byte, write func(index func(segment.Location) error) error) (*Pin, error) {
	if err := s.enter(); err != nil {
		return nil, err
	}
	defer s.leave()
	pin := s.pin(id, size)
	pin.Received = time.Now()
	pin.state.writing.Lock()
	defer pin.state.writing.Unlock()
	if s.known(id) && s.inspect(id, (*segment.Reader).Check) == nil {
		return pin, nil
	}
	if err := write(func(at segment.Location) error {
		pin.At = at
		return s.setAll([]*Pin{pin}, from)
	}); err != nil {
		pin.Release()
		return nil, s.space.explain(err)
	}
	s.digester.Load().offer(id, record)
	return pin, nil
}

// Spool gathers a record that arrives in pieces: in memory while it can, and then in a
// segment of its own. It is for one goroutine.
type Spool struct {
	Vouched bool         // see Loaded
	Tier    segment.Tier // likewise; it is set before the first Write

	store    *Store
	admit    func() error
	record   []byte
	borrowed int64 // from Store.pool
	draft    *segment.Draft
}

// Spool returns an empty spool, which the caller must close.
func (s *Store) Spool() *Spool { return &Spool{store: s, admit: s.space.admit} }

// Write adds to the record.
func (sp *Spool) Write(p []byte) (int, error) {
	if sp.draft == nil && sp.fits(len(sp.record)+len(p)) {
		sp.record = append(bufferpool.Grow(sp.record, len(p)), p...)
		return len(p), nil
	}
	space := sp.store.space
	if err := sp.admit(); err != nil {
		return 0, err
	}
	if sp.draft == nil {
		if err := sp.spill(); err != nil {
			return 0, space.explain(err)
		}
	}
	n, err := sp.draft.Write(p)
	return n, space.explain(err)
}

func (sp *Spool) fits(length int) bool {
	need := int64(length) - allowance - sp.borrowed
	if need <= 0 {
		return true
	}
	if length > Small || !sp.store.pool.TryAcquire(need) {
		return false
	}
	sp.borrowed += need
	return true
}

func (sp *Spool) spill() (err error) {
	if sp.draft, err = sp.store.segments.Draft(sp.Tier); err != nil {
		return err
	}
	_, err = sp.draft.Write(sp.record)
	sp.freeMemory()
	return err
}

func (sp *Spool) freeMemory() {
	bufferpool.Put(sp.record)
	if sp.borrowed > 0 {
		sp.store.pool.Release(sp.borrowed)
	}
	sp.record, sp.borrowed = nil, 0
}

// Import is Store.Import for what has been written.
func (sp *Spool) Import(id mailbox.ContentID, urgent bool) (*Pin, error) {
	if sp.draft == nil {
		return sp.store.Import(Loaded{ID: id, Bytes: sp.record, Vouched: sp.Vouched, Tier: sp.Tier}, urgent)
	}
	size, err := sp.readBack(id, importTest(sp.Vouched))
	if err == nil && urgent {
		return sp.store.keep(id, size, fromPeer, nil, sp.draft.Commit)
	} else if err == nil {
		return sp.store.keep(id, size, fromPeer, nil, sp.draft.CommitInTurn)
	}
	// ErrDamaged says that the peer has no sound copy. It has just tested the checksums, so if those fail, or a read does, the fault is ours.
	if !errors.Is(err, segment.ErrUnreadable) {
		if _, err = sp.readBack(id, (*segment.Reader).Check); err == nil {
			return nil, ErrDamaged
		}
	}
	sp.store.log.Error("a message from the peer can't be read back; it will be fetched again, but check the disk", "content", id, "err", err)
	return nil, errReadBack
}

// readBack applies a test to the draft, and returns the size of its body.
func (sp *Spool) readBack(id mailbox.ContentID, test func(*segment.Reader) error) (int64, error) {
	record := sp.draft.Record()
	r, err := sp.store.codec.NewReader(id, record, record.Size())
	if err != nil {
		return 0, err
	}
	defer r.Release()
	return r.Size(), test(r)
}

// Close frees whatever the spool holds that did not become a body.
func (sp *Spool) Close() {
	sp.freeMemory()
	if sp.draft != nil {
		sp.draft.Close()
		sp.draft = nil
	}
}
