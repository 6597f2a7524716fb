package segment

import (
	"bytes"
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/ring"
)

// idleLog takes everything, and never asks for a flush.
type idleLog struct{}

func (idleLog) Attach(func() error, func() bool) ([]Stray, func() error) { return nil, nil }
func (idleLog) Room() bool                                               { return true }
func (idleLog) Add(ring.Piece)                                           {}

// Bug SL1. A seed that follows has the open segment sealed every minute.
func TestASegmentThatIsSealedEarlyKeepsNoSpareRoom(t *testing.T) {
	d := must.Get(Open(vfs.Default, t.TempDir(), func(err error) { t.Error(err) }))(t)
	defer d.Close()
	d.WriteBehind(idleLog{})
	for i, stream := range []*Stream{d.Live, d.Live, d.Bulk} {
		var at Location
		record := bytes.Repeat([]byte("mail"), 2500)
		must.Succeed(t, stream.Append(record, func(l Location) error {
			at = l
			return nil
		}))
		if i == 1 {
			must.Succeed(t, d.Live.behind.flush())
		}
		d.SealAll()
		file, end := must.Get(os.ReadFile(d.name(at.Segment)))(t), at.Offset+at.Length
		if int64(len(file)) > disk.RoundUp(end) || !bytes.HasPrefix(file[at.Offset:], record) {
			t.Errorf("a file that holds %d bytes takes %d, or lacks its record", end, len(file))
		}
	}
}
