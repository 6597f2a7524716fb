package store_test

import (
	"bytes"
	"errors"
	"fmt"
	"log/slog"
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
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/store"
)

func ringsOf(t *testing.T, fs vfs.FS) (paths []string) {
	for _, name := range must.Get(ring.List(fs, "/data"))(t) {
		paths = append(paths, "/data/"+name)
	}
	return paths
}

func ringBytes(t *testing.T, fs vfs.FS) (all []byte) {
	for _, path := range ringsOf(t, fs) {
		all = append(all, must.Get(disk.ReadFile(fs, path))(t)...)
	}
	return all
}

func writes(op errorfs.Op, suffix string) bool {
	return (op.Kind == errorfs.OpFileWrite || op.Kind == errorfs.OpFileWriteAt) && strings.HasSuffix(op.Path, suffix)
}

// acknowledge is deliver, up to the answer.
func (s side) acknowledge(names ...string) {
	for _, name := range names {
		_, ticket := s.deliver(name)
		must.Succeed(s.t, s.meta.Wait(ticket))
	}
}

func (s side) wantReadable(names ...string) {
	s.t.Helper()
	for _, name := range names {
		must.Succeed(s.t, s.bodies.Verify(mailbox.ContentID(s.meta.Account("u").Get([]byte("m"+name)))))
	}
}

func TestADeliveryTakesOneWriteAndOneSync(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var syncs, ringWrites atomic.Int64
		s := openSide(t, withFault(vfs.NewMem(), func(op errorfs.Op) error {
			if syncsFile(op, "") {
				syncs.Add(1)
			} else if writes(op, ring.Suffix) {
				ringWrites.Add(1)
			}
			return nil
		}))
		synctest.Wait()
		syncs.Store(0)
		s.acknowledge("1", "2", "3")
		s.wantReadable("1", "2", "3")
		if syncs.Load() != 3 || ringWrites.Load() != 3 {
			t.Errorf("three took %d syncs and %d writes", syncs.Load(), ringWrites.Load())
		}
	})
}

func TestAVolumeThatSeeksIsSyncedSeldomAndLosesNothing(t *testing.T) {
	t.Setenv(iosched.Override, "true")
	fakeclock.Test(t, func(t *testing.T) {
		var syncs atomic.Int64
		var names []string
		fs := vfs.NewCrashableMem()
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if syncsFile(op, ".seg") {
				syncs.Add(1)
			}
			return nil
		}))
		for i := range 40 {
			names = append(names, fmt.Sprintf("%02d", i))
			s.acknowledge(names[i])
			time.Sleep(time.Second / 5)
		}
		if syncs.Load() != 1 {
			t.Errorf("in eight seconds it was synced %d times", syncs.Load())
		}
		wantMail(t, crash(fs, 0), names...)
	})
}

// The pauses have the ring settled, its pages used again, and the ring replaced.
func TestAPowerCutAtEveryWriteOfARingsLife(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var mu sync.Mutex
		var durable []string
		var cuts map[*vfs.MemFS][]string
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if cuts != nil && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && !strings.Contains(op.Path, "/state") {
				for _, percentKept := range []int{0, 60, 100} {
					cuts[crash(fs, percentKept)] = slices.Clone(durable)
				}
			}
			return nil
		}))
		synctest.Wait()
		mu.Lock()
		cuts = map[*vfs.MemFS][]string{}
		mu.Unlock()
		for i, pause := range []time.Duration{0, 0, 150 * time.Millisecond, 0, 150 * time.Millisecond, 0, 11 * time.Second, 0, 0} {
			name := fmt.Sprint(i)
			s.acknowledge(name)
			mu.Lock()
			durable = append(durable, name)
			mu.Unlock()
			if time.Sleep(pause); i == 3 {
				must.Succeed(t, s.meta.DB().Flush())
			}
		}
		s.close()
		if left := ringsOf(t, fs); len(left) > 0 {
			t.Errorf("a clean stop has left %q", left)
		}
		for image, durable := range cuts {
			if kept := mailAfter(t, image); len(kept) < len(durable) || !slices.Equal(kept[:len(durable)], durable) {
				t.Fatalf("it has %q of %q", kept, durable)
			}
		}
	})
}

// threeFrames returns what a power cut leaves of messages 1 to 3, each in a frame of three pages and two of parity.
func threeFrames(t *testing.T, last func(*store.Store) error) *vfs.MemFS {
	fs := vfs.NewCrashableMem()
	s := openSide(t, fs)
	synctest.Wait()
	s.acknowledge("1", "2")
	s.deliver("3")
	must.Succeed(t, last(s.meta))
	return crash(fs, 0)
}

// loseParity leaves one of those frames, counted from 0, with nothing to be mended by.
func loseParity(t *testing.T, fs vfs.FS, ring string, frame int64) {
	overwrite(t, fs, ring, (5*frame+3)*disk.PageSize, make([]byte, 2*disk.PageSize))
}

