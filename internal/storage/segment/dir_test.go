package segment

import (
	"bytes"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

func open(t *testing.T, fs vfs.FS, path string) *Dir {
	d, err := Open(fs, path, func(err error) { t.Error(err) })
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(d.Close)
	return d
}

func ignore(Location) error { return nil }

// A real disk is written in whole pages, so it takes other paths than a memory file system.
func TestAppendsOfAnyLengthReadBackAtOnceAndAfterReopening(t *testing.T) {
	for path, fs := range map[string]vfs.FS{t.TempDir(): vfs.Default, "bodies": vfs.NewMem()} {
		d := open(t, fs, path)
		check := func(d *Dir, at Location, want []byte) {
			file, err := d.Read(at.Segment)
			if err != nil {
				t.Error(err)
				return
			}
			defer file.Close()
			got := make([]byte, at.Length)
			if err := ReadFull(file, got, at.Offset); err != nil || !bytes.Equal(got, want) || !d.Has(at) {
				t.Errorf("%v has the wrong bytes: %v", at, err)
			}
		}
		var written sync.Map
		var writers sync.WaitGroup
		for _, stream := range []*Stream{d.Live, d.Live, d.Live, d.Bulk, d.Bulk, d.Bulk} {
			writers.Go(func() {
				for range 40 {
					data := sample(1 + rand.IntN(1<<rand.IntN(20)))
					if err := stream.Append(data, func(at Location) error {
						check(d, at, data)
						written.Store(at, data)
						return nil
					}); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
		reopened := open(t, fs, path)
		for at, data := range written.Range {
			check(reopened, at.(Location), data.([]byte))
		}
	}
}

func TestAppendsShareASyncAndLiveOnesDoNotWaitForBulk(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		var syncs atomic.Int32
		release := make(chan struct{})
		d := open(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSyncData && syncs.Add(1) == 1 {
				<-release
			}
			return nil
		})), "bodies")
		for range 100 {
			go d.Bulk.Append([]byte("bulk"), ignore)
			time.Sleep(time.Second)
		}
		if err := d.Live.Append([]byte("live"), ignore); err != nil {
			t.Error(err)
		}
		close(release)
		time.Sleep(time.Second)
		if n := syncs.Load(); n != 3 {
			t.Errorf("%d syncs; want one for the first bulk record, one for the rest, and one for the live", n)
		}
	})
}

func TestSealWaitsUntilRecordsAreIndexed(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		d := open(t, vfs.NewMem(), "bodies")
		located := make(chan Location)
		go d.Live.Append([]byte("x"), func(at Location) error { located <- at; return nil })
		synctest.Wait()
		var sealed atomic.Bool
		go func() { d.Close(); sealed.Store(true) }()
		if synctest.Wait(); sealed.Load() {
			t.Error("a segment was sealed with a record that the index didn't know")
		}
		first := <-located
		go d.Live.Append([]byte("y"), func(at Location) error { located <- at; return nil })
		if second := <-located; second.Segment == first.Segment {
			t.Error("a sealed segment took a record")
		}
	})
}

func TestANewerFormatIsRefused(t *testing.T) {
	fs := vfs.NewMem()
	open(t, fs, "bodies")
	if err := fs.Rename("bodies/"+formatFile, "bodies/format-2"); err != nil {
		t.Fatal(err)
	}
	if _, err := Open(fs, "bodies", nil); err == nil || !strings.Contains(err.Error(), "newer") {
		t.Errorf("got %v", err)
	}
}
