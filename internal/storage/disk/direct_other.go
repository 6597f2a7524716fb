//go:build !linux

package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// BypassCache reports that it could not.
func BypassCache(vfs.File) bool { return false }
