package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// Check reads every table from the disk, so that damage is found before the peer or a backup has to stand in for it.
// If there is any, the store fails. It has the outbox written afresh too.
func (s *Store) Check(ctx context.Context) error { return s.CheckFrom(ctx, 0, func(uint64, int64) {}) }

// CheckFrom is Check for the tables above a number. It calls read with the number and the size of each, in order.
func (s *Store) CheckFrom(ctx context.Context, after uint64, read func(table uint64, size int64)) error {
	s.outbox.doubted.Store(true)
	tables, err := s.tables()
	for _, number := range slices.Sorted(maps.Keys(tables)) {
		if err = errors.Join(err, ctx.Err(), s.Err()); err != nil {
			break
		} else if number <= after {
			continue
		}
		table := tables[number]
		name := s.opts.FS.PathJoin(s.path(metaDir), table.BackingSSTNum.String()+".sst")
		err = s.checkTable(ctx, name)
		if errors.Is(err, fs.ErrNotExist) {
			if now, _ := s.tables(); now[number] == nil {
				err = nil // a compaction has read it, and replaced it
				continue
			}
		}
		if err == nil {
			read(number, int64(table.Size))
		} else if isDamage(err) && ctx.Err() == nil {
			s.failRead(fmt.Errorf("%s: %w", name, err))
		}
	}
	return errors.Join(s.Err(), err)
}

func (s *Store) tables() (map[uint64]*pebble.SSTableInfo, error) {
	levels, err := s.db.SSTables()
	tables := map[uint64]*pebble.SSTableInfo{}
	for _, t := range slices.Concat(levels...) {
		tables[uint64(t.BackingSSTNum)] = &t
	}
	return tables, err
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
