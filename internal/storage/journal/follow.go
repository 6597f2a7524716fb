package journal

import (
	"bytes"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/meta"
)

// A tap keeps in memory what has gone into Pebble's log since its feed was last called.
type tap struct {
	wanted  func(waiting, added int) bool
	decoder meta.LogDecoder

	mu     sync.Mutex // Pebble's writer takes it, so it is never held for long
	writes []meta.LogWrite
	size   int
}

// Follow implements Journal.
func (j *PebbleLog) Follow(wanted func(waiting, added int) bool) Feed {
	t := &tap{wanted: wanted}
	j.tap.Store(t)
	return t.feed
}

func (t *tap) feed() (batches [][]byte, unbroken bool) {
	t.mu.Lock()
	writes := t.writes
	t.writes, t.size = nil, 0
	t.mu.Unlock()
	return t.decoder.Batches(writes)
}

// keep reports false if the tap must end.
func (t *tap) keep(w meta.LogWrite) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if !t.wanted(t.size, len(w.Data)) {
		return false
	}
	t.writes, t.size = append(t.writes, w), t.size+len(w.Data)
	return true
}

// Watch implements Writer.
func (j *PebbleLog) Watch(fsys vfs.FS, dir string) vfs.FS { return tappedFS{fsys, dir, j} }

// tappedFS shows the tap, if there is one, what is written to the logs.
type tappedFS struct {
	vfs.FS
	dir string
	j   *PebbleLog
}

func (t tappedFS) Unwrap() vfs.FS { return t.FS }

func (t tappedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := t.FS.Create(name, category)
	return t.follow(name, f, err)
}

func (t tappedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := t.FS.ReuseForWrite(from, to, category)
	return t.follow(to, f, err)
}

func (t tappedFS) follow(name string, f vfs.File, err error) (vfs.File, error) {
	number, isLog := meta.LogNumber(t.PathBase(name))
	if err != nil || !isLog || t.PathDir(name) != t.dir { // a checkpoint has logs too
		return f, err
	}
	return tappedLog{f, t.j, number}, nil
}

type tappedLog struct {
	vfs.File
	j      *PebbleLog
	number uint32
}

func (l tappedLog) Write(p []byte) (int, error) {
	t := l.j.tap.Load()
	if t != nil && !t.keep(meta.LogWrite{Log: l.number, Data: bytes.Clone(p)}) {
		l.j.tap.CompareAndSwap(t, nil)
	}
	return l.File.Write(p)
}
