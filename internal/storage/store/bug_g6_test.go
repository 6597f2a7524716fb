package store_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

// If no sync is waiting, Pebble reports a failed write by a panic in a later commit, and keeps the lock that all commits need.
func TestBugG6AFailedWriteOfTheLogStopsTheStore(t *testing.T) {
	var failing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") {
			return syscall.EIO
		}
		return nil
	}))
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	must.Await(t, "the outbox's renewal", func() bool {
		names, _ := fs.List("/data/outbox")
		return strings.Contains(strings.Join(names, " "), "base-")
	})
	failing.Store(true)
	go func() {
		defer func() { _ = recover() }() // as a step and a client's session do
		for range 3 {                    // more would start another log, and a failure there ends the process
			account := s.Account("u")
			account.Set([]byte("fact"), make([]byte, 40<<10))
			if _, err := account.Commit(); err != nil {
				return
			}
			time.Sleep(20 * time.Millisecond) // for the write to fail; a sync would come only after a second
		}
	}()
	must.Await(t, "the store to stop", func() bool { return s.Err() != nil })
}
