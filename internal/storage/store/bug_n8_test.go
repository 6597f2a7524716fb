package store_test

// Pebble panics if it can't start a log, as when the process has run out of descriptors for a moment.

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

func TestBugN8ALogWaitsForADescriptor(t *testing.T) {
	var refusals atomic.Int64
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		opens := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpReuseForWrite
		if opens && strings.HasSuffix(op.Path, ".log") && refusals.Add(-1) >= 0 {
			return &fs.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
		}
		return nil
	}))
	s := must.Get(store.Open(store.Options{FS: disk, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	for range 3 { // a new log, and then ones that are reused
		refusals.Store(2)
		must.Succeed(t, s.DB().Flush())
		if refusals.Load() >= 0 {
			t.Fatal("no descriptor was refused")
		}
	}
	must.Succeed(t, s.Close())
}

// This runs on the real clock, and leaves Pebble stuck, for the process's exit to end.
func TestBugN8AStoreThatGetsNoDescriptorStopsWithAnError(t *testing.T) {
	t.Parallel()
	var out atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if out.Load() && (op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpReuseForWrite) && strings.HasSuffix(op.Path, ".log") {
			return &fs.PathError{Op: "open", Path: op.Path, Err: syscall.EMFILE}
		}
		return nil
	}))
	s := must.Get(store.Open(store.Options{FS: disk, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	out.Store(true)
	go func() { _ = s.DB().Flush() }()
	<-s.Stopped()
	if err := s.Close(); err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), syscall.EMFILE.Error()) {
		t.Errorf("it has stopped with %v", err)
	}
}
