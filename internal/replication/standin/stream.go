package standin

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// extent is how far a stream has got.
type extent struct {
	end    int64
	length uint64
	note   []byte
}

// A signpost says where a frame is, so that a read need not begin at the head.
type signpost struct {
	offset int64
	first  uint64
}

const (
	signpostEvery = 1 << 20
	// keptBuffer is the largest that is kept for the next batch.
	keptBuffer = 2 << 20
)

type stream struct {
	name string

	// syncing comes before writing. Batches are written during a sync, and share the next.
	syncing, writing lock
	file             vfs.File // nil until a batch comes; changed under writing, and closed under both
	buf              []byte
	written          extent
	size             int64 // of the file, with its zeros
	named            bool  // its name is durable; under syncing

	mu      sync.Mutex
	durable extent
	head    []byte
	posts   []signpost
	room    int64 // what it has of the budget
	damaged bool
	dropped int64 // its place among the dropped, from 1
	broken  error // why it takes nothing more
}

func newStream(name string) *stream {
	return &stream{name: name, syncing: make(lock, 1), writing: make(lock, 1)}
}

func (s *stream) info() Info {
	s.mu.Lock()
	defer s.mu.Unlock()
	return Info{Stream: s.name, Head: bytes.Clone(s.head), Note: bytes.Clone(s.durable.note), Length: s.durable.length,
		Bytes: s.room, Dropped: s.dropped > 0, Damaged: s.damaged}
}

func (s *stream) state() (durable extent, broken error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.durable, s.broken
}

func (s *stream) refuse(why error) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.broken = why
	return why
}

// advance takes note of a frame that is in the file.
func (s *stream) advance(f frame, end int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f.first == 0 && len(f.entries) > 0 {
		s.head = bytes.Clone(f.entries[0])
	}
	if len(s.posts) == 0 || f.offset >= s.posts[len(s.posts)-1].offset+signpostEvery {
		s.posts = append(s.posts, signpost{f.offset, f.first})
	}
	if len(f.note) > 0 {
		s.written.note = bytes.Clone(f.note)
	}
	s.written.end, s.written.length = end, f.first+uint64(len(f.entries))
}

// recover finds where a file ends, wipes what a power cut has left beyond that, and makes the rest durable.
func (s *stream) recover(file vfs.File, size int64) error {
	var (
		scan   = scanner{file: disk.Glean(file), limit: size}
		gaps   []extent // what came before each
		synced int64
		reach  int64 // of the last frame
	)
	for f, ok := scan.next(); ok; f, ok = scan.next() {
		if f.offset != s.written.end {
			gaps = append(gaps, s.written)
		}
		synced = max(synced, f.synced)
		if f.size == 0 {
			s.advance(f, f.offset)
		} else {
			s.advance(f, f.end())
		}
		reach = f.end()
	}
	if scan.err != nil {
		return scan.err
	}
	if torn := slices.IndexFunc(gaps, func(before extent) bool { return before.end >= synced }); torn >= 0 {
		s.written, gaps = gaps[torn], gaps[:torn]
	} else {
		reach = 0
	}
	s.posts = slices.DeleteFunc(s.posts, func(p signpost) bool { return p.offset >= s.written.end })
	s.durable, s.damaged, s.size, s.room, s.named = s.written, len(gaps) > 0, size, size, true
	for at := s.written.end; at < reach; at += roomStep {
		if _, err := file.WriteAt(zeros[:min(roomStep, reach-at)], at); err != nil {
			return err
		}
	}
	if err := writeAgain(file, synced, s.written.end); err != nil {
		return err
	}
	return file.SyncData()
}

// writeAgain is for what is not known to have been synced. After a failed sync the kernel still shows that, but takes it for written.
func writeAgain(file vfs.File, from, to int64) error {
	part := make([]byte, min(roomStep, max(0, to-from)))
	for ; from < to; from += roomStep {
		part = part[:min(roomStep, to-from)]
		if _, err := disk.Glean(file).ReadAt(part, from); err != nil {
			return err
		}
		if _, err := file.WriteAt(part, from); err != nil {
			return err
		}
	}
	return nil
}

