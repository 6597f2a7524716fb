package store_test

import (
	"errors"
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/meta"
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

// Bug J8. A backup does that inside the running server.
func TestACheckpointThatCannotBeAmendedIsAPlainError(t *testing.T) {
	fs := vfs.NewMem()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	for i := range 20 {
		account := s.Account("u")
		account.Set([]byte("fact"), []byte{byte(i)})
		must.Get(account.Commit())(t)
		must.Succeed(t, errors.Join(s.DB().DeleteRange([]byte("\xff1"), []byte("\xff2")), s.DB().Sync())) // Pebble collects statistics on a table with deletions
		if _, err := store.AmendCheckpoint(failingLateInOpen(fs), must.Get(s.Checkpoint())(t)); err == nil {
			t.Fatal("the checkpoint has opened")
		}
	}
	time.Sleep(200 * time.Millisecond) // for the panic
}

// Bug J8. The flush of the replayed log starts a compaction, which Pebble doesn't wait for if its Open then fails.
func TestASyncThatFailsAtAStartIsAPlainError(t *testing.T) {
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
			must.Succeed(t, s.DB().Sync())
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

// Bug J8. A start may open Pebble more than once. Even the flush of an empty log starts a compaction that is due.
func TestASyncThatFailsInTheLastOpeningIsAPlainError(t *testing.T) {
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
			must.Succeed(t, s.DB().Sync())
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

// startFailing gives the outcome of a start in which some calls on a disk fail.
func startFailing(t *testing.T, fs vfs.FS, fails func(errorfs.Op) bool) error {
	t.Helper()
	outcome := make(chan error, 1)
	go func() {
		s, err := store.Open(store.Options{Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler),
			FS: errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
				if fails(op) {
					return syscall.EIO
				}
				return nil
			}))})
		if err == nil {
			_ = s.Close()
		}
		outcome <- err
	}()
	must.Await(t, "the start to end", func() bool { return len(outcome) > 0 })
	return <-outcome
}

func wantPlainError(t *testing.T, err error) {
	t.Helper()
	if err == nil || errors.Is(err, store.ErrDamaged) || !strings.Contains(err.Error(), syscall.EIO.Error()) {
		t.Errorf("the start gave %v", err)
	}
}

// crashedAfter returns the disk of a store that has made some tables. Its log has a change, or else nothing.
func crashedAfter(t *testing.T, flushes int, emptyLog bool) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	for i := range flushes + 1 {
		must.Succeed(t, s.DB().Flush())
		account := s.Account("u")
		account.Set([]byte("~"), []byte{byte(i)})
		must.Get(account.Commit())(t)
	}
	must.Succeed(t, s.Close())
	if emptyLog { // as after a start that has failed
		db := must.Get(meta.Open(meta.Options{FS: fs, Dir: "/data/meta"}, meta.AmendCopy))(t)
		must.Succeed(t, db.Close())
	}
	return fs
}

// Bug J8. Pebble reports a flush that had nothing to write as one that has failed.
func TestASyncThatFailsAfterAnEmptyFlushIsAPlainError(t *testing.T) {
	for flushes := range 8 {
		wantPlainError(t, startFailing(t, crashedAfter(t, flushes, true), func(op errorfs.Op) bool {
			return op.Kind == errorfs.OpFileSync && strings.HasSuffix(op.Path, ".dbtmp")
		}))
	}
	time.Sleep(200 * time.Millisecond) // for the panic
}

// Bug J8. Pebble would try for ever.
func TestAStartThatCannotFlushEnds(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileSyncData} {
		wantPlainError(t, startFailing(t, crashedAfter(t, 0, false), func(op errorfs.Op) bool {
			return op.Kind == kind && strings.HasSuffix(op.Path, ".sst")
		}))
	}
}

// Bug J8.
func TestARecoveryThatCannotWriteItsDraftEnds(t *testing.T) {
	for kind, ending := range map[errorfs.OpKind]string{errorfs.OpFileWrite: ".sst", errorfs.OpFileSync: "meta-draft"} {
		fs := crashedAfter(t, 0, false)
		must.Succeed(t, must.Get(fs.Create("/data/damage-found", vfs.WriteCategoryUnspecified))(t).Close())
		wantPlainError(t, startFailing(t, fs, func(op errorfs.Op) bool { return op.Kind == kind && strings.HasSuffix(op.Path, ending) }))
	}
}

// Bug J8. Pebble panics at those that follow a marker.
func TestAFailedSyncOfTheFolderIsAPlainError(t *testing.T) {
	for _, newDisk := range []bool{true, false} {
		for failing := int64(1); ; failing++ {
			fs := vfs.NewCrashableMem()
			if !newDisk {
				fs = crashedAfter(t, 0, false)
			}
			var syncs atomic.Int64
			err := startFailing(t, fs, func(op errorfs.Op) bool {
				return op.Kind == errorfs.OpFileSync && op.Path == "/data/meta" && syncs.Add(1) == failing
			})
			if syncs.Load() < failing {
				break
			} else if err != nil {
				wantPlainError(t, err)
			}
			must.Succeed(t, startFailing(t, fs.CrashClone(vfs.CrashCloneCfg{}), func(errorfs.Op) bool { return false }))
		}
	}
}
