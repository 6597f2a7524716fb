//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCache works only on Linux.
func DropCache(vfs.File) {}