// write is called under writing.
func (s *stream) write(f *Folder, b *Batch) (end int64, err error) {
	durable, broken := s.state()
	if broken != nil {
		return 0, broken
	} else if b.At != s.written.length {
		return 0, &LengthError{s.written.length}
	}
	h := header{offset: s.written.end, synced: durable.end, first: b.At}
	if s.buf = makeFrame(s.buf, h, b.Note, b.Entries); cap(s.buf) > keptBuffer {
		defer func() { s.buf = nil }()
	}
	end = h.offset + int64(len(s.buf))
	if err := f.makeRoom(s, end+int64(headerSize)); err != nil {
		return 0, err
	}
	if s.file == nil {
		if s.file, err = f.fs.OpenReadWrite(f.path(s.name, liveSuffix), vfs.WriteCategoryUnspecified); err != nil {
			s.file = nil
			return 0, fullIfNoSpace(err)
		}
	}
	if _, err := s.file.WriteAt(s.buf, h.offset); err != nil {
		return 0, fullIfNoSpace(err)
	}
	s.zeroAhead(end)
	s.advance(frame{h, b.Note, b.Entries}, end)
	return end, nil
}

// zeros is never written to.
var zeros [roomStep]byte

// zeroAhead fills the stream's room, as a sync that finds its blocks there takes a third less time. A large batch would gain
// less than it costs to write them twice. See journal/stand-in-service.md.
func (s *stream) zeroAhead(end int64) {
	if end <= s.size {
		return
	}
	if s.size = end; len(s.buf) <= roomStep/4 {
		n, _ := s.file.WriteAt(zeros[:min(s.room-end, roomStep)], end) // without them, writes find their own room
		s.size += int64(n)
	}
}

func fullIfNoSpace(err error) error {
	if disk.NoSpace(err) {
		return fmt.Errorf("%w: %w", ErrFull, err)
	}
	return err
}

// sync returns once the file is durable up to an offset.
func (s *stream) sync(ctx context.Context, f *Folder, upTo int64) error {
	if err := s.syncing.Lock(ctx); err != nil {
		return err
	}
	defer s.syncing.Unlock()
	if durable, broken := s.state(); durable.end >= upTo {
		return nil
	} else if broken != nil {
		return broken
	}
	if err := s.writing.Lock(ctx); err != nil {
		return err
	}
	file, written := s.file, s.written
	s.writing.Unlock()
	if err := s.flush(f, file, written); err != nil {
		return err
	}
	select {
	case s.writing <- struct{}{}:
		s.markEnd(written.end)
		s.writing.Unlock()
	default: // a frame is being written, and its own sync will leave a mark
	}
	return nil
}

// flush is called under syncing. A sync that has failed is never tried again: the next might pass over what that lost.
func (s *stream) flush(f *Folder, file vfs.File, written extent) error {
	err := file.SyncData()
	if err == nil && !s.named {
		err = disk.SyncDir(f.fs, f.dir)
	}
	if err != nil {
		return s.refuse(fmt.Errorf("syncing %s: %w", f.path(s.name, liveSuffix), err))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.durable, s.named = written, true
	return nil
}

// markEnd lets damage to the last batch be told from a torn write, once the mark has found its own way to the disk.
func (s *stream) markEnd(synced int64) {
	var mark [headerSize]byte
	header{offset: s.written.end, synced: synced, first: s.written.length}.put(mark[:])
	_, _ = s.file.WriteAt(mark[:], s.written.end) // nothing rests on it
}

// still runs something while the stream is neither written nor synced.
func (s *stream) still(ctx context.Context, do func() error) error {
	for _, l := range []lock{s.syncing, s.writing} {
		if err := l.Lock(ctx); err != nil {
			return err
		}
		defer l.Unlock()
	}
	return do()
}

// shut is called while it is still.
func (s *stream) shut(why error) (err error) {
	if s.file != nil {
		err = s.file.Close()
	}
	s.file, s.buf = nil, nil
	_ = s.refuse(why)
	return err
}

func (s *stream) read(ctx context.Context, file vfs.File, from uint64, visit func(uint64, []byte) error) error {
	s.mu.Lock()
	durable := s.durable
	scan := scanner{file: disk.Glean(file), limit: durable.end}
	if after, _ := slices.BinarySearchFunc(s.posts, from, func(p signpost, i uint64) int { return cmp.Compare(p.first, i) }); after > 0 {
		scan.at = s.posts[after-1].offset
	}
	s.mu.Unlock()
	var visited uint64
	for f, ok := scan.next(); ok; f, ok = scan.next() {
		for i, entry := range f.entries {
			if index := f.first + uint64(i); index >= from {
				visited++
				if err := visit(index, entry); err != nil {
					return err
				}
			}
		}
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
	}
	if scan.err != nil || from >= durable.length || visited == durable.length-from {
		return scan.err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.damaged = true
	return fmt.Errorf("%w: %s lacks %d entries", ErrDamaged, s.name, durable.length-from-visited)
}
