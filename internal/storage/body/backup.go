package body

import (
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/frontend/backend"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Seal returns the names of files that hold every body so far, and will never change.
// They stay for as long as collection is paused.
func (s *Store) Seal() []string { return s.segments.SealAll() }

// OpenBackup returns Read for a copy of a store.
func OpenBackup(fs vfs.FS, dir string, db *pebble.DB) (func(mailbox.ContentID) (backend.Reader, error), error) {
	segments, err := segment.Open(fs, dir, func(error) {})
	s := &Store{db: db, log: slog.New(slog.DiscardHandler), segments: segments, codec: segment.NewCodec()}
	return s.Read, err
}
