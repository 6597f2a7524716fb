package standin

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A stream's file has its name and one of these.
const (
	liveSuffix    = ".stream"
	droppedSuffix = ".dropped" // one frame, with the head and the note; its first is the length, and its synced the order of dropping
	draftSuffix   = ".new"     // disk.ReplaceFile's
)

const (
	// roomStep is how much of the budget a stream takes at once, and so how often the disk is asked what it has left.
	// Most streams are short, and never need more than the first.
	firstRoom, roomStep = 64 << 10, 256 << 10
	// A folder leaves a tenth of its disk to others, or this much if that is less.
	mostLeftFree  = 2 << 30
	refusedLeeway = 8 * firstRoom
)

// A Folder is a Keeper on a disk, with a file for each stream. Only one may have a folder open.
type Folder struct {
	fs        vfs.FS
	dir       string
	neighbour func() int64 // see ShareDisk

	mu           sync.Mutex
	streams      map[string]*stream
	used, budget int64
	drops        int64
	closed       bool
}

// OpenFolder makes the folder if need be, and reads all that is in it. Its streams may take a budget of bytes.
func OpenFolder(fsys vfs.FS, dir string, budget int64) (*Folder, error) {
	if err := disk.MakeDir(fsys, dir); err != nil {
		return nil, err
	}
	names, err := fsys.List(dir)
	if err != nil {
		return nil, err
	}
	f := &Folder{fs: fsys, dir: dir, budget: budget, streams: map[string]*stream{}}
	slices.Sort(names) // a stream's dropped file comes before the one that it has replaced
	for _, file := range names {
		if err := f.load(file); err != nil {
			return nil, fmt.Errorf("%s: %w", f.path(file, ""), err)
		}
	}
	return f, disk.SyncDir(fsys, dir)
}

func (f *Folder) path(stream, suffix string) string { return f.fs.PathJoin(f.dir, stream+suffix) }

func (f *Folder) load(file string) (err error) {
	suffix := path.Ext(file)
	s := newStream(strings.TrimSuffix(file, suffix))
	switch {
	case strings.HasSuffix(file, droppedSuffix+draftSuffix):
	case !streamName.MatchString(s.name) || suffix != liveSuffix && suffix != droppedSuffix:
		return nil // another's
	case suffix == droppedSuffix:
		err = f.loadDropped(s)
	case f.streams[s.name] == nil:
		err = f.loadLive(s)
	}
	if err != nil {
		return err
	}
	if s.durable.length == 0 {
		return f.fs.Remove(f.path(file, ""))
	}
	f.streams[s.name], f.used, f.drops = s, f.used+s.room, max(f.drops, s.dropped)
	return nil
}

