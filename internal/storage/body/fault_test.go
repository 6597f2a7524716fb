package body_test

import (
	"bytes"
	"errors"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
)

func TestPowerLossAtEverySync(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		type crash struct {
			disk  *vfs.MemFS
			acked map[mailbox.ContentID]bool
		}
		var mu sync.Mutex
		var crashes []crash
		acked, disk := map[mailbox.ContentID]bool{}, vfs.NewCrashableMem()
		s := bodytest.Open(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
				mu.Lock()
				defer mu.Unlock()
				for _, kept := range []int{0, 50} { // per cent of what was not synced
					config := vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))}
					crashes = append(crashes, crash{disk.CrashClone(config), maps.Clone(acked)})
				}
			}
			return nil
		})), "", func(o *body.Options) { o.FS = hastyRemover{o.FS} })
		note := func(id mailbox.ContentID, saved bool) {
			mu.Lock()
			defer mu.Unlock()
			acked[id] = saved
		}
		// This one has a segment of its own, and is deleted first to keep the copies of the disk small.
		doomed := []mailbox.ContentID{s.Deliver(bodytest.Noise(body.Small + 1))}
		note(doomed[0], true)
		for range 3 {
			for i := range 4 {
				id := s.Deliver(bodytest.Noise(9000))
				if note(id, true); i%2 == 0 {
					doomed = append(doomed, id)
				}
			}
			for _, id := range doomed {
				note(id, false)
			}
			s.Delete(bodytest.NoSync, doomed...)
			time.Sleep(10 * time.Second)
		}
		if s.Stats().Rewritten == 0 {
			t.Error("collection never ran")
		}
		s.Stop()

		for _, c := range crashes {
			s := bodytest.Open(t, c.disk, "")
			s.Deliver(bodytest.Noise(100)) // beside any torn tail
			time.Sleep(time.Minute)
			for id, saved := range c.acked {
				if saved {
					must.Succeed(t, s.Get(id))
				}
			}
			// A deletion that the crash undid must find its body again.
			if bad := scrub(t, s); bad != nil {
				t.Fatalf("referenced, but lost: %v", bad)
			}
			s.Stop()
		}
	})
}

// hastyRemover makes a removal durable at once, as a real disk may.
type hastyRemover struct{ vfs.FS }

func (fs hastyRemover) RemoveAll(name string) error {
	dir, err := fs.OpenDir(fs.PathDir(name))
	if err != nil {
		return err
	}
	// The second sync is a crash point that follows the first.
	return errors.Join(fs.FS.RemoveAll(name), dir.Sync(), dir.Sync(), dir.Close())
}

// failing makes operations of one kind on segments fail while on is set.
func failing(on *atomic.Bool, kind errorfs.OpKind, err error) func(*body.Options) {
	return func(o *body.Options) {
		o.FS = errorfs.Wrap(o.FS, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if on.Load() && op.Kind == kind && strings.HasSuffix(op.Path, ".seg") {
				return err
			}
			return nil
		}))
	}
}

func put(t *testing.T, s *bodytest.Store, size int) error {
	pin, err := s.Put(t.Context(), bytes.NewReader(bodytest.Noise(size)), nil)
	pin.Release()
	return err
}

func TestAFailedSyncIsFinal(t *testing.T) {
	var broken atomic.Bool
	failures := make(chan error, 10)
	s := bodytest.Open(t, vfs.NewMem(), "", failing(&broken, errorfs.OpFileSyncData, syscall.EIO),
		func(o *body.Options) { o.Fail = func(err error) { failures <- err } })
	s.Deliver(bodytest.Noise(100))
	broken.Store(true)
	expect(t, put(t, s, 100), syscall.EIO)
	broken.Store(false)
	expect(t, put(t, s, 100), syscall.EIO)
	if len(failures) != 1 {
		t.Errorf("Fail was called %d times", len(failures))
	}
}

func TestAWriteThatFindsNoSpaceIsDeferred(t *testing.T) {
	for _, kind := range []errorfs.OpKind{errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt} {
		var full atomic.Bool
		s := bodytest.Open(t, vfs.NewMem(), "", failing(&full, kind, syscall.ENOSPC))
		before := s.Deliver(bodytest.Noise(100))
		full.Store(true)
		expect(t, put(t, s, body.Small+1), backend.ErrDiskFull)
		if err := put(t, s, 100); err != nil {
			expect(t, err, backend.ErrDiskFull)
		}
		full.Store(false)
		must.Succeed(t, s.Get(s.Deliver(bodytest.Noise(100))))
		must.Succeed(t, s.Get(before))
	}
}

func TestAStoreOverBudgetRecoversAfterDeletions(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		s := bodytest.Open(t, vfs.NewMem(), "", func(o *body.Options) { o.Budget = 1_000_000 })
		ids := deliverMany(s, 50, 20_000)
		expect(t, put(t, s, 100), backend.ErrDiskFull)
		must.Succeed(t, s.Get(ids[0]))
		s.Delete(bodytest.Sync, ids[:3]...)
		if time.Sleep(10 * time.Second); s.Full() {
			t.Errorf("still full: %+v", s.Stats())
		}
		must.Succeed(t, put(t, s, 100))
	})
}

func TestAnotherProgramFillsTheDisk(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		disk := vfs.NewMem()
		s := bodytest.Open(t, disk, "")
		step := func(free uint64, wantFull, wantBallast bool) {
			t.Helper()
			disk.TestingSetDiskUsage(vfs.DiskUsage{TotalBytes: 800 << 20, AvailBytes: free})
			time.Sleep(2 * time.Second)
			_, err := disk.Stat("bodies/ballast")
			if full := errors.Is(put(t, s, 100), backend.ErrDiskFull); full != wantFull || (err == nil) != wantBallast {
				t.Errorf("with %d free: full is %v; ballast: %v", free, full, err)
			}
		}
		step(500<<20, false, true)
		step(90<<20, true, true)
		step(0, true, false)
		step(500<<20, false, true)
	})
}
