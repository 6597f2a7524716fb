package store_test

import (
	"io/fs"
	"log/slog"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Only the witness says that an empty data folder is one whose disk has not been mounted.
func TestBugS1OneFailedReadDoesNotDestroyTheWitness(t *testing.T) {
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
