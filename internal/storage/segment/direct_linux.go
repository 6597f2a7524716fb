package segment

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// extend lengthens a real file, which vfs's Preallocate does not. A file system that can't do that is no error: writes will.
func extend(file vfs.File, offset, length int64) error {
	if file.Fd() == vfs.InvalidFd {
		return file.Preallocate(offset, length)
	}
	for {
		switch err := unix.Fallocate(int(file.Fd()), 0, offset, length); err {
		case unix.EINTR:
		case unix.EOPNOTSUPP, unix.ENOSYS:
			return nil
		default:
			return err
		}
	}
}

func preferHugePages(memory []byte) { _ = unix.Madvise(memory, unix.MADV_HUGEPAGE) }
