package store

import (
	"bytes"
	"cmp"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"twinbox.dev/twinbox/internal/core/codec"
)

type scourMark uint64

func (m *scourMark) Code(c *codec.Coder) { codec.Int(c, 1, m) }

// Scoured returns the mark of the last Scour, or 0.
func (s *Store) Scoured() (uint64, error) {
	var mark scourMark
	_, err := s.read([]byte{scouredKey}, &mark)
	return uint64(mark), err
}

// Scour takes all that has been deleted out of the outbox, and of Pebble's logs, tables and manifests, and then notes a mark.
// It waits for those who are reading what was there before.
func (s *Store) Scour(ctx context.Context, mark uint64) error {
	if err := s.awaitSnapshots(ctx); err != nil {
		return err
	}
	if err := s.renewLogs(ctx); err != nil {
		return err
	}
	if err := s.scourOutbox(); err != nil {
		return err
	}
	if err := s.compactAll(ctx); err != nil {
		return err
	}
	if err := s.rewritePinned(ctx); err != nil {
		return err
	}
	files, err := s.metaFiles(isTableOrManifest)
	if err != nil {
		return err
	}
	if err := s.renewManifests(ctx); err != nil {
		return err
	}
	if err := s.awaitRemoval(ctx, files); err != nil {
		return err
	}
	if err := cmp.Or(s.Err(), s.Admit()); err != nil {
		return err
	}
	return s.db.Set([]byte{scouredKey}, codec.Append(nil, new(scourMark(mark))), pebble.NoSync)
}

// compactAll takes a few tables of the last level at a time, as the disk must hold the old and the new at once.
func (s *Store) compactAll(ctx context.Context) error {
	const atOnce = 256 << 20
	levels, err := s.db.SSTables()
	if err != nil {
		return err
	}
	from, size := []byte{0}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		size += table.Size
		if to := table.Largest.UserKey; size >= atOnce && bytes.Compare(from, to) < 0 {
			if err := s.db.Compact(ctx, from, to, false); err != nil {
				return err
			}
			from, size = append(bytes.Clone(to), 0), 0
		}
	}
	return s.db.Compact(ctx, from, []byte{0xff}, false)
}

// renewLogs starts more logs than Pebble keeps for reuse, each in a new file.
func (s *Store) renewLogs(ctx context.Context) error {
	const logs = 7
	s.fs.NoReuse.Store(true)
	defer s.fs.NoReuse.Store(false)
	for range logs {
		if err := s.flushIfRoomy(ctx, nil); err != nil {
			return err
		}
	}
	return nil
}

// flushIfRoomy first deletes a key, unless that is nil.
func (s *Store) flushIfRoomy(ctx context.Context, key []byte) error {
	if s.Err() != nil || !s.fs.Ample() {
		return cmp.Or(s.Err(), errors.New("the metadata's disk is too full"))
	}
	if key != nil {
		if err := s.db.Delete(key, pebble.NoSync); err != nil {
			return err
		}
	}
	flushed, err := s.db.AsyncFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
