package store_test

import (
	"bytes"
	"cmp"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

// side is a store with its bodies.
type side struct {
	t      *testing.T
	meta   *store.Store
	bodies *body.Store
	close  func()
}

func openSide(t *testing.T, fs vfs.FS) side {
	t.Helper()
	must.Succeed(t, cmp.Or(disk.MakeDir(fs, "/one"), disk.MakeDir(fs, "/two")))
	log := slog.New(slog.DiscardHandler)
	meta := must.Get(store.Open(store.Options{FS: fs, Dir: "/data", Volumes: []string{"/one", "/two"}, Witness: "/state/witness", Log: log}))(t)
	bodies := must.Get(body.Open(body.Options{FS: fs, Dir: meta.BodyDir(), Volumes: meta.Volumes(), Index: meta.BodyIndex(),
		KeepAll: func() bool { return true }, Sync: meta.SyncToDestroy, Shared: meta.Journal(), Fail: meta.Fail, Log: log}))(t)
	s := side{t, meta, bodies, sync.OnceFunc(func() { _, _ = bodies.Close(), meta.Close() })}
	t.Cleanup(s.close)
	return s
}

// deliver commits a record that names a new body, and waits for no sync.
func (s side) deliver(name string) (segment.Location, store.Ticket) {
	text := make([]byte, 10<<10)
	_, _ = rand.NewChaCha8([32]byte([]byte(fmt.Sprintf("%32s", name)))).Read(text)
	pin := must.Get(s.bodies.Put(s.t.Context(), bytes.NewReader(text), nil))(s.t)
	defer pin.Release()
	account, id := s.meta.Account("u"), pin.Content()
	account.Set([]byte("m"+name), id[:])
	return pin.At, must.Get(account.Commit())(s.t)
}

func (s side) onlySegment(fs vfs.FS) (path string) {
	for _, dir := range s.meta.Volumes().Dirs() {
		for _, name := range must.Get(fs.List(dir))(s.t) {
			if segment.IsFile(name) {
				path = fs.PathJoin(dir, name)
			}
		}
	}
	return path
}

// mailAfter starts on what a crash has left, and returns the names there. Each must have its body.
func mailAfter(t *testing.T, crashed vfs.FS) (names []string) {
	t.Helper()
	s := openSide(t, crashed)
	defer s.close()
	s.meta.Account("u").Scan([]byte("m"), []byte("n"), func(key, value []byte) bool {
		names = append(names, string(key[1:]))
		if err := s.bodies.Verify(mailbox.ContentID(value)); err != nil {
			t.Errorf("%q has no body: %v", key[1:], err)
		}
		return true
	})
	return names
}

func wantMail(t *testing.T, crashed vfs.FS, want ...string) {
	t.Helper()
	got := mailAfter(t, crashed)
	if !slices.Equal(got, want) {
		t.Errorf("it has %q, want %q", got, want)
	}
}

func crash(fs *vfs.MemFS, percentKept int) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percentKept, RNG: rand.New(rand.NewPCG(rand.Uint64(), 0))})
}

func syncsFile(op errorfs.Op, suffix string) bool {
	return (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) && strings.HasSuffix(op.Path, suffix)
}

// cutsInAStart returns what a power cut leaves at each sync of a start, and after it.
func cutsInAStart(t *testing.T, fs *vfs.MemFS) (images []*vfs.MemFS) {
	var mu sync.Mutex
	openSide(t, withFault(fs, func(op errorfs.Op) error {
		mu.Lock()
		defer mu.Unlock()
		if syncsFile(op, "") {
			images = append(images, crash(fs, 50*(len(images)%2)))
		}
		return nil
	})).close()
	return append(images, crash(fs, 0))
}

// Pebble may write to its log at any time, and the kernel may keep any of that.
func TestARecordDoesNotSurviveWithoutItsBody(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s := openSide(t, fs)
		synctest.Wait()
		s.deliver("1")
		must.Succeed(t, s.meta.Sync())
		s.deliver("2")
		s.deliver("3")
		must.Succeed(t, s.meta.DB().Set([]byte("\xfe"), make([]byte, 100<<10))) // several of the log's blocks
		synctest.Wait()
		for _, image := range cutsInAStart(t, crash(fs, 100)) {
			wantMail(t, image, "1")
		}
	})
}

func TestAStartPutsBackWhatOnlyTheRingHas(t *testing.T) {
	for _, percentKept := range []int{0, 50, 100} {
		fakeclock.Test(t, func(t *testing.T) {
			fs := vfs.NewCrashableMem()
			s := openSide(t, fs)
			synctest.Wait()
			for _, name := range []string{"1", "2", "3"} {
				s.deliver(name)
				must.Succeed(t, s.meta.Sync())
			}
			for _, image := range cutsInAStart(t, crash(fs, percentKept)) {
				wantMail(t, image, "1", "2", "3")
			}
		})
	}
}

func overwrite(t *testing.T, fs vfs.FS, path string, at int64, data []byte) {
	f := must.Get(fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified))(t)
	must.Get(f.WriteAt(data, at))(t)
	must.Succeed(t, f.Close())
}

func TestATableNamesNoUnsyncedBody(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var mu sync.Mutex
		var images []*vfs.MemFS
		var cutting atomic.Bool
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if cutting.Load() && syncsFile(op, "") {
				mu.Lock()
				defer mu.Unlock()
				images = append(images, crash(fs, 0), crash(fs, 100))
			}
			return nil
		}))
		synctest.Wait()
		s.deliver("1")
		cutting.Store(true)
		must.Succeed(t, s.meta.DB().Flush())
		cutting.Store(false)
		synctest.Wait()
		wantMail(t, crash(fs, 0), "1")
		for _, image := range images {
			mailAfter(t, image)
		}
	})
}

