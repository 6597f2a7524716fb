package segment

import (
	"io"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// unwritten is the end of a segment that is written behind the ring. It is read from here until its file has it.
type unwritten struct {
	direct bool     // the file bypasses the cache
	folder vfs.File // until the file's name is durable; only a flush uses it
	// unsynced is what writeTo has written since the last sync, and spoilt the error of one that failed. They are guarded by behind.flushing.
	unsynced struct {
		spans  []span
		starts []int64
	}
	spoilt error

	mu     sync.RWMutex
	spans  []span
	closed int     // how many of those take no more, as a flush has them
	tail   []byte  // the last, partial page, while there is no span
	starts []int64 // of the records that are not in the file
	end    int64
}

// A span is aligned memory. In a direct file it begins at a page, which may be the last of the span before.
type span struct {
	offset       int64
	data, buffer []byte
}

// tailOf returns what the next span must repeat.
func (u *unwritten) tailOf(s span) []byte {
	if !u.direct {
		return nil
	}
	return s.data[len(s.data)&^(pageSize-1):]
}

func (u *unwritten) add(data []byte) {
	u.mu.Lock()
	defer u.mu.Unlock()
	last := len(u.spans) - 1
	if last < u.closed || len(u.spans[last].data)+len(data) > cap(u.spans[last].data) {
		tail, size := u.tail, 64<<10-pageSize // a quiet server needs little
		if last >= 0 {
			tail, size = u.tailOf(u.spans[last]), writeSize-pageSize
		}
		aligned, buffer := disk.Pages(int64(max(size, len(tail)+len(data))))
		u.spans, last = append(u.spans, span{u.end - int64(len(tail)), append(aligned[:0], tail...), buffer}), last+1
	}
	u.spans[last].data = append(u.spans[last].data, data...)
	u.starts, u.end = append(u.starts, u.end), u.end+int64(len(data))
}

// writeTo writes all that it has now. One goroutine calls it at a time.
func (u *unwritten) writeTo(file vfs.File, pulse *disk.Pulse) error {
	if u.spoilt != nil {
		return u.spoilt
	}
	u.mu.Lock()
	spans, records := slices.Clone(u.spans), len(u.starts)
	u.closed = len(spans)
	u.mu.Unlock()
	for i, s := range spans {
		data, offset := s.data, s.offset
		if i < len(spans)-1 {
			data = data[:len(data)-len(u.tailOf(s))] // the next has that page, and to write it twice takes a platter a whole turn
		} else if u.direct {
			data = disk.Padded(data)
		}
		for piece := range slices.Chunk(data, writeSize) {
			if _, err := file.WriteAt(piece, offset); err != nil {
				return err
			}
			pulse.Beat()
			offset += int64(len(piece))
		}
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, s := range spans {
		u.tail = append(u.tail[:0], u.tailOf(s)...)
	}
	u.unsynced.spans, u.unsynced.starts = append(u.unsynced.spans, spans...), append(u.unsynced.starts, u.starts[:records]...)
	u.spans, u.starts, u.closed = slices.Delete(u.spans, 0, len(spans)), slices.Delete(u.starts, 0, records), 0
	return nil
}

// endSync lets go of what has been written. After a failure it takes that back, for Rescue.
func (u *unwritten) endSync(err error) {
	written := u.unsynced
	if u.unsynced.spans, u.unsynced.starts, u.spoilt = nil, nil, err; err == nil {
		for _, s := range written.spans {
			bufferpool.Put(s.buffer)
		}
		return
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	u.spans, u.starts = append(written.spans, u.spans...), append(written.starts, u.starts...)
	u.closed = len(u.spans)
}

// has reports whether the file lacks a record. It may be called on nil.
func (u *unwritten) has(at Location) bool {
	if u == nil {
		return false
	}
	u.mu.RLock()
	defer u.mu.RUnlock()
	return len(u.starts) > 0 && at.Offset >= u.starts[0]
}

// records returns where those lie that are not in the file.
func (u *unwritten) records(id ID) (all []Location) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	ends := append(slices.Clone(u.starts), u.end)
	for i, start := range u.starts {
		all = append(all, Location{id, start, ends[i+1] - start})
	}
	return all
}

// overlay fills the end of p. It returns how many bytes at its start only the file has, and how many there are in all.
func (u *unwritten) overlay(p []byte, offset int64) (fromFile, n int) {
	u.mu.RLock()
	defer u.mu.RUnlock()
	if len(u.spans) == 0 || offset+int64(len(p)) <= u.spans[0].offset {
		return len(p), len(p)
	}
	for _, s := range u.spans {
		if from := max(offset, s.offset); from < offset+int64(len(p)) && from < s.offset+int64(len(s.data)) {
			copy(p[from-offset:], s.data[from-s.offset:])
		}
	}
	return int(max(0, u.spans[0].offset-offset)), int(max(0, min(int64(len(p)), u.end-offset)))
}

// overlaid is a segment's file as it will be.
type overlaid struct {
	vfs.File
	unwritten *unwritten
}

func (o overlaid) ReadAt(p []byte, offset int64) (int, error) {
	fromFile, n := o.unwritten.overlay(p, offset)
	if fromFile > 0 {
		if got, err := o.File.ReadAt(p[:fromFile], offset); got < fromFile {
			return got, err
		}
	}
	if n < len(p) {
		return n, io.EOF
	}
	return n, nil
}
