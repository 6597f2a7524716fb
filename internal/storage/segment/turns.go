package segment

import (
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/iosched"
	"twinbox.dev/twinbox/internal/support/memory"
)

// newDisk returns a volume's. Its background work pauses for late deliveries only if their syncs go to that disk too.
func (d *Dir) newDisk(v *Volume) *iosched.Disk {
	on := iosched.New()
	on.Pause = func() {
		if v.device.Load() == d.volumes[0].device.Load() {
			d.Throttle.GiveWay()
		}
	}
	return on
}

// openDisk finds out whether a volume seeks.
func (d *Dir) openDisk(v *Volume) error {
	device := disk.Device(d.fs, v.path)
	v.device.Store(device)
	open := func() error {
		v.Disk.Open(v.path, device != 0)
		return nil
	}
	if v.gate != nil {
		return v.gate.Do(open)
	}
	return open()
}

// Seeking returns how many of the volumes seek.
func (d *Dir) Seeking() (n int) {
	for _, v := range d.volumes {
		if v.Disk.Seeks() {
			n++
		}
	}
	return n
}

// Seeks reports whether a segment lies on one of those.
func (d *Dir) Seeks(id ID) bool {
	return slices.ContainsFunc(d.volumes, (*Volume).seeks) && d.VolumeOf(id).seeks()
}

func (v *Volume) seeks() bool { return v.Disk.Seeks() }

// Stretch returns how much background work moves at once there.
func Stretch() int64 { return memory.Fit[int64](iosched.Stretch) &^ (iosched.Piece - 1) }

// inTurn is a file whose reads and writes are background work on a disk that seeks.
type inTurn struct {
	vfs.File
	disk *iosched.Disk
	id   ID
}

// InTurn returns a segment's file for background work.
func InTurn(file vfs.File, on *iosched.Disk, id ID) vfs.File {
	if !on.Seeks() {
		return file
	}
	return inTurn{file, on, id}
}

func takesTurns(file vfs.File) bool {
	_, does := file.(inTurn)
	return does
}

// pieceOf returns how much of a file to copy at once, for one who holds so many pieces. A little more is better than a seek for a short last one.
func pieceOf(file vfs.File, length, held, usual int64) int64 {
	if !takesTurns(file) {
		return usual
	}
	most := Stretch()/held + iosched.Piece
	return max(usual, disk.RoundUp(length/(length/most+1)+1))
}

func (f inTurn) at(offset int64) iosched.Place {
	return iosched.Place{File: uint64(f.id), Offset: offset}
}

func (f inTurn) ReadAt(p []byte, offset int64) (int, error) {
	if len(p) <= pageSize { // a file with a bad sector is read so, and a turn for each would take hours
		return f.File.ReadAt(p, offset)
	}
	return f.disk.ReadAt(f.File, p, f.at(offset))
}

func (f inTurn) WriteAt(p []byte, offset int64) (int, error) {
	return f.disk.WriteAt(f.File, p, f.at(offset))
}

// ReadInTurn is Read for background work.
func (d *Dir) ReadInTurn(id ID) (vfs.File, error) {
	file, err := d.Read(id)
	if err != nil {
		return nil, err
	}
	return InTurn(file, d.VolumeOf(id).Disk, id), nil
}

// Walk returns a part of an open segment for background work that reads it in order, through the page cache. It is for one goroutine.
func (d *Dir) Walk(file vfs.File, at Location) io.ReaderAt {
	if !d.Seeks(at.Segment) {
		return file
	}
	vfs.RandomReadsOption.Apply(file)
	return &walk{inTurn: inTurn{file, d.VolumeOf(at.Segment).Disk, at.Segment}, end: at.Offset + at.Length}
}

type walk struct {
	inTurn
	cached, end int64
}

func (w *walk) ReadAt(p []byte, offset int64) (int, error) {
	if offset+int64(len(p)) > w.cached && offset < w.end {
		start := max(offset, w.cached)
		w.cached = min(start+Stretch(), w.end)
		// An error is for the read below to report.
		_, _ = w.disk.Do(w.at(start), int(w.cached-start), func(from, to int) (int, error) {
			_ = w.Prefetch(start+int64(from), int64(to-from))
			return w.File.ReadAt(make([]byte, 1), start+int64(to)-1)
		})
	}
	return w.File.ReadAt(p, offset)
}
