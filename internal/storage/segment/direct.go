package segment

import (
	"unsafe"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// Segments are written, and read for the peer, past the page cache where the file system allows it.
// Most mail is not read again soon, and passing it through the cache costs several times the
// CPU and evicts the metadata. Such I/O must be of whole pages, at page boundaries in memory too.
const pageSize = 4096

func roundUp(n int64) int64 { return (n + pageSize - 1) &^ (pageSize - 1) }

// pages returns aligned memory for n bytes rounded up, and the buffer to give back to the pool.
func pages(n int64) (aligned, buffer []byte) {
	buffer = bufferpool.Get(int(roundUp(n)) + pageSize)
	skip := -uintptr(unsafe.Pointer(&buffer[0])) % pageSize
	return buffer[skip:][:roundUp(n)], buffer
}

// RunSize is how much to read at once, of records that are neighbours.
const RunSize = 512 << 10

// Load passes use a record as it is on the disk itself. Afterwards the file is good only for Load.
func Load(file vfs.File, at Location, use func(record []byte) error) error {
	return load(nil, file, at, use)
}

// LoadRun is Load for one of many runs of records.
func (d *Dir) LoadRun(at Location, use func(records []byte) error) error {
	file, err := d.Read(at.Segment)
	if err != nil {
		return err
	}
	defer file.Close()
	return load(d.runs, file, at, use)
}

func newRunBuffers() *hugeBuffers { return &hugeBuffers{size: hugePageSize, count: 16} }

func load(buffers *hugeBuffers, file vfs.File, at Location, use func([]byte) error) error {
	bypassCache(file)
	skip := at.Offset % pageSize
	aligned, release := buffers.get(skip + at.Length)
	defer release()
	// The file may end within the last page.
	if n, err := file.ReadAt(aligned, at.Offset-skip); int64(n) < skip+at.Length {
		return unreadable(err)
	}
	return use(aligned[skip:][:at.Length])
}
