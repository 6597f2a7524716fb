package disk

import (
	"runtime"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// suspect is how long a call must have taken before it is worth asking whether the disk or the processors are to blame.
const suspect = 100 * time.Millisecond

// Watch times the calls to a disk that are under way. Each counts by itself, whatever else finishes meanwhile:
// a disk whose reads hang still takes writes into its cache, and still serves what is cached. The zero Watch is ready.
type Watch struct {
	mu     sync.Mutex
	began  []time.Time // zero in the slots that are free
	free   []int
	queued time.Time // since when the goroutine that measures the wait for a processor has waited, or zero
	moved  time.Time // when the last call ended that had had to wait
}

// Begin notes the start of a call, and returns what End needs.
func (w *Watch) Begin() (slot int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if last := len(w.free) - 1; last >= 0 {
		slot, w.free = w.free[last], w.free[:last]
	} else {
		slot, w.began = len(w.began), append(w.began, time.Time{})
	}
	w.began[slot] = time.Now()
	return slot
}

// End notes that the call has returned.
func (w *Watch) End(slot int) {
	w.mu.Lock()
	defer w.mu.Unlock()
	if now := time.Now(); now.Sub(w.began[slot]) >= suspect {
		w.moved = now
	}
	w.began[slot], w.free = time.Time{}, append(w.free, slot)
}

// Quiet returns how long ago the last slow call ended. That tells a long queue from a hang, in which only the cache answers.
func (w *Watch) Quiet() time.Duration {
	w.mu.Lock()
	defer w.mu.Unlock()
	return time.Since(w.moved)
}

// Stalled returns how long the oldest call has taken so far.
//
// On a starved machine a call that has returned can wait seconds for a processor, and load must not pass for
// a hung disk. So another goroutine joins the back of that queue, and the time that it waits there is left out.
func (w *Watch) Stalled() (longest time.Duration) {
	w.mu.Lock()
	defer w.mu.Unlock()
	asOf := w.queued
	if asOf.IsZero() {
		asOf = time.Now()
	}
	for _, began := range w.began {
		if !began.IsZero() {
			longest = max(longest, asOf.Sub(began))
		}
	}
	if longest >= suspect && w.queued.IsZero() {
		w.queued = asOf
		go w.queue()
	}
	return longest
}

func (w *Watch) queue() {
	runtime.Gosched()
	w.mu.Lock()
	defer w.mu.Unlock()
	w.queued = time.Time{}
}

// Reads returns a file system whose reads the watch times.
func (w *Watch) Reads(fs vfs.FS) vfs.FS { return timedFS{fs, w} }

type timedFS struct {
	vfs.FS
	watch *Watch
}

func (fs timedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	defer fs.watch.End(fs.watch.Begin())
	f, err := fs.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	return timedFile{f, fs.watch}, nil
}

func (fs timedFS) Stat(name string) (vfs.FileInfo, error) {
	defer fs.watch.End(fs.watch.Begin())
	return fs.FS.Stat(name)
}

func (fs timedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	defer fs.watch.End(fs.watch.Begin())
	return fs.FS.GetDiskUsage(path)
}

func (fs timedFS) Unwrap() vfs.FS { return fs.FS }

type timedFile struct {
	vfs.File
	watch *Watch
}

func (f timedFile) Read(p []byte) (int, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.Read(p)
}

func (f timedFile) ReadAt(p []byte, offset int64) (int, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.ReadAt(p, offset)
}

func (f timedFile) Stat() (vfs.FileInfo, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.Stat()
}

func (f timedFile) Prefetch(offset, length int64) error {
	defer f.watch.End(f.watch.Begin())
	return f.File.Prefetch(offset, length)
}
