// Package seed copies a running side to a new machine, which is no member of the pair until its server first starts.
//
// A seed is a backup whose files of mail already lie on the right volumes:
//
//	DATA/seed/state.json  whose it is, and where its volumes are
//	DATA/seed/records/    the survivor's metadata, as package backup keeps it
//	DATA/seed/checked     a line for each file of mail whose messages have been checked
//	VOLUME/seed/          those files
//
// Take fills it, in passes. Seat makes an unused data folder of it, and Restore a copy of the survivor's. See journal/seeds.md.
package seed

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/ops/backup"
	"twinbox.dev/twinbox/internal/replication/seeding"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/store"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const (
	stateFile   = "state.json"
	recordsDir  = "records"
	checkedFile = "checked"
)

// state changes only between passes.
type state struct {
	Source  seeding.Source  `json:"source"`
	Reached ledger.Position `json:"reached"`        // how far that had got at the last pass
	Folders []string        `json:"folders"`        // that have its files of mail
	Whole   time.Time       `json:"whole,omitzero"` // when the last pass began that got to its end
}

// isWithin reports whether a data folder of the seed's Source has all that the seed has, by how far its runs have got.
func (s state) isWithin(runs protocol.History) bool {
	return runs.Reached(s.Reached.Epoch) >= s.Reached.Seq
}

func rootOf(path string) string { return filepath.Join(path, store.SeedDir) }

// Holds reports whether a folder is a seed: the one of that name in a data folder.
func Holds(root string) bool {
	_, err := os.Stat(filepath.Join(root, stateFile))
	return err == nil
}

// StatePath returns the file that describes a data folder's seed.
func StatePath(data string) string { return filepath.Join(rootOf(data), stateFile) }

// Born takes that file's text. It returns one more than the birth of the disk that the seed is of, or 0 unless the seed is whole.
func Born(text []byte) uint32 {
	var s state
	if json.Unmarshal(text, &s) != nil || s.Whole.IsZero() {
		return 0
	}
	return s.Source.Birth + 1
}

func readState(root string) (s state, _ error) {
	text, err := disk.ReadFile(vfs.Default, filepath.Join(root, stateFile))
	if err == nil && text != nil {
		err = json.Unmarshal(text, &s)
	}
	if err != nil {
		return s, fmt.Errorf("reading the seed in %s: %w; if the other side is sound, delete that folder", root, err)
	}
	return s, nil
}

func (s state) write(root string) error {
	text, _ := json.Marshal(s) // it holds nothing that JSON could refuse
	if err := disk.ReplaceFile(vfs.Default, filepath.Join(root, stateFile), string(text)+"\n"); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, root)
}

// foldersOn returns where a seed has its files of mail.
func foldersOn(volumes *volume.Set) (folders []string) {
	for _, v := range volumes.All {
		path, _ := filepath.Abs(v.Path) // only a working folder that is gone has none
		folders = append(folders, rootOf(path))
	}
	return folders
}

// records returns those that a seed can be used with.
func records(root string) (*backup.Backup, error) {
	return backup.Find(filepath.Join(root, recordsDir))
}

// remove takes the state last, so that a crash leaves something to go on from.
func remove(volumes *volume.Set) (err error) {
	folders := foldersOn(volumes)
	for _, folder := range folders[1:] {
		err = errors.Join(err, os.RemoveAll(folder))
	}
	entries, _ := os.ReadDir(folders[0])
	for _, e := range entries {
		if e.Name() != stateFile {
			err = errors.Join(err, os.RemoveAll(filepath.Join(folders[0], e.Name())))
		}
	}
	if err != nil {
		return err
	}
	return os.RemoveAll(folders[0])
}

// Restored is what Restore has found.
type Restored struct {
	AsOf    time.Time // zero unless a pass had got to its end
	Lacking int64     // messages' bodies
	Unfound []string  // the folders that had a share of the seed, and aren't there; only if it lacks any
}

// Restore fills the empty data folder of the side that a seed is of, if that is lost too. It may be the folder that has the seed,
// which is then used up, unless it lacks mail: a volume with the rest may yet be mounted. The server finds out which mail that is.
func Restore(ctx context.Context, root string, to backup.Destination) (r Restored, _ error) {
	s, err := readState(root)
	if err != nil {
		return r, err
	}
	b, err := records(root)
	if err != nil {
		return r, fmt.Errorf("the seed had yet to copy the records: %w", err)
	}
	files, err := openShelf(root, slices.Concat(foldersOn(to.Volumes), s.Folders, []string{root})) // its disks may be mounted elsewhere by now
	if err != nil {
		return r, err
	}
	if err := withIndex(b.Dir, func(index body.Index) error {
		l, err := files.lackOf(ctx, index, nil)
		r = Restored{AsOf: s.Whole, Lacking: l.count}
		return err
	}); err != nil {
		return r, err
	}
	for i, folder := range s.Folders {
		if _, err := os.Stat(folder); err != nil && i > 0 && r.Lacking > 0 {
			r.Unfound = append(r.Unfound, folder)
		}
	}
	if err := b.Restore(to, files.paths()...); err != nil || r.Lacking > 0 || !disk.Same(vfs.Default, root, rootOf(to.Volumes.Data)) {
		return r, err
	}
	return r, remove(to.Volumes)
}
