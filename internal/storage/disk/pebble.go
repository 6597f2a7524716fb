package disk

import (
	"errors"
	"log/slog"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

const (
	// reserveLogs is as many as Pebble can start, with no flush, before it stalls all commits.
	reserveLogs = 3
	// someRoom is enough to go on with changes, which may be the deletions that make more.
	someRoom = 1 << 20
	// compactionPause follows one that found no room. Pebble would start the next at once.
	compactionPause = 2 * time.Second
	retryEvery      = 50 * time.Millisecond
	// filePatience is how long to wait for a descriptor. Not for ever: they may all be held by clients that wait for us.
	filePatience = 20 * time.Second
)

// Compaction is the category of the files that Pebble's compactions write.
const Compaction vfs.DiskWriteCategory = "pebble-compaction"

// Options says where a database lives.
type Options struct {
	FS  vfs.FS
	Dir string
	// Ballast is a file that is deleted when a write finds the disk full.
	Ballast string
	// MemTableSize is Pebble's, which bounds the length of a log.
	MemTableSize int64
	Log          *slog.Logger
	// Fatal, if set, is called instead of failing to start a log for want of a descriptor, at which Pebble would panic.
	Fatal func(error)
}

// PebbleFS is the file system to give Pebble, which takes a full disk as fatal.
//
// Here a write that finds no room waits for some. A flush can wait for long, but
// commits need a log. So each log gets all its blocks when it starts, from a reserve file if the disk has
// none left. A reserve changes only its name: blocks that were freed would go to whatever filled the disk.
//
// A sync is never tried again, whatever its error.
type PebbleFS struct {
	// Pulse beats with each write. Pebble waits for the disk every few MiB, so those stop soon after it does.
	Pulse Pulse
	// NoReuse has an old log deleted when its turn comes, with what it still holds.
	NoReuse atomic.Bool

	vfs.FS
	o Options

	waiting  atomic.Int64 // writes that have found no room
	started  atomic.Int64 // logs, since writes began to wait
	reserves atomic.Int64
	lean     atomic.Bool // the disk had no blocks for the latest new log
	copying  atomic.Bool // the file system copies a log's last block at each commit, so the blocks set aside are of no use
	naming   sync.Mutex  // for taking or adding a reserve

	// These are for tight.go.
	tight      atomic.Bool
	smalls     atomic.Int64
	hasUsedLog atomic.Bool
	flushedLog atomic.Pointer[string]
	largeFlush bool // its table may not fit a small reserve

	compactionFailed atomic.Pointer[time.Time]
}

// ForPebble returns the file system for one database. Call Restock now and then, once that is open.
func ForPebble(o Options) *PebbleFS {
	fs := &PebbleFS{FS: o.FS, o: o}
	fs.reserves.Store(fs.count(largeReserves, fs.reserve))
	fs.smalls.Store(fs.count(smallReserves, fs.smallReserve))
	_, missing := fs.Stat(fs.usedLog())
	fs.hasUsedLog.Store(missing == nil)
	return fs
}

// Waiting reports whether a write is waiting for room.
func (fs *PebbleFS) Waiting() bool { return fs.waiting.Load() > 0 }

// LastLog reports whether commits will have to wait too, once the present log is full.
func (fs *PebbleFS) LastLog() bool {
	needsRoom := fs.copying.Load() || fs.lean.Load() && fs.reserves.Load() == 0
	if needsRoom && fs.free() < someRoom {
		return true
	}
	// Pebble may have had old logs to reuse. The one that led to the waiting flush is not counted.
	return fs.Waiting() && fs.started.Load() >= reserveLogs-1
}

// OutOfFiles reports whether an error is for want of a descriptor.
func OutOfFiles(err error) bool {
	return errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE)
}

func (fs *PebbleFS) awaitFiles(attempt func() error) error {
	err := attempt()
	if OutOfFiles(err) {
		fs.o.Log.Warn("no file can be opened even for metadata: waiting, but raise the limit on open files", "err", err)
		for began := time.Now(); OutOfFiles(err) && time.Since(began) < filePatience; err = attempt() {
			time.Sleep(retryEvery)
		}
	}
	return err
}

