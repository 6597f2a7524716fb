//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Reserve gives an empty file blocks.
func Reserve(f vfs.File, size int64) error { return f.Preallocate(0, size) }

// CopiesOnWrite reports whether rewriting a file is known to take room.
func CopiesOnWrite(vfs.File) bool { return false }
