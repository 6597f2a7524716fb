package disk

import (
	"errors"
	"io/fs"
	"slices"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// SyncChanged makes durable every file and folder at or below path that has changed since a time, but for those below the exceptions.
//
// It goes by the inode's time of change, which a program that copies files can't set back. To sync all files
// would cost an old store thousands of flushes, and to sync the file system would wait for other programs' writes.
func SyncChanged(fsys vfs.FS, path string, since time.Time, except ...string) error {
	if slices.Contains(except, path) {
		return nil
	}
	err := syncChanged(fsys, path, since, except...)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // Pebble has just deleted it, or it is lost+found
		return nil
	}
	return err
}

func syncChanged(fsys vfs.FS, path string, since time.Time, except ...string) error {
	info, err := fsys.Stat(path)
	if err != nil {
		return err
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	changed := !known || !time.Unix(stat.Ctim.Unix()).Before(since)
	if !info.IsDir() {
		if !changed || !info.Mode().IsRegular() || info.Size() == 0 { // one such is the lock, which closing it would release
			return nil
		}
		file, err := fsys.Open(path)
		if err != nil {
			return err
		}
		return errors.Join(file.Sync(), file.Close())
	}
	names, err := fsys.List(path)
	for i := 0; err == nil && i < len(names); i++ {
		err = SyncChanged(fsys, fsys.PathJoin(path, names[i]), since, except...)
	}
	if err != nil || !changed {
		return err
	}
	return SyncDir(fsys, path)
}
