package store_test

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
	"twinbox.dev/twinbox/internal/storage/store"
)

func TestACheckFindsRotUnderATableThatIsCached(t *testing.T) {
	dir, value := disktest.Mount(t, "ext4", 512), bodytest.Noise(1000)
	s := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: dir + "/data", Witness: t.TempDir() + "/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	account := s.Account("u")
	account.Set([]byte("fact"), value)
	must.Get(account.Commit())(t)
	must.Succeed(t, s.DB().Flush())
	must.Succeed(t, s.Check(t.Context()))
	disktest.Rot(t, dir, value[500:532])
	if err := s.Check(t.Context()); err == nil || !strings.Contains(err.Error(), ".sst") {
		t.Errorf("the check gave %v", err)
	}
}

func TestALogThatCannotBeStartedStopsTheStoreWithItsError(t *testing.T) {
	failToStartALog(t, func(op errorfs.Op) bool {
		makes := op.Kind == errorfs.OpCreate || op.Kind == errorfs.OpReuseForWrite || op.Kind == errorfs.OpRename
		return makes && strings.HasPrefix(op.Path, "/data/meta/")
	})
	for _, synced := range []string{"/data/meta", ".log"} {
		failToStartALog(t, func(op errorfs.Op) bool { return syncsFile(op, synced) })
	}
	failToStartALog(t, func(op errorfs.Op) bool { return op.Kind == errorfs.OpFileWrite && strings.HasSuffix(op.Path, ".log") })
}

func failToStartALog(t *testing.T, fails func(errorfs.Op) bool) {
	var failing atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if failing.Load() && fails(op) {
			return syscall.EPERM
		}
		return nil
	}))
	s := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	failing.Store(true)
	go func() { _ = s.DB().Flush() }() // it starts a log, and never returns
	must.Await(t, "the store to stop", func() bool { return s.Err() != nil })
	if !strings.Contains(s.Err().Error(), syscall.EPERM.Error()) {
		t.Errorf("the store stopped with %v", s.Err())
	}
}
