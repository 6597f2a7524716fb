package segment

import (
	"errors"
	"io"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// ErrAway is the error of a call to a volume that is missing. It says nothing of the file.
var ErrAway = errors.New("its volume is missing")

const (
	// HungAfter is how long a call to a volume may take. Linux gives a disk half of that before it resets it.
	HungAfter = time.Minute
	// lastChance is for a call that ends while the whole process is paused, or that began just before another was given up.
	lastChance = time.Second
)

// A call that is given up may still use its memory at any time. So it gets a copy, which the last of the two gives back.
var gateBuffers = [...]*hugeBuffers{{size: hugePageSize, count: 32}, {size: 9 * hugePageSize, count: 4}}

// A Gate is the way to a volume that the server can do without. No call hangs there, and the loss of
// the whole volume never passes for that of a file: both are ErrAway. See journal/a-volume-may-die.md.
type Gate struct {
	// Gone, if set, is asked after a call has failed as it would on a volume that has gone, and told when one has hung.
	Gone func(hung bool) bool

	mu      sync.Mutex
	stuck   int           // calls that have been given up, and have yet to end
	hung    chan struct{} // is closed while there are any
	closing []io.Closer   // once they have, so that none finds its descriptor reused
}

// Do runs a call, which must touch nothing of the caller's unless Do returns its result.
func (g *Gate) Do(call func() error) error {
	_, err := pass(g, func() (struct{}, error) { return struct{}{}, call() })
	return err
}

// Bounded is Do for a call with a result, and does not ask Gone.
func Bounded[T any](g *Gate, call func() (T, error)) (none T, _ error) {
	g.mu.Lock()
	if g.hung == nil {
		g.hung = make(chan struct{})
	}
	hung, stuck := g.hung, g.stuck > 0
	g.mu.Unlock()
	if stuck {
		return none, ErrAway
	}
	var result T
	var err error
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		result, err = call()
	}()
	timer := time.NewTimer(HungAfter)
	defer timer.Stop()
	select {
	case <-ended:
		return result, err
	case <-timer.C:
	case <-hung:
	}
	timer.Reset(lastChance)
	select {
	case <-ended:
		return result, err
	case <-timer.C:
	}
	g.giveUp(ended, func() any { return result })
	return none, ErrAway
}

func (g *Gate) giveUp(ended <-chan struct{}, result func() any) {
	g.mu.Lock()
	if g.stuck++; g.stuck == 1 {
		close(g.hung)
	}
	g.mu.Unlock()
	if g.Gone != nil {
		g.Gone(true)
	}
	go func() {
		<-ended
		var closing []io.Closer
		g.mu.Lock()
		if opened, is := result().(io.Closer); is {
			g.closing = append(g.closing, opened)
		}
		if g.stuck--; g.stuck == 0 {
			closing, g.closing, g.hung = g.closing, nil, make(chan struct{})
		}
		g.mu.Unlock()
		for _, file := range closing {
			_ = file.Close() // nobody counts on what was written there
		}
	}()
}

// Close closes a file, now or once no call hangs.
func (g *Gate) Close(file io.Closer) error {
	g.mu.Lock()
	stuck := g.stuck > 0
	if stuck {
		g.closing = append(g.closing, file)
	}
	g.mu.Unlock()
	if stuck {
		return nil
	}
	return g.Do(file.Close)
}

func pass[T any](g *Gate, call func() (T, error)) (T, error) {
	result, err := Bounded(g, call)
	if err != nil && g.Gone != nil && mayHaveGone(err) && g.Gone(false) {
		err = ErrAway
	}
	return result, err
}

func mayHaveGone(err error) bool {
	return err != io.EOF && err != ErrAway && !disk.NoSpace(err) && !disk.OutOfFiles(err) && !errors.Is(err, syscall.ENOMEM)
}

// Gated returns a file system whose calls go through the gate that a path has, if it has any.
func Gated(fsys vfs.FS, gateOf func(path string) *Gate) vfs.FS { return gatedFS{fsys, gateOf} }

type gatedFS struct {
	vfs.FS
	gateOf func(string) *Gate
}

func passAt[T any](f gatedFS, path string, call func() (T, error)) (T, error) {
	if g := f.gateOf(path); g != nil {
		return pass(g, call)
	}
	return call()
}

func (f gatedFS) do(path string, call func() error) error {
	if g := f.gateOf(path); g != nil {
		return g.Do(call)
	}
	return call()
}

