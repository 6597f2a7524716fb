//go:build !linux

package segment

import "github.com/cockroachdb/pebble/v2/vfs"

func extend(vfs.File, int64, int64) error { return nil }

func preferHugePages([]byte) {}
