package target

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	lockFile    = "lock"
	incomingDir = "incoming"
)

type folder string

func (f folder) String() string { return string(f) }

func (f folder) path(name string) string { return filepath.Join(string(f), name) }

func (f folder) Claim(context.Context, time.Duration) (io.Closer, error) {
	if err := disk.MakeDir(vfs.Default, string(f)); err != nil {
		return nil, err
	}
	lock, err := LockFolder(string(f))
	if err != nil {
		return nil, err
	}
	if err := errors.Join(os.RemoveAll(f.path(incomingDir)), os.Mkdir(f.path(incomingDir), 0o700)); err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return lock, nil
}

// LockFolder keeps other backups, of either kind, from writing to one.
func LockFolder(dir string) (io.Closer, error) {
	lock, err := vfs.Default.Lock(filepath.Join(dir, lockFile))
	switch err {
	case nil:
		return lock, nil
	case syscall.EAGAIN, syscall.EACCES: // of fcntl; an error in opening the file is wrapped
		return nil, fmt.Errorf("another backup to %s is running", dir)
	}
	return nil, fmt.Errorf("%s can't be written, or locked: %w", dir, err)
}

func (f folder) List(_ context.Context, within string) (objects []Object, _ error) {
	if _, err := os.Stat(string(f)); err != nil {
		return nil, err
	}
	err := fs.WalkDir(os.DirFS(string(f)), path.Clean(within), func(name string, e fs.DirEntry, err error) error {
		var info fs.FileInfo
		if err == nil {
			info, err = e.Info()
		}
		switch {
		case errors.Is(err, fs.ErrNotExist):
		case err != nil:
			return err
		case name == incomingDir || name == "lost+found":
			return fs.SkipDir
		case !e.IsDir() && name != lockFile:
			objects = append(objects, Object{name, info.Size(), info.ModTime()})
		}
		return nil
	})
	return objects, err
}

func (f folder) ReadAt(_ context.Context, name string, p []byte, offset int64) error {
	file, err := os.Open(f.path(name))
	if err != nil {
		return err
	}
	defer file.Close()
	return readPastBadSectors(file, p, offset)
}

// readPastBadSectors gives zeros for those. The object then counts as damaged, and its sound records are still read.
func readPastBadSectors(file io.ReaderAt, p []byte, offset int64) error {
	_, err := disk.Glean(file).ReadAt(p, offset)
	return err
}

// Put needs the folder that Claim has made, so it writes nothing on a mount point whose disk has gone.
func (f folder) Put(_ context.Context, name string, data []byte) error {
	file, err := os.CreateTemp(f.path(incomingDir), "")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	dir := f.path(path.Dir(name))
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close(), disk.MakeDir(vfs.Default, dir)); err != nil {
		return err
	}
	if err := os.Rename(file.Name(), f.path(name)); err != nil {
		return err
	}
	return disk.SyncDir(vfs.Default, dir)
}

func (folder) Renew(context.Context, string) error { return nil }

func (f folder) Remove(_ context.Context, name string) error { return os.RemoveAll(f.path(name)) }
