package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCache has the next reads of a file go to the disk, so that a check sees what a reboot would. Pages that have yet to be written stay.
func DropCache(file vfs.File) {
	if fd := file.Fd(); fd != vfs.InvalidFd {
		_ = unix.Fadvise(int(fd), 0, 0, unix.FADV_DONTNEED) // it fails only for what has no cache
	}
}
