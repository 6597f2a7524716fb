package store_test

import (
	"errors"
	"io/fs"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug G6. If no sync is waiting, Pebble reports a failed write by a panic in a later commit, and keeps the lock that all commits need.
func TestAFailedWriteOfTheLogStopsTheStore(t *testing.T) {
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

// Bug N8. Pebble panics if it can't start a log, as when the process has run out of descriptors for a moment.
func TestALogWaitsForADescriptor(t *testing.T) {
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

// Bug N8. This runs on the real clock, and leaves Pebble stuck, for the process's exit to end.
func TestAStoreThatGetsNoDescriptorStopsWithAnError(t *testing.T) {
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

// Bug S1. Only the witness says that an empty data folder is one whose disk has not been mounted.
func TestOneFailedReadDoesNotDestroyTheWitness(t *testing.T) {
	o := store.Options{FS: vfs.NewMem(), Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}
	s := must.Get(store.Open(o))(t)
	before := must.Get(s.Update(func(d *protocol.Disk) error {
		d.Pair = 7
		return nil
	}))(t)
	must.Succeed(t, s.Close())

	var failed atomic.Bool
	o.Dir, o.FS = "/empty", errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileRead && op.Path == "/state/witness" && !failed.Swap(true) {
			return &fs.PathError{Op: "read", Path: op.Path, Err: syscall.EIO}
		}
		return nil
	}))
	s = must.Get(store.Open(o))(t)
	defer s.Close()
	if d := s.Disk(); d.Awaits != before.Pair || d.Machine != before.Machine {
		t.Errorf("it takes itself for a new machine: %+v", d)
	}
}
