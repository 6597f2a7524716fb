package segment

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// bypassCache reports whether it could.
func bypassCache(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// extend lengthens a real file, which vfs's Preallocate does not. If it can't, writes will.
func extend(file vfs.File, offset, length int64) {
	_ = unix.Fallocate(int(file.Fd()), 0, offset, length)
}
