package segment

import (
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// crowded returns a real folder with segments 1 to n.
func crowded(t testing.TB, n int) string {
	path := t.TempDir()
	for id := range ID(n) {
		if err := os.WriteFile(filepath.Join(path, (id+1).String()), nil, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	return path
}

// slowToList counts listings, and has each take a second.
func slowToList(listings *atomic.Int64) vfs.FS {
	return errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpList {
			listings.Add(1)
			time.Sleep(time.Second)
		}
		return nil
	}))
}

// watch returns how often something was dropped in a minute.
func watch(d *Dir) (drops int) {
	for range 60 {
		time.Sleep(time.Second)
		if d.DropMissing() {
			drops++
		}
	}
	return drops
}

func remove(t *testing.T, d *Dir, id ID) {
	if err := os.Remove(d.name(id)); err != nil {
		t.Fatal(err)
	}
}

// Bug G10.
func TestALargeFolderIsListedOnlyOnceItChanges(t *testing.T) {
	path := crowded(t, fewSegments+10)
	if err := os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)); err != nil { // the file system's clock is not the fake one
		t.Fatal(err)
	}
	fakeclock.Test(t, func(t *testing.T) {
		var listings atomic.Int64
		d := open(t, slowToList(&listings), path)
		watch(d)
		listings.Store(0)
		if drops := watch(d); drops > 0 || listings.Load() > 0 {
			t.Errorf("an idle minute had %d listings and %d drops", listings.Load(), drops)
		}
		remove(t, d, 7)
		if !d.DropMissing() || d.Has(Location{Segment: 7}) || !d.Has(Location{Segment: 8}) {
			t.Error("the file that went was not the one to be missed at once")
		}
	})
}

func TestFilesThatGoBetweenListingsAreMissed(t *testing.T) {
	path := crowded(t, fewSegments+10)
	fakeclock.Test(t, func(t *testing.T) {
		d := open(t, slowToList(new(atomic.Int64)), path)
		var written Location
		if err := d.Live.Append([]byte("mail"), func(at Location) error { written = at; return nil }); err != nil {
			t.Fatal(err)
		}
		before, err := os.Stat(path)
		if err != nil || d.DropMissing() {
			t.Fatal("something is missing from the start", err)
		}
		remove(t, d, 7)
		remove(t, d, written.Segment)
		if err := os.Chtimes(path, time.Time{}, before.ModTime()); err != nil { // as within one tick of a coarse clock
			t.Fatal(err)
		}
		if !d.DropMissing() || d.Has(written) {
			t.Error("new mail would go to a file that has no name")
		}
		if watch(d) != 1 || d.Has(Location{Segment: 7}) {
			t.Error("the sealed file was not missed")
		}
	})
}

func BenchmarkDropMissingAmong300000(b *testing.B) {
	d, err := Open(vfs.Default, crowded(b, 300_000), func(err error) { b.Error(err) })
	if err != nil {
		b.Fatal(err)
	}
	began := time.Now()
	d.DropMissing()
	listing := time.Since(began)
	time.Sleep(time.Second + 21*listing)
	d.DropMissing()
	for b.Loop() {
		d.DropMissing()
	}
	b.ReportMetric(listing.Seconds(), "s/listing")
}
