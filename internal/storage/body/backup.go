package body

import (
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Seal returns the names of files that hold every body so far, and will never change.
// They stay for as long as collection is paused.
func (s *Store) Seal() []string { return s.segments.SealAll() }

// Path returns where one of those files lies.
func (s *Store) Path(file string) string { return s.segments.Path(file) }

// Unfilled returns the bodies that a checkpoint of the database uses, and of which it knows no good copy.
func (s *Store) Unfilled(ctx context.Context, checkpoint *pebble.DB) (ids []mailbox.ContentID, err error) {
	err = (&Store{db: checkpoint}).eachUsed(ctx, func(it item) error {
		if !s.seemsSound(it) {
			ids = append(ids, it.id)
		}
		return nil
	})
	return ids, err
}

// Fill tells a checkpoint where those of the bodies are that have come since it was made.
func (s *Store) Fill(checkpoint *pebble.DB, ids []mailbox.ContentID) error {
	for some := range slices.Chunk(ids, lossPage) {
		batch := checkpoint.NewBatch()
		for _, p := range s.places(some) {
			p.put(batch, p.id)
		}
		if err := errors.Join(batch.Commit(pebble.Sync), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

// Backup is a copy of a store, open for reading.
type Backup struct{ store *Store }

// OpenBackup opens one. db is its database.
func OpenBackup(fs vfs.FS, dir string, db *pebble.DB) (Backup, error) {
	segments, err := segment.Open(fs, dir, func(error) {})
	return Backup{&Store{db: db, log: slog.New(slog.DiscardHandler), segments: segments, codec: segment.NewCodec()}}, err
}

// Read is Store.Read.
func (b Backup) Read(id mailbox.ContentID) (backend.Reader, error) { return b.store.Read(id) }

// Lacks is Store.Lacks.
func (b Backup) Lacks(id mailbox.ContentID) (bool, error) { return b.store.Lacks(id) }

// FileOf returns the name of the file in which the index puts a body, or "".
func (b Backup) FileOf(id mailbox.ContentID) string {
	e, err := b.store.lookup(id)
	if err != nil {
		return ""
	}
	return e.Segment.String()
}

// Missing visits each body that the backup lacks, and its owners. Unless its file is one to read, it believes
// the index about any body that lies within that and was not known to be damaged.
func (b Backup) Missing(ctx context.Context, toRead func(file string) bool, visit func(id mailbox.ContentID, owners [][]byte)) error {
	const sortedAtOnce = 1 << 18 // in the order of their ids, every read would be a seek
	s := b.store
	var suspects []item
	read := func() error {
		slices.SortFunc(suspects, func(a, b item) int { return inDiskOrder(a.Location, b.Location) })
		for _, it := range suspects {
			lacks, err := s.Lacks(it.id)
			if lacks {
				var owners [][]byte
				owners, err = s.Owners(it.id)
				visit(it.id, owners)
			}
			if err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
		}
		suspects = suspects[:0]
		return nil
	}
	if err := s.eachUsed(ctx, func(it item) error {
		if !s.seemsSound(it) || toRead(it.Segment.String()) {
			suspects = append(suspects, it)
		}
		if len(suspects) < sortedAtOnce {
			return nil
		}
		return read()
	}); err != nil {
		return err
	}
	return read()
}
