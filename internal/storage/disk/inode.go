package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// An Inode tells a file from a copy of it. Born is in nanoseconds, and is zero where the file system doesn't keep it.
type Inode struct{ Number, Born uint64 }

// InodeOf returns the zero value for a disk in memory.
func InodeOf(f vfs.File) (Inode, error) {
	if f.Fd() == vfs.InvalidFd {
		return Inode{}, nil
	}
	var s unix.Statx_t
	err := unix.Statx(int(f.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &s)
	return Inode{s.Ino, uint64(s.Btime.Sec)*1e9 + uint64(s.Btime.Nsec)}, err
}
