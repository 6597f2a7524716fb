package disk

import (
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileSystems returns how many file systems a folder, those above it and one other folder lie on. The numbers of devices change from
// boot to boot, but this count stays until something is not mounted. The other folder is for a container, in which each volume is a mount
// whatever the host has put there. It leaves out what it can't look at.
func FileSystems(fsys vfs.FS, dir, other string) int {
	devices := map[uint64]bool{}
	note := func(path string) (at [2]uint64) {
		if info, err := fsys.Stat(path); err == nil {
			if stat, known := info.Sys().(*syscall.Stat_t); known {
				at = [2]uint64{uint64(stat.Dev), stat.Ino}
				devices[at[0]] = true
			}
		}
		return at
	}
	note(other)
	for below, at := [2]uint64{}, note(dir); at != below; below, at = at, note(dir) {
		dir += "/.." // not cleaned, as it may lead through a symbolic link; the root is its own parent
	}
	return len(devices)
}