// Retry repeats an attempt until it has another outcome than a full disk. It waits for a while for a descriptor too.
func (fs *PebbleFS) Retry(attempt func() error) error {
	write := func() error { return fs.awaitFiles(attempt) }
	err := write()
	if !NoSpace(err) {
		return err
	}
	_ = fs.FS.Remove(fs.o.Ballast) // it may be gone already
	err = write()
	for NoSpace(err) && fs.Tight() && fs.giveUpReserve() {
		err = write()
	}
	if !NoSpace(err) {
		return err
	}
	if fs.waiting.Add(1) == 1 {
		fs.o.Log.Warn("the disk has no room even for metadata: waiting until space is freed", "err", err)
	}
	for NoSpace(err) {
		time.Sleep(retryEvery)
		err = write()
	}
	if fs.waiting.Add(-1) == 0 {
		fs.o.Log.Info("the disk has room for metadata again")
	}
	return err
}

// open waits for a file to be made, and makes its writes wait too.
func (fs *PebbleFS) open(name string, open func() (vfs.File, error)) (f vfs.File, err error) {
	if isLog(name) && fs.Waiting() {
		fs.started.Add(1)
	}
	if err := fs.Retry(func() error { f, err = open(); return err }); err != nil {
		if isLog(name) && OutOfFiles(err) && fs.o.Fatal != nil {
			fs.o.Fatal(err)
		}
		return nil, err
	}
	if isLog(name) {
		fs.copying.Store(CopiesOnWrite(f))
	}
	return patientFile{f, fs}, nil
}

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// Create implements vfs.FS.
func (fs *PebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	dir := fs.PathDir(name)
	// Pebble creates a manifest and the marker that names it under one
	// sync, and won't open again if a power loss keeps only the marker.
	isMarker := strings.HasPrefix(fs.PathBase(name), "marker.")
	if isMarker {
		if err := fs.awaitFiles(func() error { return SyncDir(fs, dir) }); err != nil {
			return nil, err
		}
	}
	switch {
	// A checkpoint or a compaction that waited would keep the room that it had. Pebble survives their failure.
	case dir != fs.o.Dir:
		return fs.FS.Create(name, category)
	case category == Compaction:
		if failed := fs.compactionFailed.Load(); failed != nil {
			time.Sleep(compactionPause - time.Since(*failed))
		}
		f, err := fs.FS.Create(name, category)
		if err != nil {
			return nil, fs.compacted(err)
		}
		return compactionFile{f, fs}, nil
	case isLog(name):
		return fs.open(name, func() (vfs.File, error) { return fs.createLog(name, category) })
	case fs.Tight() && !isMarker:
		return fs.open(name, func() (vfs.File, error) { return fs.createFromReserve(name, category) })
	}
	return fs.open(name, func() (vfs.File, error) { return fs.FS.Create(name, category) })
}

// ReuseForWrite implements vfs.FS.
func (fs *PebbleFS) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	return fs.open(to, func() (vfs.File, error) {
		if fs.NoReuse.Load() {
			_ = fs.FS.Remove(from) // or else it is reused
		}
		f, err := fs.FS.ReuseForWrite(from, to, category)
		if errors.Is(err, os.ErrNotExist) { // it has been deleted, or an attempt has got as far as renaming it
			return fs.createLog(to, category)
		}
		return f, err
	})
}

// Rename implements vfs.FS.
func (fs *PebbleFS) Rename(from, to string) error {
	return fs.Retry(func() error { return fs.FS.Rename(from, to) })
}

// Unwrap implements vfs.FS.
func (fs *PebbleFS) Unwrap() vfs.FS { return fs.FS }

type patientFile struct {
	vfs.File
	fs *PebbleFS
}

func (f patientFile) Write(p []byte) (written int, err error) {
	err = f.fs.Retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		f.fs.Pulse.Beat()
		return err
	})
	return written, err
}

type compactionFile struct {
	vfs.File
	fs *PebbleFS
}

func (f compactionFile) Write(p []byte) (int, error) {
	n, err := f.File.Write(p)
	f.fs.Pulse.Beat()
	return n, f.fs.compacted(err)
}

func (fs *PebbleFS) compacted(err error) error {
	if NoSpace(err) {
		fs.compactionFailed.Store(new(time.Now()))
	}
	return err
}
