package store_test

import (
	"errors"
	"log/slog"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/store"
)

func failingLateInOpen(fs vfs.FS) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".dbtmp") {
			return errorfs.ErrInjected
		}
		return nil
	}))
}

// A backup does that inside the running server.
func TestBugJ8ACheckpointThatCannotBeAmendedIsAPlainError(t *testing.T) {
	fs := vfs.NewMem()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	for i := range 20 {
		account := s.Account("u")
		account.Set([]byte("fact"), []byte{byte(i)})
		must.Get(account.Commit())(t)
		must.Succeed(t, s.DB().DeleteRange([]byte("\xff1"), []byte("\xff2"), pebble.Sync)) // Pebble collects statistics on a table with deletions
		if _, err := store.AmendCheckpoint(failingLateInOpen(fs), must.Get(s.Checkpoint())(t)); err == nil {
			t.Fatal("the checkpoint has opened")
		}
	}
	time.Sleep(200 * time.Millisecond) // for the panic
}

// The flush of the replayed log starts a compaction, which Pebble doesn't wait for if its Open then fails.
func TestBugJ8ASyncThatFailsAtAStartIsAPlainError(t *testing.T) {
	options := func(fs vfs.FS) store.Options {
		return store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}
	}
	for flushes := range 8 { // with one of these, the next flush is the one that is worth a compaction
		fs := vfs.NewCrashableMem()
		s := must.Get(store.Open(options(fs)))(t)
		for i := range flushes + 1 {
			must.Succeed(t, s.DB().Flush())
			account := s.Account("u")
			account.Set([]byte("fact"), []byte{byte(i)})
			must.Get(account.Commit())(t)
			must.Succeed(t, s.DB().LogData(nil, pebble.Sync))
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		must.Succeed(t, s.Close())
		_, err := store.Open(options(failingLateInOpen(crashed)))
		if err == nil {
			t.Fatal("the store has opened")
		}
		time.Sleep(200 * time.Millisecond) // for the panic
	}
}

// A start may open Pebble more than once. Even the flush of an empty log starts a compaction that is due.
func TestBugJ8ASyncThatFailsInTheLastOpeningIsAPlainError(t *testing.T) {
	options := func(fs vfs.FS) store.Options {
		return store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}
	}
	for flushes := range 8 {
		fs := vfs.NewCrashableMem()
		s := must.Get(store.Open(options(fs)))(t)
		for i := range flushes + 1 {
			must.Succeed(t, s.DB().Flush())
			account := s.Account("u")
			account.Set([]byte("fact"), []byte{byte(i)})
			must.Get(account.Commit())(t)
			must.Succeed(t, s.DB().LogData(nil, pebble.Sync))
		}
		crashed := fs.CrashClone(vfs.CrashCloneCfg{})
		must.Succeed(t, s.Close())
		start := func(failing int) (_ *store.Store, syncs int, err error) {
			s, err := store.Open(options(errorfs.Wrap(crashed.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
				if op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".dbtmp") {
					if syncs++; syncs == failing {
						return syscall.EIO
					}
				}
				return nil
			}))))
			return s, syncs, err
		}
		s, last, err := start(0)
		must.Succeed(t, err)
		must.Succeed(t, s.Close())
		if _, _, err = start(last); err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), syscall.EIO.Error()) {
			t.Fatalf("the start gave %v", err)
		}
		time.Sleep(200 * time.Millisecond) // for the panic
	}
}
