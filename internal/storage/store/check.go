package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/support/workerpool"
)

// Check reads every file that a start needs, so that damage is found before the peer or a backup has to stand in for it.
// It mends what the running server still knows. If a table or the manifest is damaged, the store fails.
func (s *Store) Check(ctx context.Context) error {
	return s.CheckFrom(ctx, 0, 1, func(uint64, int64) {})
}

// CheckFrom is Check, but leaves out the tables up to a number, and reads so many at once. It calls read with the number and the size of each other, in order.
func (s *Store) CheckFrom(ctx context.Context, after uint64, atOnce int, read func(table uint64, size int64)) error {
	if err := cmp.Or(s.Err(), s.checkFiles(ctx)); err != nil {
		return cmp.Or(s.Err(), err)
	}
	tables, err := s.db.Tables()
	maps.DeleteFunc(tables, func(number uint64, _ int64) bool { return number <= after })
	nameOf := func(number uint64) string {
		return s.opts.FS.PathJoin(s.path(metaDir), meta.TableName(number))
	}
	check := func(number uint64) error { return meta.CheckTable(ctx, s.opts.FS, nameOf(number)) }
	for number, found := range workerpool.Ahead(slices.Sorted(maps.Keys(tables)), atOnce, check) {
		if err = errors.Join(err, ctx.Err(), s.Err()); err != nil {
			break
		}
		err = found
		if errors.Is(err, fs.ErrNotExist) {
			if now, _ := s.db.Tables(); now[number] == 0 {
				err = nil // a compaction has read it, and replaced it
				continue
			}
		}
		if err == nil {
			read(number, tables[number])
		} else if meta.IsDamage(err) && ctx.Err() == nil {
			s.failRead(fmt.Errorf("%s: %w", nameOf(number), err))
		}
	}
	return errors.Join(s.Err(), err)
}

// checkFiles sees to all but the tables. The outbox comes first, as a recovery will need it.
func (s *Store) checkFiles(ctx context.Context) error {
	select {
	case s.checking <- struct{}{}:
		defer func() { <-s.checking }()
	case <-ctx.Done():
		return ctx.Err()
	}
	outboxErr := s.checkOutbox()
	spoilt, err := s.audit.Spoilt(s.opts.FS)
	for _, name := range spoilt {
		err = cmp.Or(err, s.mend(ctx, name))
	}
	return cmp.Or(err, s.replaceMarkers(), outboxErr)
}

func (s *Store) noteSpoilt(name string) {
	s.opts.Log.Warn("a file of metadata is damaged or missing: replacing it, but check the disk", "file", name)
}

func (s *Store) checkOutbox() error {
	spoilt, err := s.outbox.audit.Spoilt(s.opts.FS)
	if err != nil || len(spoilt) == 0 {
		s.outbox.doubted.Store(true) // which also drops what the peer has confirmed
		return err
	}
	s.noteSpoilt(spoilt[0])
	s.outbox.Abandon()
	if err := s.renewOutbox(); err != nil {
		return err
	}
	for _, name := range spoilt {
		s.outbox.audit.Forget(name) // if it was missing, the renewal has not removed it
	}
	return nil
}

func (s *Store) mend(ctx context.Context, name string) (err error) {
	switch base := s.opts.FS.PathBase(name); {
	case meta.IsManifest(base):
		err = fmt.Errorf("%s is not as it was written", name)
		s.failRead(err)
	case meta.IsLog(base):
		s.noteSpoilt(name)
		err = s.flush(ctx) // all that it held is in memory too
	case meta.IsOptions(base):
		s.noteSpoilt(name)
		return s.rewriteOptions(name)
	}
	if err == nil {
		s.audit.Forget(name)
	}
	return err
}

func (s *Store) flush(ctx context.Context) error {
	if s.Cramped() || s.fs.LastLog() {
		return fmt.Errorf("a log in %s is damaged, and the disk has too little room to replace it", s.path(metaDir))
	}
	flushed, err := s.db.StartFlush()
	if err != nil {
		return err
	}
	select {
	case <-flushed:
		return nil
	case <-s.stopped:
		return s.Err()
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (s *Store) rewriteOptions(name string) error {
	f, err := s.audit.Wrap(s.opts.FS).Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write(s.db.OptionsFile())
	return errors.Join(err, f.Sync(), f.Close(), disk.SyncDir(s.opts.FS, s.path(metaDir)))
}

// replaceMarkers makes again the empty files whose names say which manifest is current, and in which format.
func (s *Store) replaceMarkers() error {
	names, err := s.opts.FS.List(s.path(metaDir))
	if err != nil {
		return err
	}
	for _, marker := range meta.MissingMarkers(names) {
		s.noteSpoilt(s.opts.FS.PathJoin(s.path(metaDir), marker))
		err = cmp.Or(err, disk.Mark(s.opts.FS, s.path(s.opts.FS.PathJoin(metaDir, marker))))
	}
	return err
}
