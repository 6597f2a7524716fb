package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// SeedDir, in a new machine's data folder and in its volumes, has what `twinbox seed` has copied.
const SeedDir = "seed"

// Seat gives a data folder that has no metadata the index of some bodies, out of a checkpoint of its peer, and no other record.
// So it is still an unused disk. A crash leaves it all of that index, or none.
func Seat(ctx context.Context, fsys vfs.FS, data string, checkpoint *Store, here func(segment.Location) bool, log *slog.Logger) error {
	draft := fsys.PathJoin(data, SeedDir, "index")
	if err := fsys.RemoveAll(draft); err != nil {
		return err
	}
	db, err := meta.Open(meta.Options{FS: fsys, Dir: draft, Log: log}, meta.Scratch)
	if err != nil {
		return err
	}
	if err := errors.Join(body.CopyIndex(ctx, checkpoint.BodyIndex(), db, here), db.Close(), disk.SyncDir(fsys, draft)); err != nil {
		return err
	}
	if err := fsys.Rename(draft, fsys.PathJoin(data, metaDir)); err != nil {
		return err
	}
	return disk.SyncDir(fsys, data)
}

// isSeated reports whether the volumes' bodies are a seed's, which the index names, and no lost data folder's.
func isSeated(s *Store) bool {
	seeded, _ := s.exists(SeedDir) // a doubt costs only an alarm
	return seeded && s.disk.Pair == 0 && !s.reindexed
}

// OpenSoundBackup is OpenBackup for a checkpoint that has crossed a network. It fails if the logs have lost any of their history.
func OpenSoundBackup(fsys vfs.FS, dir string) (*Store, error) {
	s, err := OpenBackup(fsys, dir)
	if err != nil {
		return nil, err
	}
	if err := cmp.Or(s.readSelf(), s.checkChain()); err != nil {
		return nil, errors.Join(fmt.Errorf("the copy of the metadata in %s is not sound: %w", dir, err), s.Close())
	}
	return s, nil
}

// HasBeenUsed reports whether a data folder has metadata, or has had any.
func HasBeenUsed(fsys vfs.FS, dir string) bool {
	return slices.ContainsFunc([]string{metaDir, labelFile, outboxDir}, func(name string) bool {
		there, err := disk.Exists(fsys, fsys.PathJoin(dir, name))
		return there || err != nil
	})
}
