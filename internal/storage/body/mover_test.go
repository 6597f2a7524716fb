package body_test

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

const coldAfter = 10 * time.Minute

// onTiers opens a store whose data folder is hot.
func onTiers(t *testing.T, fs, wrapped vfs.FS) *bodytest.Store {
	must.Succeed(t, disk.MakeDir(fs, "/cold"))
	return bodytest.Open(t, fs, "/data", func(o *body.Options) {
		o.FS, o.Volumes = wrapped, must.Get(volume.Survey(volume.Layout{FS: fs, Data: "/data", Cold: []string{"/cold"}, ColdAfter: coldAfter}))(t)
	})
}

func tierSizes(s *bodytest.Store) (hot, cold int64) {
	v := s.Stats().Volumes
	return v[0].Stored, v[1].Stored
}

func deliverTo(t *testing.T, s *bodytest.Store, account string, size int) mailbox.ContentID {
	pin := must.Get(s.Put(t.Context(), strings.NewReader(string(bodytest.Noise(size))), nil))(t)
	defer pin.Release()
	batch, id := s.Options.DB.NewBatch(), pin.Content()
	defer batch.Close()
	body.Link(batch, id, fmt.Appendf(nil, "a%s\x00%x", account, id[:8]))
	must.Succeed(t, cmp.Or(s.Options.DB.Apply(batch), s.Sync()))
	return id
}

func inDiskOrder(t *testing.T, s *bodytest.Store) (all []body.Placed) {
	must.Succeed(t, s.InDiskOrder(t.Context(), segment.Location{}, 100, func(page []body.Placed) { all = append(all, page...) }))
	return all
}

func TestOldMailGoesDownAccountByAccount(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s, sent := onTiers(t, fs, fs), map[mailbox.ContentID]int{}
		const accounts = 5
		for i := range 40 {
			if sent[deliverTo(t, s, fmt.Sprint(i%accounts), 50_000)] = i; i%10 == 9 {
				s.Seal()
				time.Sleep(time.Second)
			}
		}
		large := deliverTo(t, s, "large", body.Small+1)
		before := inDiskOrder(t, s)
		time.Sleep(coldAfter)
		young := deliverTo(t, s, "0", 1000)
		if _, cold := tierSizes(s); cold > 0 {
			t.Fatalf("%d bytes have gone down too early", cold)
		}
		time.Sleep(coldAfter/2 + time.Minute)
		if hot, cold := tierSizes(s); hot > 10_000 || hot == 0 || cold < 40*50_000+body.Small {
			t.Fatalf("%d bytes are hot, and %d cold", hot, cold)
		}
		breaks, last := 0, -1
		for _, p := range inDiskOrder(t, s) {
			must.Succeed(t, s.Get(p.ID))
			if i, small := sent[p.ID]; small {
				if i != last+accounts || last < 0 {
					breaks++
				}
				last = i
			} else if !slices.ContainsFunc(before, func(was body.Placed) bool { return was.At == p.At }) && p.ID == large {
				t.Error("a large body has a new name, so a backup would copy it again")
			}
		}
		if must.Succeed(t, s.Get(young)); breaks != accounts {
			t.Errorf("the mail of %d accounts lies in %d stretches", accounts, breaks)
		}
		names := s.Store.Segments()
		time.Sleep(10 * coldAfter)
		if kept := slices.DeleteFunc(s.Store.Segments(), func(id segment.ID) bool { return !slices.Contains(names, id) }); len(kept) != len(names)-1 {
			t.Errorf("of %d files, with one hot, %d have kept their names", len(names), len(kept))
		}
	})
}

// sized gives the hot disk a size.
type sized struct {
	vfs.FS
	used *atomic.Uint64 // of a hundred GiB
}

func (fs sized) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if strings.HasPrefix(dir, "/cold") {
		return vfs.DiskUsage{TotalBytes: 1 << 50, AvailBytes: 1 << 50}, nil
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: fs.used.Load() << 30, AvailBytes: (100 - fs.used.Load()) << 30}, nil
}

