package disk

import (
	"errors"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// Lock is vfs.FS.Lock for a disk that may hang or be read-only. Pebble's opens the file under a mutex of the whole process,
// so one such disk would stop every other lock. On a read-only disk this one keeps out only those who could write.
func Lock(fsys vfs.FS, name string) (io.Closer, error) {
	lock, err := lockToWrite(fsys, name)
	if !errors.Is(err, syscall.EROFS) {
		return lock, err
	}
	file, openErr := fsys.Open(name)
	if openErr != nil {
		return nil, err
	} else if file.Fd() == vfs.InvalidFd {
		return file, nil
	}
	return lockOpen(file, unix.F_RDLCK)
}

func lockToWrite(fsys vfs.FS, name string) (io.Closer, error) {
	file, err := fsys.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	} else if file.Fd() != vfs.InvalidFd {
		return lockOpen(file, unix.F_WRLCK)
	}
	if err := file.Close(); err != nil {
		return nil, err
	}
	return fsys.Lock(name) // a file system in memory has locks of its own
}

func lockOpen(file vfs.File, kind int16) (io.Closer, error) {
	if err := unix.FcntlFlock(file.Fd(), setLock, &unix.Flock_t{Type: kind}); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
