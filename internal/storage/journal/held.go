package journal

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/support/bufferpool"
)

// mostHeld is how much of a log is kept in memory before it is made durable unasked.
const mostHeld = 4 << 20

// Watch implements Writer.
func (j *Ring) Watch(fsys vfs.FS, dir string) vfs.FS { return holdingFS{fsys, dir, j} }

// holdingFS gives Pebble a heldLog for each log in a folder.
type holdingFS struct {
	vfs.FS
	dir string
	j   *Ring
}

func (h holdingFS) Unwrap() vfs.FS { return h.FS }

func (h holdingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := h.FS.Create(name, category)
	return h.hold(name, f, err)
}

func (h holdingFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := h.FS.ReuseForWrite(from, to, category)
	return h.hold(to, f, err)
}

func (h holdingFS) hold(name string, f vfs.File, err error) (vfs.File, error) {
	number, isLog := meta.LogNumber(h.PathBase(name))
	if err != nil || !isLog || h.PathDir(name) != h.dir { // a checkpoint has logs too
		return f, err
	}
	l := &heldLog{File: f, j: h.j, tail: ring.Tail{Kind: ring.OfLog, File: uint64(number)}}
	h.j.log.Store(l)
	return l, nil
}

// A heldLog is one of Pebble's, which has one open at a time, and makes one call at a time. While a body waits for its frame, so do the bytes behind it.
type heldLog struct {
	vfs.File
	j     *Ring
	tail  ring.Tail // of what is durable
	held  []byte    // the rest
	given int       // how much of that the file has

	unsynced atomic.Bool // some of the file is durable only in the ring
	closed   bool        // guarded by Ring.syncing
}

func (l *heldLog) Write(p []byte) (int, error) {
	l.j.show(meta.LogWrite{Log: uint32(l.tail.File), Data: p})
	if l.held = append(bufferpool.Grow(l.held, len(p)), p...); len(l.held) >= mostHeld {
		return len(p), l.Sync()
	} else if l.j.settler.waiting.Load() == 0 {
		return len(p), l.j.check(l.write())
	}
	return len(p), nil
}

func (l *heldLog) Sync() error {
	if err := l.j.broken.Load(); err != nil {
		return *err
	}
	return l.j.check(l.j.commit(l))
}

func (l *heldLog) SyncData() error { return l.Sync() }

func (l *heldLog) SyncTo(int64) (fullSync bool, _ error) { return false, nil }

func (l *heldLog) Close() error {
	var err error
	if len(l.held) > 0 {
		err = l.Sync()
	}
	l.j.syncing.Lock()
	defer l.j.syncing.Unlock()
	err = errors.Join(err, l.settle())
	l.closed = true
	return errors.Join(err, l.File.Close())
}

// write passes the file those of the held bytes that it lacks.
func (l *heldLog) write() error {
	if err := l.j.broken.Load(); err != nil { // the bodies ahead of them may be lost
		return *err
	} else if l.given == len(l.held) {
		return nil
	}
	data := append(bufferpool.Get(len(l.held) - l.given)[:0], l.held[l.given:]...) // a write may change its bytes
	defer bufferpool.Put(data)
	_, err := l.File.Write(data)
	l.given = len(l.held)
	l.unsynced.Store(true)
	return err
}

// release is write, for bytes that are durable or about to be.
func (l *heldLog) release() error {
	err := l.write()
	l.tail.Advance(l.held)
	bufferpool.Put(l.held)
	l.held, l.given = nil, 0
	return err
}

// writeAndSync needs Ring.syncing, like settle.
func (l *heldLog) writeAndSync() error {
	if err := l.release(); err != nil {
		return err
	}
	return l.settle()
}

// settle makes what the file has been given durable there.
func (l *heldLog) settle() error {
	if err := l.j.broken.Load(); err != nil {
		return *err
	} else if l.closed || !l.unsynced.Swap(false) {
		return nil
	}
	return l.j.check(l.File.SyncData())
}

// check makes a failure final. Unless a sync is waiting, Pebble would only panic in some later commit.
func (j *Ring) check(err error) error {
	if err != nil && j.broken.CompareAndSwap(nil, &err) {
		j.owner.Fail(fmt.Errorf("the metadata store failed: %w", err))
	}
	return err
}
