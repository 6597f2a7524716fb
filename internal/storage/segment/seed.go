package segment

import (
	"cmp"
	"fmt"
	"io"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// seedPiece is one read or write for a seed. See journal/seeds.md.
const seedPiece = 1 << 20

var seedBuffers = &hugeBuffers{size: seedPiece, count: 96}

// NewThrottle returns one for a process that has no Dir.
func NewThrottle(volumes int) *Throttle { return newThrottle(volumes) }

// Send writes the first bytes of any file, with zeros for its bad sectors. It looks at none of them, reads past the page cache, and
// gives way to live mail. All that a seed costs the disk goes through here.
func (t *Throttle) Send(to io.Writer, file vfs.File, length int64) error {
	disk.BypassCache(file)
	from := disk.Glean(file)
	piece := pieceOf(file, length, 1, seedPiece)
	buffer, release := seedBuffers.get(min(piece, length))
	defer release()
	for at := int64(0); at < length; at += piece {
		size := min(piece, length-at)
		done := t.bulkOn(file, size)
		n, err := from.ReadAt(buffer[:disk.RoundUp(size)], at) // the file may end within the last page
		if done(); int64(n) < size {
			return cmp.Or(err, io.ErrUnexpectedEOF)
		}
		if _, err := to.Write(buffer[:size]); err != nil {
			return err
		}
	}
	return nil
}

// Open opens a segment for Send.
func (d *Dir) Open(id ID) (vfs.File, error) {
	file, err := d.open(id, func(name string) (vfs.File, error) { return d.fs.Open(name) })
	if err != nil {
		return nil, err
	}
	return InTurn(file, d.VolumeOf(id).Disk, id), nil
}

// bulkOn is Bulk, unless the file has turns of its own.
func (t *Throttle) bulkOn(file vfs.File, n int64) (done func()) {
	if takesTurns(file) {
		return func() {}
	}
	return t.Bulk(n)
}

// Receive is Dir.Copy for a segment that comes over the network. The caller syncs the file and closes it, after Finish.
// It keeps the disk's queue short, as other servers may use that disk. One that seeks keeps zeros to the end of the last page, as to cut them costs two seeks.
func (t *Throttle) Receive(to vfs.File, from io.Reader, length int64) *Copier {
	w := &pageWriter{File: to, throttle: t, direct: disk.BypassCache(to), length: length}
	extend(to, 0, length)
	return &Copier{file: w, from: disk.Glean(arrival{from, length}), to: w, length: length, piece: pieceOf(to, length, 2, seedPiece), memory: seedBuffers}
}

// Reread is Receive for one that is here already.
func Reread(file vfs.File, length int64) *Copier {
	disk.BypassCache(file)
	return &Copier{file: file, from: disk.Glean(file), to: io.Discard, length: length, piece: pieceOf(file, length, 2, copyPiece)}
}

// An arrival is read once, in order, as a Copier does.
type arrival struct {
	from   io.Reader
	length int64
}

func (a arrival) ReadAt(p []byte, at int64) (int, error) {
	n, err := io.ReadFull(a.from, p[:min(int64(len(p)), a.length-at)])
	if err != nil {
		return n, fmt.Errorf("%v", err) // so that none passes for a bad sector
	} else if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}

// A pageWriter takes a Copier's pieces, which have room to the end of their last page.
type pageWriter struct {
	vfs.File
	throttle   *Throttle
	direct     bool
	length, at int64
}

func (w *pageWriter) Write(p []byte) (int, error) {
	padded := p
	if w.direct {
		padded = p[:disk.RoundUp(int64(len(p)))]
		clear(padded[len(p):])
	}
	defer w.throttle.bulkOn(w.File, int64(len(p)))()
	n, err := w.WriteAt(padded, w.at)
	w.at += int64(n)
	return min(n, len(p)), err
}

func (w *pageWriter) Close() error {
	if w.direct && w.length%pageSize != 0 && !takesTurns(w.File) {
		return syscall.Ftruncate(int(w.Fd()), w.length)
	}
	return nil
}

// ParseID reports false if a name is not that of a segment's file.
func ParseID(name string) (ID, bool) { return parseID(name) }
