package body_test

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

// Bug KN13.
func TestAFileThatWasAwayCountsAgainWhenItIsBack(t *testing.T) {
	for _, noticedBy := range []string{"a listing", "a read"} {
		fakeclock.Test(t, func(t *testing.T) {
			fs := vfs.NewMem()
			s := onVolumes(t, fs, fs, "/one")
			id := s.Deliver(bodytest.Noise(1000))
			stored := s.Stats().Bytes
			must.Succeed(t, fs.Rename("/one", "/away"))
			if noticedBy == "a listing" {
				must.Succeed(t, s.CheckFiles(t.Context()))
			} else if s.Get(id) == nil {
				t.Fatal("it was not away")
			}
			must.Succeed(t, s.Collect(t.Context()))
			must.Succeed(t, fs.Rename("/away", "/one"))
			must.Succeed(t, s.CheckFiles(t.Context()))
			must.Succeed(t, s.Collect(t.Context()))
			if unfilled := must.Get(s.Unfilled(t.Context(), s.Options.Index))(t); len(unfilled) > 0 || s.Stats().Bytes != stored {
				t.Errorf("after %s missed it, a backup would lack %d, and %d of %d bytes count", noticedBy, len(unfilled), s.Stats().Bytes, stored)
			}
			must.Succeed(t, s.Get(id))
		})
	}
}

// Bug KN13.
func TestCollectionRemovesNoFileThatWasAwayAsItLooked(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var away atomic.Bool
		fs := vfs.NewMem()
		s := onVolumes(t, fs, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpOpen && strings.HasSuffix(op.Path, ".seg") && away.Swap(false) {
				return syscall.ENOENT
			}
			return nil
		})))
		kept := s.Deliver(bodytest.Noise(1000))
		s.Delete(bodytest.Sync, s.Deliver(bodytest.Noise(100_000)))
		away.Store(true)
		must.Succeed(t, s.Collect(t.Context()))
		must.Succeed(t, s.Get(kept))
	})
}

// Bug ST5.
func TestAFileThatCantBeRemovedHoldsUpNoOther(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var stuck atomic.Value
		fs := vfs.NewMem()
		s := onVolumes(t, fs, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpRemoveAll && (stuck.CompareAndSwap(nil, op.Path) || stuck.Load() == op.Path) {
				return syscall.EROFS
			}
			return nil
		})))
		var ids []mailbox.ContentID
		for range 3 {
			ids = append(ids, s.Deliver(bodytest.Noise(3<<20)))
		}
		s.Delete(bodytest.Sync, ids...)
		if err := s.Collect(t.Context()); err == nil || s.Stats().Bytes > 4<<20 {
			t.Errorf("a pass left %d bytes, and said: %v", s.Stats().Bytes, err)
		}
	})
}
