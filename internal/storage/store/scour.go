package store

import (
	"cmp"
	"context"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/meta"
)

type scourMark uint64

func (m *scourMark) Code(c *codec.Coder) { codec.Int(c, 1, m) }

// Scoured returns the mark of the last Scour, or 0.
func (s *Store) Scoured() (uint64, error) {
	var mark scourMark
	_, err := s.read([]byte{meta.ScouredKey}, &mark)
	return uint64(mark), err
}

// Scour takes all that has been deleted out of the ring and the outbox, and of Pebble's logs, tables and manifests, and then notes a mark.
// It waits for those who are reading what was there before.
func (s *Store) Scour(ctx context.Context, mark uint64) error {
	steps := meta.Scourer{DB: s.db, Err: s.Err, Admit: s.Admit, Ample: s.fs.Ample}
	if err := steps.AwaitSnapshots(ctx); err != nil {
		return err
	}
	s.fs.NoReuse.Store(true)
	err := steps.RenewLogs(ctx)
	s.fs.NoReuse.Store(false)
	if err != nil {
		return err
	}
	if err := cmp.Or(s.journal.Scour(), s.scourOutbox()); err != nil {
		return err
	}
	if err := steps.Rewrite(ctx); err != nil {
		return err
	}
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	return s.db.Set([]byte{meta.ScouredKey}, codec.Append(nil, new(scourMark(mark))))
}
