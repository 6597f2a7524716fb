package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Check reads every table from the disk, so that damage is found before the peer or a backup has to stand in for it.
// If there is any, the store fails. It has the outbox written afresh too.
func (s *Store) Check(ctx context.Context) error {
	s.outbox.doubted.Store(true)
	tables, err := s.tables()
	for _, name := range tables {
		if err = errors.Join(err, ctx.Err(), s.Err()); err != nil {
			break
		}
		err = s.checkTable(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			if now, _ := s.tables(); !slices.Contains(now, name) {
				err = nil // a compaction has read it, and replaced it
			}
		}
		if err != nil && isDamage(err) && ctx.Err() == nil {
			s.failRead(fmt.Errorf("%s: %w", name, err))
		}
	}
	return errors.Join(s.Err(), err)
}

func (s *Store) tables() (names []string, err error) {
	levels, err := s.db.SSTables()
	for _, t := range slices.Concat(levels...) {
		names = append(names, s.opts.FS.PathJoin(s.path(metaDir), t.BackingSSTNum.String()+".sst"))
	}
	return names, err
}

// checkTable has a reader of its own, as Pebble's would answer from its cache.
func (s *Store) checkTable(ctx context.Context, name string) error {
	f, err := s.opts.FS.Open(name)
	if err != nil {
		return err
	}
	readable, err := sstable.NewSimpleReadable(f)
	if err != nil {
		return errors.Join(err, f.Close())
	}
	defaults := new(pebble.Options)
	defaults.EnsureDefaults()
	table, err := sstable.NewReader(ctx, readable, defaults.MakeReaderOptions())
	if err != nil {
		return errors.Join(err, readable.Close())
	}
	return errors.Join(table.ValidateBlockChecksums(), table.Close())
}
