package outbox

import (
	"encoding/binary"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A file of changes that has lost its last frames looks as it did before they came, so another file says where they end.
// An older copy of the folder has an older copy of that too, which is what tells the two apart.
//
// It is overwritten after each frame is durable, so it is never ahead. One that is behind, damaged or missing only says
// less, and so no write waits for its sync or fails for its sake.

// endFile sorts before the others, so that a copy which is made in order while they grow has all that it speaks of.
const endFile = "appended"

// end is a file of changes, and how many of its bytes are frames. On disk a checksum follows.
type end struct{ number, size uint64 }

const endSize = 8 + 8 + 4

func (o *Outbox) readEnd() (end, error) {
	if _, missing := o.fs.Stat(o.path(endFile)); missing != nil {
		return end{}, nil
	}
	data, _, err := disk.GleanFile(o.fs, o.path(endFile))
	if len(data) < endSize || binary.LittleEndian.Uint32(data[16:]) != crc32.Checksum(data[:16], castagnoli) {
		return end{}, err
	}
	return end{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])}, err
}

// openEnd goes with each new file of changes, so that it is made again if it has been deleted. It needs mu.
func (o *Outbox) openEnd() {
	o.closeEnd()
	if f, err := o.fs.OpenReadWrite(o.path(endFile), vfs.WriteCategoryUnspecified); err == nil {
		o.endFile = f
	}
}

// noteEnd needs mu.
func (o *Outbox) noteEnd() {
	if o.endFile == nil {
		return
	}
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, endSize), o.number)
	data = binary.LittleEndian.AppendUint64(data, uint64(o.written.Load()))
	_, _ = o.endFile.WriteAt(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoli)), 0)
	o.endUnsynced = true
}

// SyncEnd is for the goroutine that renews, and bounds what a loss of power takes of that record.
func (o *Outbox) SyncEnd() {
	o.mu.Lock()
	due := o.endUnsynced
	o.endUnsynced = false
	o.mu.Unlock()
	if !due {
		return
	}
	if f, err := o.fs.OpenReadWrite(o.path(endFile), vfs.WriteCategoryUnspecified); err == nil {
		_ = f.SyncData()
		f.Close()
	}
}

// closeEnd needs mu.
func (o *Outbox) closeEnd() {
	if o.endFile != nil {
		o.endFile.Close()
		o.endFile = nil
	}
}