func (f *Folder) loadLive(s *stream) error {
	file, err := f.fs.OpenReadWrite(f.path(s.name, liveSuffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return s.recover(file, info.Size())
}

func (f *Folder) loadDropped(s *stream) error {
	data, _, err := disk.GleanFile(f.fs, f.path(s.name, droppedSuffix))
	scan := scanner{file: bytes.NewReader(data), limit: int64(len(data))}
	if only, ok := scan.next(); ok && len(only.entries) == 1 {
		s.head, s.durable = bytes.Clone(only.entries[0]), extent{length: only.first, note: bytes.Clone(only.note)}
		s.dropped, s.broken = max(only.synced, 1), ErrDropped
	}
	return err
}

// Usage returns how many bytes the streams take, and may take.
func (f *Folder) Usage() (used, budget int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.used, f.budget
}

// SetBudget evicts nothing.
func (f *Folder) SetBudget(budget int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.budget = budget
}

// makeRoom lets a stream's file grow to a size. It is called under the stream's writing.
func (f *Folder) makeRoom(s *stream, size int64) error {
	if size <= s.room {
		return nil
	}
	more := (size+roomStep-1)/roomStep*roomStep - s.room
	if size <= firstRoom {
		more = firstRoom - s.room
	}
	var leeway int64
	if strings.HasSuffix(s.name, RefusedSuffix) && size <= firstRoom {
		leeway = refusedLeeway
	}
	if f.roomOnDisk()+leeway < more {
		return fmt.Errorf("%w: the disk of %s has only the room left that others need", ErrFull, f.dir)
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.used+more > f.budget+leeway {
		return fmt.Errorf("%w: %s may hold %d MiB", ErrFull, f.dir, f.budget>>20)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	f.used, s.room = f.used+more, s.room+more
	return nil
}

func (f *Folder) find(name string, create bool) (*stream, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	switch {
	case f.closed:
		return nil, ErrClosed
	case f.streams[name] != nil:
	case !create:
		return nil, ErrNoStream
	case len(f.streams) >= MaxStreams:
		return nil, fmt.Errorf("%w: %s has %d streams", ErrFull, f.dir, len(f.streams))
	default:
		f.streams[name] = newStream(name)
	}
	return f.streams[name], nil
}

// forget removes a stream and its file.
func (f *Folder) forget(s *stream, suffix string) error {
	err := f.fs.Remove(f.path(s.name, suffix))
	f.mu.Lock()
	defer f.mu.Unlock()
	if f.streams[s.name] == s {
		delete(f.streams, s.name)
		f.used -= s.info().Bytes
	}
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	return err
}

// Begin implements Keeper. It writes, and wait syncs.
func (f *Folder) Begin(ctx context.Context, b Batch) (wait func() error) {
	if err := b.check(); err != nil {
		return failed(err)
	}
	s, err := f.find(b.Stream, b.At == 0)
	if errors.Is(err, ErrNoStream) {
		return failed(&LengthError{})
	} else if err != nil {
		return failed(err)
	}
	if b.At == 0 {
		s.writing <- struct{}{} // whatever the context says, a stream that we have made must not be left empty
	} else if err := s.writing.Lock(ctx); err != nil {
		return failed(err)
	}
	defer s.writing.Unlock()
	end, err := s.write(f, &b)
	if err == nil {
		return func() error { return s.sync(ctx, f, end) }
	}
	if _, broken := s.state(); broken == nil && s.written.length == 0 { // so no sync is under way either
		_ = s.shut(err)
		_ = f.forget(s, liveSuffix) // the next start removes an empty one
	}
	return failed(err)
}

func (f *Folder) all() []*stream {
	f.mu.Lock()
	defer f.mu.Unlock()
	return slices.SortedFunc(maps.Values(f.streams), func(a, b *stream) int { return cmp.Compare(a.name, b.name) })
}

// List implements Keeper. Of the disk it asks only whether the files are still there.
func (f *Folder) List(context.Context) (list []Info, err error) {
	if _, err := f.find("", false); errors.Is(err, ErrClosed) {
		return nil, err
	}
	for _, s := range f.all() {
		if s.info().Length > 0 {
			f.lookFor(s)
			list = append(list, s.info())
		}
	}
	return list, nil
}

// lookFor takes a stream for damaged if somebody has deleted its file. Appends to the open file would go on succeeding.
func (f *Folder) lookFor(s *stream) (deleted bool) {
	if s.info().Dropped {
		return false
	}
	if _, err := f.fs.Stat(f.path(s.name, liveSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return false
	}
	_ = disk.MakeDir(f.fs, f.dir) // if that fails, so does the next stream
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.dropped > 0 { // just now
		return false
	}
	s.damaged, s.broken = true, cmp.Or(s.broken, ErrDamaged)
	return true
}

// Read implements Keeper.
func (f *Folder) Read(ctx context.Context, name string, from uint64, visit func(uint64, []byte) error) error {
	s, err := f.find(name, false)
	if err != nil {
		return err
	}
	file, err := f.fs.Open(f.path(name, liveSuffix))
	if err == nil {
		defer file.Close()
	}
	if err != nil && f.lookFor(s) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	} else if s.info().Dropped {
		return ErrDropped
	} else if err != nil {
		return err
	}
	return s.read(ctx, file, from, visit)
}

// Drop implements Keeper.
func (f *Folder) Drop(ctx context.Context, name string, length uint64) error {
	s, err := f.find(name, false)
	if err != nil {
		return err
	}
	if err := s.still(ctx, func() error { return f.drop(s, length) }); err != nil {
		return err
	}
	return errors.Join(f.trim(name), disk.SyncDir(f.fs, f.dir))
}

func (f *Folder) drop(s *stream, length uint64) error {
	last, broken := s.state()
	if errors.Is(broken, ErrClosed) {
		return broken
	} else if broken == nil && s.written.end > last.end { // a batch that has been begun counts
		if err := s.flush(f, s.file, s.written); err != nil {
			return err
		}
		last = s.written
	}
	if length == 0 || last.length != length {
		return &LengthError{last.length}
	}
	if !errors.Is(broken, ErrDropped) {
		f.mu.Lock()
		f.drops++
		order := f.drops
		f.mu.Unlock()
		rest := makeFrame(nil, header{first: length, synced: order}, last.note, [][]byte{s.head})
		if err := disk.ReplaceFile(f.fs, f.path(s.name, droppedSuffix), string(rest)); err != nil {
			return err
		}
		_ = s.shut(ErrDropped) // nothing in it matters now
		s.mu.Lock()
		s.dropped, s.posts, s.damaged = order, nil, false
		s.mu.Unlock()
	}
	if err := disk.SyncDir(f.fs, f.dir); err != nil {
		return err
	}
	if err := f.fs.Remove(f.path(s.name, liveSuffix)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	f.used, s.room = f.used-s.room, 0
	return nil
}

// trim forgets the oldest of the dropped streams that are named like one. So one side's never crowd out the other's.
func (f *Folder) trim(like string) (err error) {
	family, _, _ := strings.Cut(like, "-")
	byOrder := map[int64]*stream{}
	for _, s := range f.all() {
		s.mu.Lock()
		if its, _, _ := strings.Cut(s.name, "-"); its == family && s.dropped > 0 && s.room == 0 {
			byOrder[s.dropped] = s
		}
		s.mu.Unlock()
	}
	orders := slices.Sorted(maps.Keys(byOrder))
	for _, order := range orders[:max(0, len(orders)-KeptDropped)] {
		err = errors.Join(err, f.forget(byOrder[order], droppedSuffix))
	}
	return err
}

// Close waits for the writes and syncs that are under way.
func (f *Folder) Close() (err error) {
	f.mu.Lock()
	f.closed = true
	f.mu.Unlock()
	for _, s := range f.all() {
		err = errors.Join(err, s.still(context.Background(), func() error { return s.shut(ErrClosed) }))
	}
	return err
}

// ForgetDropped empties a folder that nobody uses any more, unless it has a stream that has not been dropped.
func ForgetDropped(root *os.Root, dir string) error {
	files, err := fs.ReadDir(root.FS(), dir)
	if err != nil || slices.ContainsFunc(files, func(f fs.DirEntry) bool { return path.Ext(f.Name()) == liveSuffix }) {
		return err
	}
	for _, f := range files {
		if path.Ext(f.Name()) == droppedSuffix {
			err = errors.Join(err, root.Remove(path.Join(dir, f.Name())))
		}
	}
	return err
}
