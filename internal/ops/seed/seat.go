package seed

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/amount"
)

// Awaits reports whether a data folder has a seed that has yet to be seated.
func Awaits(data string) bool {
	return Holds(rootOf(data)) && !store.HasBeenUsed(vfs.Default, data)
}

// Seat makes an unused data folder of a seed, however far that has got. The folder has the bodies and their index, so the usual
// rebuild sends little but records. The seed itself stays whole, by hard links, until Tend finds that the rebuild has ended.
//
// It does nothing unless the folder Awaits it, and may be killed at any moment. No pass can follow it.
func Seat(ctx context.Context, volumes *volume.Set, log *slog.Logger) error {
	if !Awaits(volumes.Data) {
		return nil
	}
	lock, err := vfs.Default.Lock(filepath.Join(volumes.Data, store.LockFile))
	if err != nil {
		return fmt.Errorf("`twinbox seed` is still filling %s, or that can't be locked: stop it first (%w)", volumes.Data, err)
	}
	defer lock.Close()
	root := rootOf(volumes.Data)
	b, err := records(root)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // it has no mail yet either
	} else if err == nil {
		err = seat(ctx, volumes, b.Dir, log)
	}
	if err != nil && ctx.Err() != nil {
		return fmt.Errorf("stopped while seating the seed, which the next start does again: %w", ctx.Err())
	} else if err != nil {
		return fmt.Errorf("seating the seed in %s: %w; to do without it, delete that folder", root, err)
	}
	return nil
}

func seat(ctx context.Context, volumes *volume.Set, dir string, log *slog.Logger) error {
	began := time.Now()
	log.Info("indexing the seed's mail")
	records, err := store.OpenSoundBackup(vfs.Default, dir)
	if err != nil {
		return err
	}
	defer records.Close()
	files, err := openShelf(rootOf(volumes.Data), foldersOn(volumes))
	if err != nil {
		return err
	}
	used, err := body.Extents(records.BodyIndex())
	if err != nil {
		return err
	}
	maps.DeleteFunc(files.files, func(id segment.ID, _ *file) bool { return used[id] == 0 })
	name, err := os.ReadFile(filepath.Join(dir, nameFile))
	if err != nil {
		return err
	}
	ids := slices.Collect(maps.Keys(files.files))
	if err := files.checkRest(ctx, checkpoint{name: string(name), index: records.BodyIndex(), unsettled: ids}, ids); err != nil {
		return err
	}
	if err := link(volumes, files); err != nil {
		return err
	}
	if err := store.Seat(ctx, vfs.Default, volumes.Data, records, files.has, log); err != nil {
		return err
	}
	size, damaged := files.totals()
	log.Info("the seed is seated, and the peer will send the rest", "mail", amount.Size(size), "files_to_come", len(used)-len(ids), "damaged_bodies", damaged, "took", time.Since(began))
	return nil
}

// link gives each file its place on the volume that has it. The labels come first, as mail without one is refused.
func link(volumes *volume.Set, files *shelf) error {
	volumes.NeedAll()
	if err := volumes.Err(); err != nil {
		return err
	}
	defer volumes.Unlock()
	if err := volumes.Lock(); err != nil {
		return err
	}
	if err := volumes.Stamp(volumes.Pair); err != nil {
		return err
	}
	for i, folder := range foldersOn(volumes) {
		dir := volumes.All[i].Dir
		if err := disk.MakeDir(vfs.Default, dir); err != nil {
			return err
		}
		for id, f := range files.files {
			if filepath.Dir(f.path) != folder {
				continue
			}
			if err := os.Link(f.path, filepath.Join(dir, id.String())); err != nil && !errors.Is(err, fs.ErrExist) {
				return err
			}
		}
		if err := disk.SyncDir(vfs.Default, dir); err != nil {
			return err
		}
	}
	return nil
}
