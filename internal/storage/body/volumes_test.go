package body_test

import (
	"path"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/body/bodytest"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// onVolumes opens a store in /data, whose bodies are reached through wrapped.
func onVolumes(t *testing.T, fs, wrapped vfs.FS, paths ...string) *bodytest.Store {
	return bodytest.Open(t, fs, "/data", func(o *body.Options) {
		o.FS, o.Volumes = wrapped, must.Get(volume.Survey(volume.Layout{FS: fs, Data: "/data", Volumes: paths}))(t)
	})
}

// spindles gives each volume one head, which takes a while for each read and sync of a segment.
func spindles(fs vfs.FS, paths []string) vfs.FS {
	heads := map[string]chan struct{}{}
	for _, p := range paths {
		heads[path.Join(p, volume.Folder)] = make(chan struct{}, 1)
	}
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileReadAt || op.Kind == errorfs.OpFileSyncData {
			head := heads[path.Dir(op.Path)]
			head <- struct{}{}
			time.Sleep(time.Second)
			<-head
		}
		return nil
	}))
}

func TestBulkWritesAndTheScrubUseEveryVolume(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		source := bodytest.Open(t, vfs.NewMem(), "")
		var records []body.Loaded
		for range 600 {
			id := source.Deliver(bodytest.Noise(250_000))
			must.Succeed(t, source.Load(id, func(record []byte) { records = append(records, body.Loaded{ID: id, Bytes: []byte(string(record))}) }))
		}
		measure := func(paths ...string) (writing, scrubbing time.Duration) {
			fs := vfs.NewMem()
			s, began := onVolumes(t, fs, spindles(fs, paths), paths...), time.Now()
			var writes errgroup.Group
			for _, r := range records {
				writes.Go(func() error {
					pin, err := s.Import(r, false)
					s.Link(bodytest.NoSync, r.ID)
					pin.Release()
					return err
				})
			}
			must.Succeed(t, writes.Wait())
			writing = time.Since(began)
			must.Succeed(t, s.Scrub(t.Context(), body.ScrubPlace{}, nil, func(body.ScrubPlace, mailbox.ContentID, body.Finding) {}))
			return writing, time.Since(began) - writing
		}
		writeOne, scrubOne := measure("/1")
		writeFour, scrubFour := measure("/1", "/2", "/3", "/4")
		t.Logf("four volumes write in %v and are scrubbed in %v; one takes %v and %v", writeFour, scrubFour, writeOne, scrubOne)
		if writeFour > writeOne*2/3 || scrubFour > scrubOne*2/3 {
			t.Fail()
		}
	})
}

func TestAFileThatCantBeReadHoldsUpNoOtherMailOfARetiringVolume(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := vfs.NewMem()
		s := onVolumes(t, fs, fs)
		lost := s.Deliver(bodytest.Noise(1000))
		bad := s.Segments()[0]
		sound := s.Deliver(bodytest.Noise(3 << 20))
		s.Stop()
		s = onVolumes(t, fs, errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileReadAt && op.Path == bad {
				return syscall.EIO
			}
			return nil
		})), "/new")
		time.Sleep(time.Minute)
		if moved := s.Stats().Volumes[1].Stored; moved < 3<<20 || !s.Listed(lost) {
			t.Errorf("%d bytes have moved; listed for repair: %v", moved, s.Listed(lost))
		}
		must.Succeed(t, s.Get(sound))
		must.Get(fs.Stat(bad))(t)
	})
}

// tightHome has disks of 100 GiB, and little left of the metadata's.
type tightHome struct {
	vfs.FS
	free *atomic.Uint64
}

func (d tightHome) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	free := uint64(90 << 30)
	if strings.HasPrefix(dir, "/data") {
		free = d.free.Load()
	}
	return vfs.DiskUsage{TotalBytes: 100 << 30, UsedBytes: 100<<30 - free, AvailBytes: free}, nil
}

// smallHome has a roomy volume, and 1,100 MiB for the metadata.
type smallHome struct{ tightHome }

func (d smallHome) GetDiskUsage(dir string) (vfs.DiskUsage, error) {
	if free := d.free.Load(); strings.HasPrefix(dir, "/data") {
		return vfs.DiskUsage{TotalBytes: 1100 << 20, UsedBytes: 1100<<20 - free, AvailBytes: free}, nil
	}
	return d.tightHome.GetDiskUsage(dir)
}

// Bug GX3.
func TestAStoreIsFullWhereItRationsChanges(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := smallHome{tightHome{vfs.NewMem(), new(atomic.Uint64)}}
		fs.free.Store(1000 << 20)
		s := onVolumes(t, fs.FS, fs, "/more")
		s.Ration.Claim(5000) // more than the grace
		for free := uint64(200); free > 0; free -= 10 {
			fs.free.Store(free << 20)
			time.Sleep(2 * time.Second)
			if refusal := s.Ration.Admit(body.ToKeep); s.Full() != (refusal != nil) {
				t.Errorf("with %d MiB free, full is %v, and a change gets %v", free, s.Full(), refusal)
			}
		}
	})
}

func TestBodiesMakeWayForTheMetadata(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		fs := tightHome{vfs.NewMem(), new(atomic.Uint64)}
		s := onVolumes(t, fs.FS, fs.FS)
		id := s.Deliver(bodytest.Noise(1000))
		s.Stop()
		fs.free.Store(500 << 20)
		s = onVolumes(t, fs.FS, fs, "/data", "/more")
		s.Deliver(bodytest.Noise(1000))
		time.Sleep(time.Minute)
		if stats := s.Stats(); stats.Full || stats.Volumes[0].Stored > 0 {
			t.Errorf("with the metadata's disk down to its reserve: %+v", stats)
		}
		must.Succeed(t, s.Get(id))
		fs.free.Store(100 << 20)
		time.Sleep(2 * time.Second)
		if !s.Full() {
			t.Error("it takes mail for which the metadata has no room")
		}
	})
}
