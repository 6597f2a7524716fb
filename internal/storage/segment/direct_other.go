//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func bypassCache(vfs.File) bool { return false }

func extend(vfs.File, int64, int64) {}

func preferHugePages([]byte) {}
