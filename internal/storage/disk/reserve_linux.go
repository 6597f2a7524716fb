package disk

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

const noCopyOnWrite = 0x00800000 // FS_NOCOW_FL, which chattr +C sets

// Reserve gives a file blocks, so that writing and rewriting them takes no more room.
//
// Btrfs would copy a block each time. It can be told not to while the file is empty, and then keeps no checksums of it.
// A write at the file's end would still take room, so there the file gets its whole length too, in zeros.
func Reserve(f vfs.File, size int64) error {
	flags, onBtrfs := btrfsFlags(f)
	if !onBtrfs {
		return f.Preallocate(0, size)
	}
	err := unix.IoctlSetPointerInt(int(f.Fd()), unix.FS_IOC_SETFLAGS, int(flags|noCopyOnWrite))
	if err != nil {
		return err
	}
	return unix.Fallocate(int(f.Fd()), 0, 0, size)
}

// CopiesOnWrite reports whether rewriting a file takes room. Only an empty file can be cured of that.
func CopiesOnWrite(f vfs.File) bool {
	flags, onBtrfs := btrfsFlags(f)
	return onBtrfs && flags&noCopyOnWrite == 0
}

func btrfsFlags(f vfs.File) (flags uint32, onBtrfs bool) {
	var system unix.Statfs_t
	err := unix.Fstatfs(int(f.Fd()), &system)
	if err != nil || uint32(system.Type) != unix.BTRFS_SUPER_MAGIC {
		return 0, false
	}
	flags, err = unix.IoctlGetUint32(int(f.Fd()), unix.FS_IOC_GETFLAGS)
	return flags, err == nil
}
