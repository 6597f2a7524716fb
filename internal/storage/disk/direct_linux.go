package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// BypassCache reports whether it could.
func BypassCache(file vfs.File) bool {
	if file.Fd() == vfs.InvalidFd || !pagesWillDo(file) {
		return false
	}
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETFL, unix.O_DIRECT)
	return err == nil
}

// pagesWillDo reports whether our pages are aligned well enough for a file. A disk with larger sectors takes O_DIRECT, and then
// refuses each write. A kernel that is too old to tell has no sectors larger than its own pages.
func pagesWillDo(file vfs.File) bool {
	var stat unix.Statx_t
	err := unix.Statx(int(file.Fd()), "", unix.AT_EMPTY_PATH, unix.STATX_DIOALIGN, &stat)
	if err != nil || stat.Mask&unix.STATX_DIOALIGN == 0 {
		return unix.Getpagesize() <= PageSize
	}
	return max(stat.Dio_offset_align, stat.Dio_mem_align) <= PageSize
}
