package disk

import (
	"errors"
	"fmt"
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
	// spareLogs is as many as Pebble can start, with no flush, before it stalls all commits.
	spareLogs = 3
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
	// Settle, if set, is called before each write to the manifest, and so before any table takes the place of a log.
	Settle func() error
	// Fatal, if set, is called instead of failing to start a log for want of a descriptor, at which Pebble would panic.
	Fatal func(error)
	// LogFailed, if set, is told of a write to a log that has failed. Unless a sync is waiting, Pebble would only panic
	// in some later commit, with the lock that all commits need, and a caller that recovered would leave the server hanging.
	LogFailed func(error)
}

// PebbleFS is the file system to give Pebble, which takes a full disk as fatal.
//
// Here a write that finds no room waits for some. A flush can wait for long, but
// commits need a log. So each log gets all its blocks when it starts, from a spare file if the disk has
// none left. A spare changes only its name: blocks that were freed would go to whatever filled the disk.
//
// A sync is never tried again, whatever its error.
type PebbleFS struct {
	// Pulse beats with each write. Pebble waits for the disk every few MiB, so those stop soon after it does.
	Pulse Pulse
	// NoReuse has an old log deleted when its turn comes, with what it still holds.
	NoReuse atomic.Bool

	vfs.FS
	o Options

	waiting atomic.Int64 // writes that have found no room
	started atomic.Int64 // logs, since writes began to wait
	spares  atomic.Int64
	lean    atomic.Bool // the disk had no blocks for the latest new log
	copying atomic.Bool // the file system copies a log's last block at each commit, so the blocks set aside are of no use
	naming  sync.Mutex  // for taking or adding a spare

	compactionFailed atomic.Pointer[time.Time]
}

// ForPebble returns the file system for one database. Call Restock now and then, once that is open.
func ForPebble(o Options) *PebbleFS {
	fs := &PebbleFS{FS: o.FS, o: o}
	for ; fs.spares.Load() < spareLogs; fs.spares.Add(1) {
		if info, err := fs.Stat(fs.spare(fs.spares.Load())); err != nil || hollow(info) {
			break
		}
	}
	return fs
}

// DropSpares frees the blocks that were set aside for a database that will never be written to again.
func DropSpares(fs vfs.FS, dir string) {
	closed := PebbleFS{FS: fs, o: Options{Dir: dir}}
	for i := range int64(spareLogs) {
		_ = fs.Remove(closed.spare(i)) // it may be gone already
	}
}

// hollow reports whether a spare has no blocks, as when the folder has been copied.
func hollow(info vfs.FileInfo) bool {
	stat, ok := info.Sys().(*syscall.Stat_t)
	return ok && stat.Blocks == 0
}

// Waiting reports whether a write is waiting for room.
func (fs *PebbleFS) Waiting() bool { return fs.waiting.Load() > 0 }

