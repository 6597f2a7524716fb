package disk

import (
	"errors"
	"hash/crc32"
	"io"
	"io/fs"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Audit remembers what has been written to some files, so that they can be checked while they grow.
// Their own checksums would not do: to a reader, a log that is damaged is one that ends there.
type Audit struct {
	covers func(name string) bool

	mu    sync.Mutex
	files map[string]*written
}

// written describes all that a file has been given.
type written struct {
	size int64
	sum  uint32
}

// NewAudit returns one for the files with certain names, which must only be appended to.
func NewAudit(covers func(name string) bool) *Audit {
	return &Audit{covers: covers, files: map[string]*written{}}
}

// Wrap returns the file system through which those files must be written.
func (a *Audit) Wrap(fsys vfs.FS) vfs.FS { return auditedFS{fsys, a} }

// Forget leaves a file out from now on.
func (a *Audit) Forget(name string) {
	a.mu.Lock()
	defer a.mu.Unlock()
	delete(a.files, name)
}

// Spoilt reads the files, and returns the names of those that are damaged, cut short or missing.
func (a *Audit) Spoilt(fsys vfs.FS) (names []string, err error) {
	a.mu.Lock()
	files := maps.Clone(a.files)
	a.mu.Unlock()
	for _, name := range slices.Sorted(maps.Keys(files)) {
		a.mu.Lock()
		want := *files[name]
		a.mu.Unlock()
		sound, err := want.matches(fsys, name)
		if err != nil {
			return nil, err
		}
		a.mu.Lock()
		if !sound && a.files[name] == files[name] { // or else it has been removed or reused meanwhile
			names = append(names, name)
		}
		a.mu.Unlock()
	}
	return names, nil
}

func (w written) matches(fsys vfs.FS, name string) (bool, error) {
	f, err := fsys.Open(name)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	defer f.Close()
	DropCache(f)
	sum := crc32.New(castagnoli)
	size, err := io.Copy(sum, io.LimitReader(Insistent{f}, w.size))
	if Unreadable(err) {
		return false, nil
	}
	return written{size, sum.Sum32()} == w, err
}

// auditedFS forgets a name before its file changes, and learns it only afterwards.
type auditedFS struct {
	vfs.FS
	audit *Audit
}

func (a auditedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	a.audit.Forget(name)
	f, err := a.FS.Create(name, category)
	return a.follow(name, f, err)
}

func (a auditedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	a.audit.Forget(from)
	f, err := a.FS.ReuseForWrite(from, to, category)
	return a.follow(to, f, err)
}

// Open lets a log be read only as far as it has been written by now. Its file may be longer. A reader that passed
// the end, and was then overtaken by the writer, would find a hole that looks like damage.
func (a auditedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := a.FS.Open(name, opts...)
	a.audit.mu.Lock()
	defer a.audit.mu.Unlock()
	w := a.audit.files[name]
	if err != nil || w == nil || !isLog(name) {
		return f, err
	}
	return logSoFar{f, io.LimitReader(f, w.size)}, nil
}

type logSoFar struct {
	vfs.File
	written io.Reader
}

func (l logSoFar) Read(p []byte) (int, error) { return l.written.Read(p) }

func (a auditedFS) follow(name string, f vfs.File, err error) (vfs.File, error) {
	if err != nil || !a.audit.covers(name) {
		return f, err
	}
	w := new(written)
	a.learn(name, w)
	return auditedFile{f, a.audit, w}, nil
}

func (a auditedFS) learn(name string, w *written) {
	a.audit.mu.Lock()
	defer a.audit.mu.Unlock()
	a.audit.files[name] = w
}

func (a auditedFS) Rename(from, to string) error {
	a.audit.mu.Lock()
	w := a.audit.files[from]
	delete(a.audit.files, from)
	delete(a.audit.files, to)
	a.audit.mu.Unlock()
	err := a.FS.Rename(from, to)
	if err == nil && w != nil && a.audit.covers(to) {
		a.learn(to, w)
	}
	return err
}

func (a auditedFS) Remove(name string) error {
	a.audit.Forget(name)
	return a.FS.Remove(name)
}

func (a auditedFS) Unwrap() vfs.FS { return a.FS }

type auditedFile struct {
	vfs.File
	audit *Audit
	so    *written
}

func (f auditedFile) Write(p []byte) (int, error) {
	sum := crc32.Update(f.so.sum, castagnoli, p) // first, as a write may change p
	n, err := f.File.Write(p)
	if n < len(p) {
		sum = crc32.Update(f.so.sum, castagnoli, p[:n])
	}
	f.audit.mu.Lock()
	defer f.audit.mu.Unlock()
	*f.so = written{f.so.size + int64(n), sum}
	return n, err
}