func TestTheRingHasTheBodiesOfSeveralLogs(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, hung := vfs.NewCrashableMem(), make(chan struct{})
		defer close(hung)
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if syncsFile(op, ".seg") {
				<-hung
			}
			return nil
		}))
		synctest.Wait()
		for _, name := range []string{"1", "2"} {
			s.deliver(name)
			must.Get(s.meta.DB().StartFlush())(t)
		}
		s.deliver("3")
		must.Succeed(t, s.meta.Sync())
		time.Sleep(time.Second)
		for _, image := range cutsInAStart(t, crash(fs, 0)) {
			wantMail(t, image, "1", "2", "3")
		}
	})
}

// A power cut can bring back a ring and a log that a start has replayed and deleted.
func TestTheRingOfAnEarlierRunTakesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		first, _ := justSynced(t)
		second := crash(first, 0)
		s := openSide(t, second)
		synctest.Wait()
		must.Succeed(t, s.meta.DB().Flush())
		s.deliver("4")
		must.Succeed(t, s.meta.Sync())

		third := crash(second, 0)
		for _, flushed := range logsOf(t, third)[1:] {
			must.Succeed(t, third.Remove(flushed))
		}
		for _, old := range []string{logsOf(t, first)[0], ringsOf(t, first)[0]} {
			overwrite(t, third, old, 0, must.Get(disk.ReadFile(first, old))(t))
		}
		wantMail(t, third, "1", "4")
	})
}

// logsOf returns the newest first.
func logsOf(t *testing.T, fs vfs.FS) (paths []string) {
	for _, name := range slices.Backward(slices.Sorted(slices.Values(must.Get(fs.List("/data/meta"))(t)))) {
		if strings.HasSuffix(name, ".log") {
			paths = append(paths, "/data/meta/"+name)
		}
	}
	return paths
}

// The witness has gone on since, so it can't say whether the snapshot has the sync's end.
func TestASnapshotFromTheMiddleOfASyncHasNoTornBody(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var snapshot *vfs.MemFS
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if syncsFile(op, ring.Suffix) {
				snapshot = crash(fs, 100)
			}
			return nil
		}))
		synctest.Wait()
		s.deliver("1")
		must.Succeed(t, s.meta.Sync())
		s.close()
		overwrite(t, snapshot, ringsOf(t, snapshot)[0], disk.PageSize, make([]byte, disk.PageSize))
		loseParity(t, snapshot, ringsOf(t, snapshot)[0], 0)
		must.Get(vfs.Clone(fs, snapshot, "/state", "/state"))(t)
		crashed := openSide(t, snapshot)
		if crashed.meta.Account("u").Get([]byte("m1")) != nil {
			t.Error("it has a record without its body")
		}
	})
}

func TestDamageToASyncedBodyTakesNoRecord(t *testing.T) {
	for name, c := range map[string]struct {
		sync        func(*store.Store) error
		percentKept int
	}{
		"a later sync knows": {func(s *store.Store) error { return cmp.Or(s.Sync(), s.Sync()) }, 0},
		"the outbox knows":   {(*store.Store).SyncToDestroy, 0},
		"the witness knows":  {(*store.Store).Sync, 100},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := openSide(t, fs)
				synctest.Wait()
				at, _ := s.deliver("1")
				must.Succeed(t, c.sync(s.meta))
				crashed := crash(fs, c.percentKept)
				overwrite(t, crashed, s.onlySegment(fs), at.Offset+100, []byte("damage"))
				if openSide(t, crashed).meta.Account("u").Get([]byte("m1")) == nil {
					t.Error("the record is gone")
				}
			})
		})
	}
}

func TestAFailedSyncOfABodyMakesNoTicketDurable(t *testing.T) {
	var failed atomic.Bool
	committed := make(chan struct{})
	s := openSide(t, withFault(vfs.NewMem(), func(op errorfs.Op) error {
		if syncsFile(op, ring.Suffix) && failed.CompareAndSwap(false, true) {
			<-committed
			return syscall.EIO
		}
		return nil
	}))
	_, ticket := s.deliver("1")
	close(committed)
	if s.meta.Wait(ticket) == nil || s.meta.Sync() == nil {
		t.Error("a sync succeeded")
	}
}

// Here writes, syncs and new logs overlap, as they don't on a fake clock.
func TestPowerCutsUnderLoadKeepWhatIsDurable(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var mu sync.Mutex
	var durable []string
	cuts := map[*vfs.MemFS][]string{}
	s := openSide(t, withFault(fs, func(op errorfs.Op) error {
		if !syncsFile(op, ".seg") && !syncsFile(op, ring.Suffix) {
			return nil
		}
		time.Sleep(rand.N(time.Millisecond))
		mu.Lock()
		defer mu.Unlock()
		if len(cuts) < len(durable)/10 {
			cuts[crash(fs, 45*rand.N(3))] = slices.Clone(durable)
		}
		return nil
	}))
	var clients sync.WaitGroup
	for client := range 8 {
		clients.Go(func() {
			for i := range 40 {
				name := fmt.Sprint(client, " ", i)
				_, ticket := s.deliver(name)
				if client == 0 && i%10 == 5 {
					must.Succeed(t, s.meta.DB().Flush())
				}
				must.Succeed(t, s.meta.Wait(ticket))
				mu.Lock()
				durable = append(durable, name)
				mu.Unlock()
			}
		})
	}
	clients.Wait()
	s.close()
	for image, durable := range cuts {
		kept := mailAfter(t, image)
		for _, name := range durable {
			if !slices.Contains(kept, name) {
				t.Errorf("%q is lost", name)
			}
		}
	}
}