// Bug RN6.
func TestABadPageInTheRingTakesNothing(t *testing.T) {
	for page := range int64(15) {
		fakeclock.Test(t, func(t *testing.T) {
			fs := threeFrames(t, (*store.Store).Sync)
			overwrite(t, fs, ringsOf(t, fs)[0], page*disk.PageSize, make([]byte, disk.PageSize))
			wantMail(t, fs, "1", "2", "3")
		})
	}
}

func TestABadBodyInAFrameThatHasEndedTakesNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := threeFrames(t, (*store.Store).Sync)
		overwrite(t, fs, ringsOf(t, fs)[0], 6*disk.PageSize, []byte("damage"))
		loseParity(t, fs, ringsOf(t, fs)[0], 1)
		s := openSide(t, fs)
		s.wantReadable("1", "3")
		if found := s.bodies.Stats().Damaged; found != 1 {
			t.Errorf("the start has found %d damaged bodies", found)
		}
		if id := s.meta.Account("u").Get([]byte("m2")); id == nil || s.bodies.Verify(mailbox.ContentID(id)) == nil {
			t.Error("the record is gone, or its body passes for sound")
		}
	})
}

func TestABadLastFrameIsDroppedOnlyIfTheOutboxDeniesIt(t *testing.T) {
	for page := int64(10); page < 13; page++ {
		fakeclock.Test(t, func(t *testing.T) {
			denied, known := threeFrames(t, (*store.Store).Sync), threeFrames(t, (*store.Store).SyncToDestroy)
			for _, fs := range []vfs.FS{denied, known} {
				overwrite(t, fs, ringsOf(t, fs)[0], page*disk.PageSize, make([]byte, disk.PageSize))
				loseParity(t, fs, ringsOf(t, fs)[0], 2)
			}
			wantMail(t, denied, "1", "2")
			_, err := store.Open(store.Options{FS: known, Dir: "/data", Volumes: []string{"/one", "/two"}, Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)})
			if !errors.Is(err, store.ErrDamaged) {
				t.Errorf("with page %d gone, the start says %v", page, err)
			}
		})
	}
}

func TestAHungVolumeFillsTheRingAndHoldsUpOnlyNewBodies(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, hung := vfs.NewMem(), make(chan struct{})
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if writes(op, ".seg") {
				<-hung
			}
			return nil
		}))
		const sent = 40
		var taken atomic.Int64
		go func() {
			for range sent {
				pin := must.Get(s.bodies.Put(t.Context(), bytes.NewReader(bodytest.Noise(1<<20)), nil))(t)
				must.Succeed(t, errors.Join(s.meta.Sync(), s.bodies.Load(pin.Content(), func([]byte) {})))
				taken.Add(1)
			}
		}()
		time.Sleep(time.Minute)
		if n, size := taken.Load(), len(ringBytes(t, fs)); n < 30 || n == sent || size > 34<<20 || s.bodies.Stalled() == 0 {
			t.Errorf("it has taken %d MiB in a ring of %d bytes, and has stalled for %v", n, size, s.bodies.Stalled())
		}
		must.Succeed(t, errors.Join(s.meta.DB().Delete([]byte("\xfe")), s.meta.Sync(), s.meta.DB().Flush()))
		close(hung)
		time.Sleep(time.Minute)
		if n, size := taken.Load(), len(ringBytes(t, fs)); n != sent || size > 0 {
			t.Errorf("afterwards it has taken %d, and its ring has %d bytes", n, size)
		}
	})
}

func TestARingsPagesAreUsedAgain(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := openSide(t, fs)
		for i := range 300 {
			s.acknowledge(fmt.Sprint(i))
			time.Sleep(10 * time.Millisecond)
		}
		if size := len(ringBytes(t, fs)); size > 300<<10 {
			t.Errorf("it has grown to %d bytes", size)
		}
	})
}

func TestBodiesThatAVolumeRefusesGoToAnother(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var refusing atomic.Pointer[string]
		var mu sync.Mutex
		var images []*vfs.MemFS
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			dir := refusing.Load()
			if dir != nil && strings.HasPrefix(op.Path, *dir) && (writes(op, "") || op.Kind == errorfs.OpCreate) {
				return syscall.EROFS
			}
			mu.Lock()
			defer mu.Unlock()
			if dir != nil && syncsFile(op, "") {
				images = append(images, crash(fs, 0))
			}
			return nil
		}))
		synctest.Wait()
		s.acknowledge("1", "2")
		refusing.Store(new(fs.PathDir(s.onlySegment(fs))))
		time.Sleep(500 * time.Millisecond)
		s.wantReadable("1", "2")
		time.Sleep(15 * time.Second)
		s.acknowledge("3")
		s.wantReadable("1", "2", "3")
		refusing.Store(nil)
		s.close()
		if left := ringsOf(t, fs); len(left) > 0 {
			t.Errorf("it still needs %q", left)
		}
		wantMail(t, fs, "1", "2", "3")
		for _, image := range images {
			if kept := mailAfter(t, image); len(kept) < 2 {
				t.Errorf("a power cut leaves %q", kept)
			}
		}
	})
}

