package meta

import (
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// stopAtFailures has a call that fails stop the store on the spot, until Opened is called. A start can't leave that to Pebble.
// It repeats a failed flush for ever. It panics at a failed sync of the folder, and if it gives up opening after a flush,
// as that starts work in the background. A panic would end the process with no plain error, or pass for damage.
func (db *DB) stopAtFailures(p *pebble.Options) {
	p.FS = &checkedFS{p.FS, db} // a pointer, as Pebble compares file systems when it takes a table
}

// Opened ends a start. From then on Pebble deals with the failed calls that it can survive.
func (db *DB) Opened() { db.opened.Store(true) }

// checkedFS checks the outcome of each call that can fail an opening, once that has read what it needs.
type checkedFS struct {
	vfs.FS
	db *DB
}

// stop returns only if there is no error.
func (c checkedFS) stop(err error) error {
	if err != nil {
		c.db.o.Fatal(err)
	}
	return nil
}

func (c checkedFS) check(err error) error {
	if c.db.opened.Load() {
		return err
	}
	return c.stop(err)
}

// log stops even a store that is open, as Pebble panics if it can't start a log.
func (c checkedFS) log(f vfs.File, err error) (vfs.File, error) {
	_ = c.stop(err)
	log := &checkedLog{stop: c.stop}
	log.File = checkedFile{f, func(err error) error {
		if err != nil {
			log.failed.Store(new(err))
		}
		return c.check(err)
	}}
	return log, nil
}

// checkedLog never returns from closing a log that has failed. Pebble does that to start the next, and would panic.
type checkedLog struct {
	vfs.File
	stop   func(error) error
	failed atomic.Pointer[error]
}

func (l *checkedLog) Close() error {
	_ = l.File.Close() // which notes its error
	if err := l.failed.Load(); err != nil {
		return l.stop(*err)
	}
	return nil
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
	if strings.HasSuffix(name, logSuffix) {
		return c.log(c.FS.Create(name, category))
	}
	return c.file(c.FS.Create(name, category))
}

func (c checkedFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return c.log(c.FS.ReuseForWrite(from, to, category))
}

// OpenDir keeps the database's own folder checked for good, as Pebble panics if that fails to sync when it starts a log.
func (c checkedFS) OpenDir(name string) (vfs.File, error) {
	f, err := c.FS.OpenDir(name)
	if err != nil || c.db.opened.Load() {
		return c.file(f, err)
	}
	return checkedFile{f, c.stop}, nil
}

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

func (f checkedFile) Sync() error     { return f.check(f.File.Sync()) }
func (f checkedFile) SyncData() error { return f.check(f.File.SyncData()) }
func (f checkedFile) Close() error    { return f.check(f.File.Close()) }