// LastLog reports whether commits will have to wait too, once the present log is full.
func (fs *PebbleFS) LastLog() bool {
	needsRoom := fs.copying.Load() || fs.lean.Load() && fs.spares.Load() == 0
	if needsRoom && fs.free() < someRoom {
		return true
	}
	// Pebble may have had old logs to reuse. The one that led to the waiting flush is not counted.
	return fs.Waiting() && fs.started.Load() >= spareLogs-1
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
	if err = write(); !NoSpace(err) {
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

func (fs *PebbleFS) spare(i int64) string { return fs.PathJoin(fs.o.Dir, fmt.Sprint("spare-", i)) }

// logSize is what Pebble itself would ask for, later and without minding a refusal.
func (fs *PebbleFS) logSize() int64 { return fs.o.MemTableSize + fs.o.MemTableSize/10 }

// Restock makes the spares that are missing, if the disk has ample room. The caller makes one call at a time.
func (fs *PebbleFS) Restock() {
	if fs.Waiting() {
		return
	}
	fs.started.Store(0)
	for fs.spares.Load() < spareLogs {
		if !fs.Ample() || fs.addSpare() != nil {
			return
		}
	}
}

// Ample reports whether the disk has room for several more logs.
func (fs *PebbleFS) Ample() bool { return fs.free() >= 4*fs.logSize() }

// Scarce reports whether the disk is known not to have so much.
func (fs *PebbleFS) Scarce() bool {
	_, err := fs.GetDiskUsage(fs.o.Dir)
	return err == nil && !fs.Ample()
}

func (fs *PebbleFS) free() int64 {
	usage, err := fs.GetDiskUsage(fs.o.Dir)
	if err != nil {
		return someRoom // a write will tell
	}
	return int64(usage.AvailBytes)
}

func (fs *PebbleFS) addSpare() error {
	return fs.allocate(fs.logSize(), func(name string) error {
		fs.naming.Lock()
		defer fs.naming.Unlock()
		err := fs.FS.Rename(name, fs.spare(fs.spares.Load()))
		if err == nil {
			fs.spares.Add(1)
		}
		return err
	})
}

// allocate makes an empty file that holds blocks, and removes it unless use renames it.
func (fs *PebbleFS) allocate(size int64, use func(name string) error) error {
	name := fs.PathJoin(fs.o.Dir, "spare-new")
	f, err := fs.FS.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	defer fs.FS.Remove(name)
	if err := errors.Join(f.Preallocate(0, size), f.Close()); err != nil {
		return err
	}
	return use(name)
}

// MakeRoom comes before opening, which flushes the old logs. It gives up the ballast and the
// spares for that if it must. If they aren't enough it fails, as opening would only wait.
func (fs *PebbleFS) MakeRoom() error {
	var logs int64
	names, _ := fs.List(fs.o.Dir) // opening reports all trouble but a full disk
	for _, name := range names {
		if !isLog(name) {
			continue
		}
		if info, err := fs.Stat(fs.PathJoin(fs.o.Dir, name)); err == nil {
			logs += info.Size()
		}
	}
	need := min(logs, fs.o.MemTableSize) + someRoom
	for ballast := true; ; ballast = false {
		switch err := fs.allocate(need, func(string) error { return nil }); {
		case !NoSpace(err):
			return nil
		case ballast:
			_ = fs.FS.Remove(fs.o.Ballast) // it may be gone already
		case fs.spares.Load() > 0:
			_ = fs.FS.Remove(fs.spare(fs.spares.Add(-1))) // if it stays, the next attempt fails too
		default:
			return fmt.Errorf("starting takes %d MiB of free space: %w", need>>20+1, err)
		}
	}
}

// createLog returns an empty file, with all its blocks if there are any to be had.
func (fs *PebbleFS) createLog(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	lean := NoSpace(err) || err == nil && NoSpace(f.Preallocate(0, fs.logSize()))
	if fs.lean.Store(lean); !lean {
		return f, err
	}
	fs.naming.Lock()
	defer fs.naming.Unlock()
	if fs.spares.Load() == 0 {
		return f, err
	}
	spare, spareErr := fs.FS.ReuseForWrite(fs.spare(fs.spares.Add(-1)), name, category)
	if spareErr != nil {
		return f, err
	}
	if err == nil {
		f.Close() // it is empty, and has lost its name
	}
	return spare, nil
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
	f = patientFile{f, fs, isLog(name)}
	if fs.o.Settle != nil && strings.HasPrefix(fs.PathBase(name), "MANIFEST-") {
		f = manifestFile{f, fs.o.Settle}
	}
	return f, nil
}

type manifestFile struct {
	vfs.File
	settle func() error
}

func (f manifestFile) Write(p []byte) (int, error) {
	if err := f.settle(); err != nil {
		return 0, err
	}
	return f.File.Write(p)
}

func isLog(name string) bool { return strings.HasSuffix(name, ".log") }

// Create implements vfs.FS.
func (fs *PebbleFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	dir := fs.PathDir(name)
	// Pebble creates a manifest and the marker that names it under one
	// sync, and won't open again if a power loss keeps only the marker.
	if strings.HasPrefix(fs.PathBase(name), "marker.") {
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
	fs    *PebbleFS
	isLog bool
}

func (f patientFile) Write(p []byte) (written int, err error) {
	err = f.fs.Retry(func() error {
		n, err := f.File.Write(p[written:])
		written += n
		f.fs.Pulse.Beat()
		return err
	})
	if err != nil && f.isLog && f.fs.o.LogFailed != nil {
		f.fs.o.LogFailed(err)
	}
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