func TestARingIsKeptUntilAVolumeHasItsBodies(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := threeFrames(t, (*store.Store).Sync)
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if writes(op, ".seg") {
				return syscall.ENOSPC
			}
			return nil
		}))
		time.Sleep(15 * time.Second)
		if s.meta.Scour(t.Context(), 1) == nil {
			t.Error("a scour has passed over it")
		}
		s.close()
		wantMail(t, crash(fs, 0), "1", "2", "3")
	})
}

// That is a full disk, or any file system that copies on write.
func TestAFrameThatFindsNoRoomIsSyncedInItsOwnFiles(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var full atomic.Bool
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if full.Load() && writes(op, ring.Suffix) {
				return syscall.ENOSPC
			}
			return nil
		}))
		synctest.Wait()
		var names []string
		for i := range 4 {
			full.Store(i%2 == 1)
			names = append(names, fmt.Sprint(i))
			s.acknowledge(names[i])
			wantMail(t, crash(fs, 0), names...)
		}
	})
}

func TestAFailedSyncBehindTheRingLosesNothing(t *testing.T) {
	fs := vfs.NewCrashableMem()
	var failing atomic.Bool
	must.Succeed(t, errors.Join(disk.MakeDir(fs, "/one"), disk.MakeDir(fs, "/two")))
	s := openSide(t, withFault(fs, func(op errorfs.Op) error {
		if syncsFile(op, ".log") && failing.CompareAndSwap(true, false) {
			return syscall.EIO
		}
		return nil
	}))
	s.acknowledge("1")
	failing.Store(true)
	_, _ = s.bodies.Put(t.Context(), strings.NewReader("in case the first has been settled"), nil) // or else it may have stopped already
	must.Await(t, "the store to stop", func() bool { return s.meta.Err() != nil })
	s.close()
	if kept := mailAfter(t, crash(fs, 0)); !slices.Contains(kept, "1") {
		t.Errorf("it has %q", kept)
	}
}

// The kernel may have dropped what was written, and would not say so again.
func TestNothingCountsOnAVolumesFileOnceItsSyncHasFailed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var failed atomic.Pointer[string]
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if syncsFile(op, ".seg") && failed.CompareAndSwap(nil, &op.Path) {
				return syscall.EIO
			}
			return nil
		}))
		s.acknowledge("1")
		for range 30 {
			time.Sleep(100 * time.Millisecond)
			wantMail(t, crash(fs, 0), "1")
		}
		s.acknowledge("2")
		s.close()
		if rings := ringsOf(t, fs); len(rings) > 0 || !errors.Is(s.meta.Err(), store.ErrClosed) {
			t.Errorf("it has left %v, and stopped with %v", rings, s.meta.Err())
		}
		must.Succeed(t, fs.Remove(*failed.Load()))
		wantMail(t, fs, "1", "2")
	})
}

// The settler sees only the log that is open.
func TestALogIsSyncedBeforeItIsClosed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, hung := vfs.NewCrashableMem(), make(chan struct{})
		defer close(hung)
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if syncsFile(op, ".sst") {
				<-hung
			}
			return nil
		}))
		synctest.Wait()
		s.deliver("1")
		must.Get(s.meta.DB().StartFlush())(t)
		time.Sleep(200 * time.Millisecond)
		s.acknowledge("2")
		wantMail(t, crash(fs, 0), "1", "2")
	})
}

func TestAScourLeavesNothingInTheRing(t *testing.T) {
	dir, text := t.TempDir(), bodytest.Noise(1000)
	log := slog.New(slog.DiscardHandler)
	s := must.Get(store.Open(store.Options{FS: vfs.Default, Dir: dir, Witness: t.TempDir() + "/witness", Log: log}))(t)
	defer s.Close()
	bodies := must.Get(body.Open(body.Options{FS: vfs.Default, Dir: s.BodyDir(), Index: s.BodyIndex(), Sync: s.SyncToDestroy, Shared: s.Journal(), Fail: s.Fail, Log: log}))(t)
	defer bodies.Close()
	first := must.Get(ring.List(vfs.Default, dir))(t)
	must.Get(bodies.Put(t.Context(), bytes.NewReader(text), nil))(t).Release()
	must.Succeed(t, errors.Join(s.Sync(), s.Scour(t.Context(), 1)))
	if left := must.Get(ring.List(vfs.Default, dir))(t); len(first) != 1 || slices.Contains(left, first[0]) {
		t.Errorf("it had %q, and has %q", first, left)
	}
}
