// Package disk has what all users of the disk share. It syncs folders, and works around
// Pebble: two faults of a disk that it does not survive by itself, and a slow lookup.
package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncDir makes the names in a folder durable.
func SyncDir(fs vfs.FS, path string) error {
	dir, err := fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// ForPebble returns the file system to give Pebble. When a write finds the disk full, which
// Pebble would take as fatal, it deletes the ballast file and tries again.
func ForPebble(fs vfs.FS, ballast string) vfs.FS {
	return ordered{vfs.OnDiskFull(fs, func() {
		_ = fs.Remove(ballast) // if it is gone already, the write fails again and says why
	})}
}

// ordered syncs a folder before a marker is created in it. Pebble creates a manifest and the
// marker that names it under one sync, and won't open again if a power loss keeps only the marker.
type ordered struct{ vfs.FS }

func (fs ordered) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
		if err := SyncDir(fs, fs.PathDir(name)); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs ordered) Unwrap() vfs.FS { return fs.FS }
