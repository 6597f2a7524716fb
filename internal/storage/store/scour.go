package store

import (
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/body"
)

type scourMark uint64

func (m *scourMark) Code(c *codec.Coder) { codec.Int(c, 1, m) }

// Scoured returns the mark of the last Scour, or 0.
func (s *Store) Scoured() (uint64, error) {
	var mark scourMark
	_, err := s.read([]byte{scouredKey}, &mark)
	return uint64(mark), err
}

// Scour takes the summaries that have been deleted out of Pebble's logs and tables, and then notes a mark.
func (s *Store) Scour(ctx context.Context, mark uint64) error {
	if err := s.renewLogs(ctx); err != nil {
		return err
	}
	for _, prefix := range body.QuotingPrefixes() {
		if err := s.db.Compact(ctx, []byte{prefix}, []byte{prefix + 1}, false); err != nil {
			return err
		}
	}
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	return s.db.Set([]byte{scouredKey}, codec.Append(nil, new(scourMark(mark))), pebble.NoSync)
}

// renewLogs starts more logs than Pebble keeps for reuse, each in a new file.
func (s *Store) renewLogs(ctx context.Context) error {
	const logs = 7
	s.fs.NoReuse.Store(true)
	defer s.fs.NoReuse.Store(false)
	for range logs {
		if s.Err() != nil || !s.fs.Ample() {
			return cmp.Or(s.Err(), errors.New("the metadata's disk is too full"))
		}
		flushed, err := s.db.AsyncFlush()
		if err != nil {
			return err
		}
		select {
		case <-flushed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
