package disk

import (
	"os"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FileSystems returns how many file systems a folder, those above it and one other folder lie on. The numbers of devices change from
// boot to boot, but this count stays until something is not mounted. The other folder is for a container, in which each volume is a mount
// whatever the host has put there. It leaves out what it can't look at.
func FileSystems(fsys vfs.FS, dir, other string) int {
	devices := map[uint64]bool{}
	note := func(path string) [2]uint64 {
		at, known := identify(fsys, path)
		if known {
			devices[at[0]] = true
		}
		return at
	}
	note(other)
	for below, at := [2]uint64{}, note(dir); at != below; below, at = at, note(dir) {
		dir += "/.." // not cleaned, as it may lead through a symbolic link; the root is its own parent
	}
	return len(devices)
}

// identify returns a file's device and inode.
func identify(fsys vfs.FS, path string) (at [2]uint64, known bool) {
	info, err := fsys.Stat(path)
	if err != nil {
		return at, false
	}
	stat, known := info.Sys().(*syscall.Stat_t)
	if !known {
		return at, false
	}
	return [2]uint64{uint64(stat.Dev), stat.Ino}, true
}

// Device returns the number of a path's file system, or 0 if there is no telling.
func Device(fsys vfs.FS, path string) uint64 {
	at, _ := identify(fsys, path)
	return at[0]
}

// Owner returns the number of the user whose a file is, or -1.
func Owner(path string) int {
	info, err := os.Stat(path)
	if err != nil {
		return -1
	}
	return int(info.Sys().(*syscall.Stat_t).Uid)
}

// Same reports whether two paths are known to lead to one file or folder.
func Same(fsys vfs.FS, a, b string) bool {
	first, known := identify(fsys, a)
	second, _ := identify(fsys, b)
	return known && first == second
}

// Elsewhere reports whether a folder is known to be a mount point, or a symbolic link that leads out of its parent.
func Elsewhere(fsys vfs.FS, dir string) bool {
	parent, device := fsys.PathDir(dir), Device(fsys, dir)
	return device != 0 && (device != Device(fsys, parent) || !Same(fsys, dir+"/..", parent))
}
