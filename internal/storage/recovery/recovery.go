// Package recovery turns a data folder with damaged metadata into an old disk, which the peer then rebuilds:
//
//  1. The damaged store is renamed, and never written to again. One that was set aside earlier is kept inside it.
//  2. A draft is made from what can be read of it, from the outbox, and from the segments. That is store/draft.go's task.
//  3. The mark is removed, which says that the draft is complete.
//  4. The draft takes the store's name.
//  5. It is adopted, before it serves. Until then it has nothing of its own, and if it is damaged it is simply made again.
//
// After a crash, the mark and the folders that are there say where to go on.
package recovery

import (
	"errors"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// In a data folder.
const (
	MetaDir    = "meta"
	DamagedDir = "meta-damaged" // the store that was last set aside
	DraftDir   = "meta-draft"
	MergedDir  = "meta-merged"  // the damaged store's tables, while a draft is made without their manifest
	damageFile = "damage-found" // the mark: the metadata has to be set aside
	earlierDir = "earlier"      // in DamagedDir
	draftFile  = "draft"        // in a draft, until it is adopted
)

// Folder is a data folder.
type Folder struct {
	FS  vfs.FS
	Dir string
	Log *slog.Logger
}

func (f Folder) path(name string) string { return f.FS.PathJoin(f.Dir, name) }

func (f Folder) exists(name string) (bool, error) { return disk.Exists(f.FS, f.path(name)) }

// MarkDamaged leaves word for the next start.
func (f Folder) MarkDamaged() error { return disk.Mark(f.FS, f.path(damageFile)) }

// MarkDraft says that the database in DraftDir is one.
func (f Folder) MarkDraft() error { return disk.Mark(f.FS, f.path(f.FS.PathJoin(DraftDir, draftFile))) }

// IsDraft reports whether the metadata is a draft that has yet to be adopted.
func (f Folder) IsDraft() (bool, error) { return f.exists(f.FS.PathJoin(MetaDir, draftFile)) }

// HasSetAside reports whether damaged metadata lies in the folder.
func (f Folder) HasSetAside() (bool, error) { return f.exists(DamagedDir) }

// renameIfThere replaces whatever has the new name.
func (f Folder) renameIfThere(from, to string) error {
	if there, err := f.exists(from); err != nil || !there {
		return err
	}
	if err := f.FS.RemoveAll(f.path(to)); err != nil {
		return err
	}
	if err := f.FS.Rename(f.path(from), f.path(to)); err != nil {
		return err
	}
	if folder := f.FS.PathDir(to); folder != "." {
		if err := disk.SyncDir(f.FS, f.path(folder)); err != nil {
			return err
		}
	}
	return disk.SyncDir(f.FS, f.Dir)
}

// Recover comes before the metadata is opened, and does nothing unless that has been found damaged.
// It then calls draft, which makes a database in DraftDir, and ends with MarkDraft.
func (f Folder) Recover(draft func() error) (marked bool, err error) {
	if marked, err = f.exists(damageFile); err != nil {
		return false, err
	}
	if marked {
		f.Log.Warn("setting the damaged metadata aside, and saving what can be saved: this reads every stored message once", "to", f.path(DamagedDir))
		if err := f.putAside(); err != nil {
			return false, err
		}
		disk.DropReserves(f.FS, f.path(DamagedDir))
		if err := f.makeDraft(draft); err != nil {
			return false, err
		}
		if err := disk.Unmark(f.FS, f.path(damageFile)); err != nil {
			return false, err
		}
	}
	return marked, f.renameIfThere(DraftDir, MetaDir)
}

// putAside destroys nothing that has served: what an earlier recovery left out may be nowhere else.
func (f Folder) putAside() error {
	fsys := f.FS
	if there, err := f.exists(MetaDir); err != nil || !there {
		return err
	}
	isDraft, err := f.exists(fsys.PathJoin(MetaDir, draftFile))
	hasEarlier, earlierErr := f.exists(DamagedDir)
	switch {
	case err != nil || earlierErr != nil:
		return errors.Join(err, earlierErr)
	case isDraft && hasEarlier:
		return f.renameIfThere(MetaDir, DraftDir)
	case hasEarlier:
		if err := f.renameIfThere(DamagedDir, fsys.PathJoin(MetaDir, earlierDir)); err != nil {
			return err
		}
	}
	return f.renameIfThere(MetaDir, DamagedDir)
}

// AdoptDraft comes once the store has started, and does nothing unless that is a draft.
func (f Folder) AdoptDraft() error {
	name := f.FS.PathJoin(MetaDir, draftFile)
	if isDraft, err := f.exists(name); err != nil || !isDraft {
		return err
	}
	return disk.Unmark(f.FS, f.path(name))
}

// makeDraft begins afresh, whatever a crash has left.
func (f Folder) makeDraft(draft func() error) error {
	if err := errors.Join(f.FS.RemoveAll(f.path(DraftDir)), f.FS.RemoveAll(f.path(MergedDir))); err != nil {
		return err
	}
	return draft()
}
