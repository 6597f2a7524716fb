package store_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/store"
)

// justSynced returns what a power cut leaves right after message 1 was acknowledged, when the witness has yet to say that its sync has ended.
func justSynced(t *testing.T, earlier ...string) (crashed *vfs.MemFS, segment string) {
	fs := vfs.NewCrashableMem()
	s := openSide(t, fs)
	synctest.Wait()
	for _, name := range append(earlier, "1") {
		s.deliver(name)
		must.Succeed(t, s.meta.Sync())
	}
	segment = s.onlySegment(fs)
	must.Succeed(t, disk.SyncDir(fs, fs.PathDir(segment))) // as the kernel may have, so that there is a file to harm
	return crash(fs, 0), segment
}

func wantRecord(t *testing.T, fs vfs.FS) {
	t.Helper()
	s := openSide(t, fs)
	defer s.close()
	id := s.meta.Account("u").Get([]byte("m1"))
	if id == nil {
		t.Fatal("an acknowledged record is gone")
	}
	must.Succeed(t, s.bodies.Verify(mailbox.ContentID(id))) // the ring had it
}

// Bug D71.
func TestALostVolumeTakesNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := justSynced(t)
		lost := fs.PathDir(fs.PathDir(segment))
		must.Succeed(t, cmp.Or(fs.RemoveAll(fs.PathDir(segment)), disk.SyncDir(fs, lost)))
		volumes := must.Get(store.SurveyVolumes(store.Options{FS: fs, Dir: "/data", Volumes: []string{"/one", "/two"}, Witness: "/state/witness"}))(t)
		must.Succeed(t, volumes.Accept(lost))
		for _, image := range cutsInAStart(t, crash(fs, 100)) {
			wantRecord(t, image)
		}
	})
}

// Bug D71.
func TestADeletedFileTakesNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := justSynced(t, "0")
		must.Succeed(t, fs.Remove(segment))
		wantRecord(t, fs)
	})
}

// Bug D71.
func TestAnUnreadableBodyTakesNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := justSynced(t)
		wantRecord(t, withFault(fs, func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == segment {
				return syscall.EIO
			}
			return nil
		}))
	})
}

// Bug D71.
func TestBytesThatChangeAfterTheLastSyncTakeNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := justSynced(t)
		file := must.Get(fs.OpenReadWrite(segment, vfs.WriteCategoryUnspecified))(t)
		_, err := file.WriteAt(make([]byte, 100), 5000)
		must.Succeed(t, cmp.Or(err, file.Sync(), file.Close()))
		for _, image := range cutsInAStart(t, fs) {
			wantRecord(t, image)
		}
	})
}

// Bug D71.
func TestTheDeletionOfAFileThatTheLastSyncMadeTakesNoRecord(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, segment := justSynced(t)
		must.Succeed(t, fs.Remove(segment))
		wantRecord(t, fs)
	})
}

// Two clients send each text, so one finds the other's body before its sync. Each run starts on what a cut has left of the last.
func TestPowerCutsOneAfterAnotherAtAnyWrite(t *testing.T) {
	fs, durable := vfs.NewCrashableMem(), []string(nil)
	for run := range 4 {
		for fs, durable = range cutsUnderLoad(t, fs, run, durable) {
			kept := mailAfter(t, crash(fs, 100))
			for _, name := range durable {
				if !slices.Contains(kept, name) {
					t.Fatalf("%q is lost", name)
				}
			}
		}
	}
}

// cutsUnderLoad returns some disks, each with the names that were acknowledged before its cut.
func cutsUnderLoad(t *testing.T, fs *vfs.MemFS, run int, durable []string) map[*vfs.MemFS][]string {
	var mu sync.Mutex
	cuts := map[*vfs.MemFS][]string{}
	s := openSide(t, withFault(fs, func(op errorfs.Op) error {
		odds := 80
		if syncsFile(op, ".seg") || syncsFile(op, "/bodies") || syncsFile(op, ring.Suffix) {
			odds = 8
			time.Sleep(rand.N(time.Millisecond))
		}
		mu.Lock()
		defer mu.Unlock()
		if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && rand.N(odds) == 0 {
			cuts[crash(fs, 45*rand.N(3))] = slices.Clone(durable)
		}
		return nil
	}))
	defer s.close()
	var clients sync.WaitGroup
	for client := range 6 {
		clients.Go(func() {
			for i := range 12 {
				name := fmt.Sprint(run, client/2, i)
				_, ticket := s.deliver(name)
				must.Succeed(t, s.meta.Wait(ticket))
				mu.Lock()
				durable = append(durable, name)
				mu.Unlock()
			}
		})
	}
	s.bodies.Seal()
	_, err := s.meta.Checkpoint()
	must.Succeed(t, cmp.Or(err, s.meta.DB().Flush()))
	s.bodies.Seal()
	clients.Wait()
	return cuts
}

// Bug SM2. The power goes in the first start, before there is a log.
func TestACheckpointAfterAStartThatHadNothingToReplay(t *testing.T) {
	fs := vfs.NewCrashableMem()
	left := sync.OnceValue(func() *vfs.MemFS { return crash(fs, 0) })
	openSide(t, withFault(fs, func(op errorfs.Op) error {
		if op.Kind == errorfs.OpCreate && strings.Contains(op.Path, "/meta/") && strings.HasSuffix(op.Path, ".log") {
			left()
		}
		return nil
	})).close()
	s := openSide(t, left())
	defer s.close()
	must.Get(s.meta.Checkpoint())(t)
}
