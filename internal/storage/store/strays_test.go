package store_test

import (
	"bytes"
	"slices"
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
	"twinbox.dev/twinbox/internal/storage/ring"
)

// importRun stores messages 1 to 3 as the peer's answer to one urgent request, with a damaged record among them.
func (s side) importRun() (damaged mailbox.ContentID) {
	peer := bodytest.Open(s.t, vfs.NewMem(), "")
	var run []body.Loaded
	var all []byte
	for i := range 4 {
		must.Get(peer.Put(s.t.Context(), bytes.NewReader(bodytest.Noise(5000)), func(id mailbox.ContentID, record []byte) {
			run = append(run, body.Loaded{ID: id, Bytes: slices.Clone(record)})
		}))(s.t).Release()
		if i == 1 {
			run[i].Bytes[500]++
		}
		all = append(all, run[i].Bytes...)
	}
	defer body.ReleaseAll(must.Get(s.bodies.ImportRun(run, all, true))(s.t))
	account := s.meta.Account("u")
	for name, i := range map[string]int{"m1": 0, "m2": 2, "m3": 3} {
		account.Set([]byte(name), run[i].ID[:])
	}
	must.Succeed(s.t, s.meta.Wait(must.Get(account.Commit())(s.t)))
	return run[1].ID
}

// Bug RN1. The segment is new, so the power cut takes its name.
func TestEachBodyOfARunIsStoredAnewAfterAPowerCut(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		s := openSide(t, fs)
		synctest.Wait()
		damaged := s.importRun()
		wantMail(t, crash(fs, 0), "1", "2", "3")
		if pin, held := openSide(t, crash(fs, 0)).bodies.Pin(damaged); held {
			pin.Release()
			t.Error("the damaged record passes for a copy")
		}
	})
}

// Bug RN1.
func TestEachBodyOfARunLeavesAVolumeThatRefusesIt(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var refused atomic.Pointer[string]
		s := openSide(t, withFault(fs, refuseWrites(&refused)))
		synctest.Wait()
		s.importRun()
		refused.Store(new(s.onlySegment(fs)))
		time.Sleep(15 * time.Second)
		wantMail(t, crash(fs, 0), "1", "2", "3")
	})
}

func refuseWrites(path *atomic.Pointer[string]) func(errorfs.Op) error {
	return func(op errorfs.Op) error {
		if refused := path.Load(); refused != nil && writes(op, *refused) {
			return syscall.ENOSPC
		}
		return nil
	}
}

// Bug RN2. To verify a body writes it to its segment, with no sync.
func TestABodyThatWasReadBackOutlastsARefusedWriteAndAPowerCut(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var refused atomic.Pointer[string]
		s := openSide(t, withFault(fs, refuseWrites(&refused)))
		synctest.Wait()
		s.acknowledge("1")
		s.wantReadable("1")
		s.acknowledge("2")
		refused.Store(new(s.onlySegment(fs)))
		time.Sleep(15 * time.Second)
		wantMail(t, crash(fs, 0), "1", "2")
	})
}

// Bug WP4.
func TestBodiesThatOnlyTheRingHasAreReadAfterARestart(t *testing.T) {
	for name, length := range map[string]int64{"their file is short": 0, "it has zeros": 1 << 20} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := openSide(t, fs)
				synctest.Wait()
				s.acknowledge("1")
				time.Sleep(15 * time.Second)
				s.acknowledge("2", "3")
				killed := crash(fs, 100)
				if length > 0 {
					overwrite(t, killed, s.onlySegment(fs), length, make([]byte, 1))
				}
				var full atomic.Bool
				full.Store(true)
				s = openSide(t, withFault(killed, func(op errorfs.Op) error {
					if full.Load() && writes(op, ".seg") {
						return syscall.ENOSPC
					}
					return nil
				}))
				for range 2 {
					time.Sleep(5 * time.Second)
					must.Succeed(t, s.bodies.CheckFiles(t.Context()))
					s.wantReadable("1", "2", "3")
					if n := s.bodies.Stats().Damaged; n > 0 {
						t.Fatalf("%d bodies count as damaged", n)
					}
					full.Store(false)
				}
				wantMail(t, crash(killed, 0), "1", "2", "3")
			})
		})
	}
}

// Bug RN3. A start reads all of a ring into memory.
func TestARingDoesNotGrowWhileItWaitsForRoom(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewCrashableMem()
		var full atomic.Bool
		var refusedAt, writtenAt atomic.Pointer[int64] // the first of each: the start's own frame may lie before, and another may follow
		s := openSide(t, withFault(fs, func(op errorfs.Op) error {
			if full.Load() && (writes(op, ring.Suffix) || writes(op, ".seg")) {
				if writes(op, ring.Suffix) {
					refusedAt.CompareAndSwap(nil, &op.Offset)
				}
				return syscall.ENOSPC
			} else if refusedAt.Load() != nil && writes(op, ring.Suffix) {
				writtenAt.CompareAndSwap(nil, &op.Offset)
			}
			return nil
		}))
		synctest.Wait()
		full.Store(true)
		_, ticket := s.deliver("1")
		s.meta.Probe()
		time.Sleep(75 * time.Millisecond) // before the settler, which would wait for a sync.Mutex
		full.Store(false)
		must.Succeed(t, s.meta.Wait(ticket))
		if at := writtenAt.Load(); at == nil {
			t.Error("no frame was refused, and then written")
		} else if moved := *at - *refusedAt.Load(); moved > 0 {
			t.Errorf("the frame has moved on by %d bytes while it waited", moved)
		}
		wantMail(t, crash(fs, 0), "1")
	})
}

// Bug RN4. The server was killed, so Pebble's log has the commits.
func TestBodiesThatWentWithTheRingAreMissedWithoutAReader(t *testing.T) {
	for name, c := range map[string]struct {
		harm func(t *testing.T, fs vfs.FS, ring string)
		lost int64
	}{
		"deleted": {func(t *testing.T, fs vfs.FS, ring string) { must.Succeed(t, fs.Remove(ring)) }, 2},
		"its last body": {func(t *testing.T, fs vfs.FS, ring string) {
			overwrite(t, fs, ring, 6*disk.PageSize, []byte("damage"))
			loseParity(t, fs, ring, 1)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			fakeclock.Test(t, func(t *testing.T) {
				fs := vfs.NewCrashableMem()
				s := openSide(t, fs)
				synctest.Wait()
				s.acknowledge("1")
				time.Sleep(15 * time.Second)
				s.acknowledge("2", "3")
				killed, segment := crash(fs, 100), s.onlySegment(fs)
				overwrite(t, killed, segment, 1<<20, make([]byte, 1)) // as a real one has room made ahead
				c.harm(t, killed, ringsOf(t, killed)[0])
				s = openSide(t, killed)
				must.Succeed(t, s.bodies.CheckFiles(t.Context()))
				if found := s.bodies.Stats().Damaged; found != c.lost {
					t.Errorf("it has found %d damaged bodies, want %d", found, c.lost)
				}
			})
		})
	}
}
