package segment

import (
	"io"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/iosched"
)

const (
	// A client that reads neighbours one after another, as in an account whose mail lies together, gets so much ahead of it.
	trailAhead = 4 * iosched.Piece
	// That takes so many in a row, each at most trailGap after the last.
	trailProof, trailGap = 3, 64 << 10
	// On a cold volume an account's folders are mixed, in the order of arrival. So there it is enough that they are near, and soon after each other.
	trailNear, trailSoon = trailAhead, time.Second / 4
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
	on := d.VolumeOf(at.Segment)
	return &clientFile{file: file, disk: on.Disk, end: at.Offset + at.Length, ahead: d.trails.follow(at, on.tier)}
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
	read         time.Time
}

// follow notes a record that is about to be read, and returns what to order beyond it.
func (t *trails) follow(at Location, tier Tier) (ahead Location) {
	t.mu.Lock()
	defer t.mu.Unlock()
	var r *trail // the longest that leads here
	for i := range t.all {
		if c := &t.all[i]; c.leadsTo(at, tier) && (r == nil || c.length > r.length) {
			r = c
		}
	}
	if r == nil {
		r, t.next = &t.all[t.next], (t.next+1)%trailsKept
		*r = trail{segment: at.Segment}
	}
	from := at.Offset + at.Length
	if !r.leadsTo(at, Hot) { // it may come back for what it has passed over
		from = at.Offset - trailAhead/2
	}
	if r.end, r.length, r.read = at.Offset+at.Length, r.length+1, time.Now(); r.length >= trailProof && r.ordered < r.end+trailAhead/2 {
		from, r.ordered = max(from, r.ordered), max(r.end, r.ordered)+trailAhead
		ahead = Location{at.Segment, from, r.ordered - from}
	}
	return ahead
}

func (r *trail) leadsTo(at Location, tier Tier) bool {
	gap := at.Offset - r.end
	return r.segment == at.Segment && (0 <= gap && gap <= trailGap || tier == Cold && max(gap, -gap) <= trailNear && time.Since(r.read) < trailSoon)
}
