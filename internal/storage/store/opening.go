package store

import (
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// openForWriting never lets Pebble give up once it has flushed the replayed log, as that starts work in the background.
// Pebble would close its caches under that work, and panic: in a goroutine of its own, or in place of the error, which would pass for damage.
// So from then on a failure stops the store where it happens, as it does in one that is open.
func (s *Store) openForWriting(dir string, o *pebble.Options) (*pebble.DB, error) {
	var flushed, opened atomic.Bool
	defer opened.Store(true)
	flushEnd := o.EventListener.FlushEnd
	o.EventListener.FlushEnd = func(info pebble.FlushInfo) {
		flushEnd(info)
		if info.Err == nil {
			flushed.Store(true)
		}
	}
	o.FS = checkedFS{o.FS, func(err error) error {
		if err != nil && flushed.Load() && !opened.Load() {
			pebbleLog{s}.Fatalf("%v", err)
		}
		return err
	}}
	return openPebble(dir, o)
}

// checkedFS passes check the outcome of each call that can fail that last part of an opening.
type checkedFS struct {
	vfs.FS
	check func(error) error
}

func (c checkedFS) file(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, c.check(err)
	}
	return checkedFile{f, c.check}, nil
}

func (c checkedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if category == disk.Compaction { // Pebble survives its failure, and on a full disk it must
		return c.FS.Create(name, category)
	}
	return c.file(c.FS.Create(name, category))
}

func (c checkedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.file(c.FS.ReuseForWrite(from, to, category))
}

func (c checkedFS) OpenDir(name string) (vfs.File, error) { return c.file(c.FS.OpenDir(name)) }

func (c checkedFS) Rename(from, to string) error { return c.check(c.FS.Rename(from, to)) }

func (c checkedFS) List(dir string) ([]string, error) {
	names, err := c.FS.List(dir)
	return names, c.check(err)
}

func (c checkedFS) Unwrap() vfs.FS { return c.FS }

type checkedFile struct {
	vfs.File
	check func(error) error
}

func (f checkedFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	return n, f.check(err)
}

func (f checkedFile) Sync() error  { return f.check(f.File.Sync()) }
func (f checkedFile) Close() error { return f.check(f.File.Close()) }