func (f gatedFS) open(path string, call func() (vfs.File, error)) (vfs.File, error) {
	file, err := passAt(f, path, call)
	if g := f.gateOf(path); g != nil && err == nil {
		return gatedFile{file, g}, nil
	}
	return file, err
}

func (f gatedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.Create(name, category) })
}

func (f gatedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.Open(name, opts...) })
}

func (f gatedFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, opts ...vfs.OpenOption) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenReadWrite(name, category, opts...) })
}

func (f gatedFS) OpenDir(name string) (vfs.File, error) {
	return f.open(name, func() (vfs.File, error) { return f.FS.OpenDir(name) })
}

func (f gatedFS) Remove(name string) error {
	return f.do(name, func() error { return f.FS.Remove(name) })
}

func (f gatedFS) RemoveAll(name string) error {
	return f.do(name, func() error { return f.FS.RemoveAll(name) })
}

func (f gatedFS) Rename(from, to string) error {
	return f.do(from, func() error { return f.FS.Rename(from, to) })
}

func (f gatedFS) MkdirAll(dir string, perm os.FileMode) error {
	return f.do(dir, func() error { return f.FS.MkdirAll(dir, perm) })
}

func (f gatedFS) List(dir string) ([]string, error) {
	return passAt(f, dir, func() ([]string, error) { return f.FS.List(dir) })
}

func (f gatedFS) Stat(name string) (vfs.FileInfo, error) {
	return passAt(f, name, func() (vfs.FileInfo, error) { return f.FS.Stat(name) })
}

func (f gatedFS) GetDiskUsage(path string) (vfs.DiskUsage, error) {
	return passAt(f, path, func() (vfs.DiskUsage, error) { return f.FS.GetDiskUsage(path) })
}

func (f gatedFS) Unwrap() vfs.FS { return f.FS }

type gatedFile struct {
	vfs.File
	gate *Gate
}

// transfer runs a read or a write on a copy of p.
func (f gatedFile) transfer(p []byte, writes bool, call func([]byte) (int, error)) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	buffers := gateBuffers[0]
	if len(p) > buffers.size {
		buffers = gateBuffers[1]
	}
	own, release := buffers.get(int64(len(p)))
	if own = own[:len(p)]; writes {
		copy(own, p)
	}
	var claimed atomic.Int32 // counts the call's beginning, its end, and ours
	n, err := pass(f.gate, func() (int, error) {
		if claimed.Add(1) > 1 {
			return 0, ErrAway
		}
		defer func() {
			if claimed.Add(1) == 3 {
				release()
			}
		}()
		return call(own)
	})
	if !writes {
		copy(p, own[:max(n, 0)])
	}
	if claimed.Add(1) != 2 { // or else the call is still under way
		release()
	}
	return n, err
}

func (f gatedFile) Read(p []byte) (int, error)  { return f.transfer(p, false, f.File.Read) }
func (f gatedFile) Write(p []byte) (int, error) { return f.transfer(p, true, f.File.Write) }

func (f gatedFile) ReadAt(p []byte, at int64) (int, error) {
	return f.transfer(p, false, func(own []byte) (int, error) { return f.File.ReadAt(own, at) })
}

func (f gatedFile) WriteAt(p []byte, at int64) (int, error) {
	return f.transfer(p, true, func(own []byte) (int, error) { return f.File.WriteAt(own, at) })
}

func (f gatedFile) Stat() (vfs.FileInfo, error) { return pass(f.gate, f.File.Stat) }
func (f gatedFile) Sync() error                 { return f.gate.Do(f.File.Sync) }
func (f gatedFile) SyncData() error             { return f.gate.Do(f.File.SyncData) }
func (f gatedFile) Close() error                { return f.gate.Close(f.File) }

func (f gatedFile) SyncTo(length int64) (bool, error) {
	return pass(f.gate, func() (bool, error) { return f.File.SyncTo(length) })
}

func (f gatedFile) Preallocate(at, length int64) error {
	return f.gate.Do(func() error { return f.File.Preallocate(at, length) })
}

// Prefetch never asks Gone, which reads the disk: Pebble's returns an error even when it succeeds.
func (f gatedFile) Prefetch(at, length int64) error {
	_, err := Bounded(f.gate, func() (struct{}, error) { return struct{}{}, f.File.Prefetch(at, length) })
	return err
}
