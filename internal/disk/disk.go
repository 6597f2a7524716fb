// Package disk works around Pebble: two faults of a disk that it does not survive by itself, and a slow lookup.
package disk

import (
	"errors"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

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
		dir, err := fs.OpenDir(fs.PathDir(name))
		if err != nil {
			return nil, err
		}
		if err := errors.Join(dir.Sync(), dir.Close()); err != nil {
			return nil, err
		}
	}
	return fs.FS.Create(name, category)
}

func (fs ordered) Unwrap() vfs.FS { return fs.FS }
