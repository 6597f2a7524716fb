package segment

import (
	"bytes"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	need "twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/disk/disktest"
)

// unsynced knows which files and folders have changed since their last sync.
type unsynced struct{ paths sync.Map }

func (u *unsynced) note(op errorfs.Op) error {
	switch op.Kind {
	case errorfs.OpCreate:
		u.paths.Store(filepath.Dir(op.Path), nil)
	case errorfs.OpFileWrite, errorfs.OpFileWriteAt:
		u.paths.Store(op.Path, nil)
	case errorfs.OpFileSync, errorfs.OpFileSyncData:
		u.paths.Delete(op.Path)
	}
	return nil
}

// A write that bypasses the page cache may still sit in the drive's own, and the file's length in memory. Cutting the
// power of a virtual machine loses neither, and a memory file system never takes this path. So this watches the calls.
func TestARecordIsSyncedBeforeItIsIndexedOnARealDisk(t *testing.T) {
	var changed unsynced
	d := open(t, errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(changed.note)), t.TempDir())
	index := func(at Location) error {
		for path := range changed.paths.Range {
			t.Errorf("%v was indexed before %s was synced", at, path)
		}
		return nil
	}
	// These begin a segment, share a page, lengthen the file, take several writes, and fill the segment.
	for _, size := range []int{100, 100, pageSize, writeSize + 1, int(d.Limit()), 100} {
		for _, stream := range []*Stream{d.Live, d.Bulk} {
			if err := stream.Append(sample(size), index); err != nil {
				t.Fatal(err)
			}
		}
	}
	draft, err := d.Draft(Hot)
	if err != nil {
		t.Fatal(err)
	}
	defer draft.Close()
	if err := draft.Commit(index); err != nil {
		t.Fatal(err)
	}

	probe, err := vfs.Default.Create(filepath.Join(d.volumes[0].path, "probe"), vfs.WriteCategoryUnspecified)
	if err != nil {
		t.Fatal(err)
	}
	defer probe.Close()
	if !disk.BypassCache(probe) {
		t.Skip("only buffered writes were tested: set TMPDIR to a file system that has O_DIRECT")
	}
	for _, stream := range []*Stream{d.Live, d.Bulk} {
		if !stream.all[writers-1].direct {
			t.Error("the writes did not bypass the cache")
		}
	}
}

// Bug C13.
func TestADiskWithLargeSectorsIsWrittenAndRead(t *testing.T) {
	dir := disktest.Mount(t, "xfs", 16<<10, "-b", "size=16k", "-s", "size=16k")
	data := sample(3 * pageSize)
	need.Succeed(t, open(t, vfs.Default, dir).Live.Append(data[:100], ignore))

	name := filepath.Join(dir, "record")
	need.Succeed(t, os.WriteFile(name, data, 0o600))
	file := need.Get(vfs.Default.Open(name))(t)
	defer file.Close()
	need.Succeed(t, Load(file, Location{Offset: pageSize + 1, Length: 100}, func(record []byte) error {
		if !bytes.Equal(record, data[pageSize+1:][:100]) {
			t.Error("other bytes were read")
		}
		return nil
	}))
}
