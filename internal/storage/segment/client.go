package segment

import (
	"io"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/iosched"
)

const (
	// A client that reads neighbours one after another, as in an account whose mail lies together, gets so much ahead of it.
	trailAhead = 4 * iosched.Piece
	// That takes so many in a row, each at most trailGap after the last.
	trailProof, trailGap = 3, 64 << 10
	trailsKept           = 32
)

// ForClient returns an open segment, from which somebody waits for one record. On a disk that seeks that takes one request, and not one for each block.
// It is for one goroutine at a time.
func (d *Dir) ForClient(file vfs.File, at Location) io.ReaderAt {
	seeks := d.Seeks(at.Segment)
	if seeks || at.Length < RunSize { // or the kernel would read megabytes of other people's mail along
		vfs.RandomReadsOption.Apply(file)
	}
	if !seeks {
		return file
	}
	return &clientFile{file: file, disk: d.VolumeOf(at.Segment).Disk, end: at.Offset + at.Length, ahead: d.trails.follow(at)}
}

type clientFile struct {
	file     vfs.File
	disk     *iosched.Disk
	end      int64
	from, to int64    // what has been ordered last
	ahead    Location // is ordered with the first read
}

func (f *clientFile) ReadAt(p []byte, offset int64) (int, error) {
	if offset < f.from || offset+int64(len(p)) > f.to {
		defer f.disk.Client()()
		start := offset
		if f.from <= offset && offset < f.to {
			start = f.to
		}
		f.from, f.to = offset, min(start+iosched.Piece, f.end)
		f.order(start, f.to)
		f.order(f.ahead.Offset, f.ahead.Offset+f.ahead.Length)
		f.ahead.Length = 0
	}
	return f.file.ReadAt(p, offset)
}

// order is only a hint. The kernel would cut a longer one short.
func (f *clientFile) order(from, to int64) {
	for ; from < to; from += iosched.Piece {
		_ = f.file.Prefetch(from, min(iosched.Piece, to-from))
	}
}

// trails has where clients have read last, in any segment.
type trails struct {
	mu   sync.Mutex
	all  [trailsKept]trail
	next int
}

type trail struct {
	segment      ID
	end, ordered int64
	length       int // in records
}

// follow notes a record that is about to be read, and returns what to order beyond it.
func (t *trails) follow(at Location) (ahead Location) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var r *trail // the longest that leads here
	for i := range t.all {
		if c := &t.all[i]; c.segment == at.Segment && c.end <= at.Offset && at.Offset <= c.end+trailGap && (r == nil || c.length > r.length) {
			r = c
		}
	}
	if r == nil {
		r, t.next = &t.all[t.next], (t.next+1)%trailsKept
		*r = trail{segment: at.Segment}
	}
	if r.end, r.length = at.Offset+at.Length, r.length+1; r.length >= trailProof && r.ordered < r.end+trailAhead/2 {
		ahead = Location{at.Segment, max(r.end, r.ordered), trailAhead}
		r.ordered = ahead.Offset + ahead.Length
	}
	return ahead
}
