package segment

import (
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// Segments are written, and read for the peer, past the page cache where the file system allows it.
// Most mail is not read again soon, and passing it through the cache costs several times the CPU and evicts the metadata.
const pageSize = disk.PageSize

// RunSize is how much to read at once, of records that are neighbours.
const RunSize = 512 << 10

// Load passes use a record as it is on the disk itself. Afterwards the file is good only for Load.
func Load(file vfs.File, at Location, use func(record []byte) error) error {
	return load(nil, file, at, use)
}

// LoadRun is Load for one of many runs of records, as background work.
func (d *Dir) LoadRun(at Location, use func(records []byte) error) error {
	file, err := d.ReadInTurn(at.Segment)
	if err != nil {
		return err
	}
	defer file.Close()
	return load(d.runs, file, at, use)
}

// LoadUrgent is LoadRun for records that somebody waits for.
func (d *Dir) LoadUrgent(at Location, use func(records []byte) error) error {
	file, err := d.Read(at.Segment)
	if err != nil {
		return err
	}
	defer file.Close()
	read := sync.OnceFunc(d.VolumeOf(at.Segment).Disk.Client())
	defer read()
	return load(d.runs, file, at, func(records []byte) error {
		read()
		return use(records)
	})
}

func newRunBuffers() *hugeBuffers { return &hugeBuffers{size: hugePageSize, count: 16} }

func load(buffers *hugeBuffers, file vfs.File, at Location, use func([]byte) error) error {
	disk.BypassCache(file)
	skip := at.Offset % pageSize
	aligned, release := buffers.get(skip + at.Length)
	defer release()
	// The file may end within the last page.
	if n, err := file.ReadAt(aligned, at.Offset-skip); int64(n) < skip+at.Length {
		return unreadable(err)
	}
	return use(aligned[skip:][:at.Length])
}