func TestYoungMailGoesDownWhenTheHotVolumesFill(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs, used := vfs.NewMem(), new(atomic.Uint64)
		s := onTiers(t, fs, sized{fs, used})
		id := deliverTo(t, s, "a", 50_000)
		s.Seal()
		for _, percent := range []uint64{74, 76} {
			used.Store(percent)
			time.Sleep(time.Minute)
			if hot, cold := tierSizes(s); (hot == 0) != (percent > 75) || (cold == 0) == (hot == 0) {
				t.Errorf("at %d%%, %d bytes are hot and %d cold", percent, hot, cold)
			}
		}
		must.Succeed(t, s.Get(id))
	})
}

func TestAColdSegmentWaitsUntilHalfIsDeadButNotForAScour(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := onTiers(t, fs, fs)
		var ids []mailbox.ContentID
		for range 20 {
			ids = append(ids, s.Deliver(bodytest.Noise(10_000)))
		}
		time.Sleep(2 * coldAfter)
		left := func() int64 {
			must.Succeed(t, s.Collect(t.Context()))
			hot, cold := tierSizes(s)
			if hot > 0 {
				t.Errorf("%d bytes are hot", hot)
			}
			return cold / 10_000
		}
		s.Delete(bodytest.Sync, ids[:9]...)
		underHalf := left()
		s.Delete(bodytest.Sync, ids[9:11]...)
		overHalf := left()
		s.Delete(bodytest.Sync, ids[11])
		must.Succeed(t, s.Scour(t.Context()))
		if scoured := left(); underHalf != 20 || overHalf != 9 || scoured != 8 {
			t.Errorf("it held %d, %d and then %d bodies", underHalf, overHalf, scoured)
		}
	})
}

func TestAPowerCutAtEveryWriteOfAMoveLosesNothing(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		mem := vfs.NewCrashableMem()
		var mu sync.Mutex
		var cutting bool
		var images []*vfs.MemFS
		fs := errorfs.Wrap(mem, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if cutting && op.Kind.ReadOrWrite() == errorfs.OpIsWrite && op.Kind != errorfs.OpFileClose {
				for _, percent := range []int{0, 50, 100} {
					images = append(images, mem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: rand.New(rand.NewPCG(uint64(len(images)), 0))}))
				}
			}
			return nil
		}))
		cut := func(on bool) { mu.Lock(); cutting = on; mu.Unlock() }
		s := onTiers(t, fs, fs)
		ids := []mailbox.ContentID{deliverTo(t, s, "large", body.Small+1)}
		for i := range 9 {
			if ids = append(ids, deliverTo(t, s, fmt.Sprint(i%2), 20_000)); i%3 == 2 {
				s.Seal()
			}
		}
		stored := s.Stats().Bytes
		s.Pause()
		time.Sleep(2 * coldAfter)
		cut(true)
		s.Resume()
		must.Succeed(t, s.Collect(t.Context()))
		cut(false)
		if hot, _ := tierSizes(s); hot > 0 || len(images) < 60 {
			t.Fatalf("%d bytes are hot, after %d images", hot, len(images))
		}
		s.Stop()
		for i, image := range append(images, mem.CrashClone(vfs.CrashCloneCfg{})) {
			s := onTiers(t, image, image)
			for range 2 {
				for _, id := range ids {
					if err := s.Get(id); err != nil {
						t.Fatalf("after cut %d: %v", i, err)
					}
				}
				s.Pause()
				time.Sleep(2 * coldAfter)
				s.Resume()
				must.Succeed(t, s.Collect(t.Context()))
			}
			if hot, cold := tierSizes(s); hot > 0 || cold > stored+200_000 {
				t.Fatalf("after cut %d, %d bytes are hot and %d cold, of %d", i, hot, cold, stored)
			}
			s.Stop()
		}
	})
}
