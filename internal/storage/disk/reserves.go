package disk

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// largeReserves has one more than the logs need, for the table of a second start on a full disk.
const largeReserves = reserveLogs + 1

// The small reserves are for starts on a full disk: see tight.go.
const (
	smallReserves    = 24
	smallReserveSize = 1 << 20
)

// DropReserves frees the blocks that were set aside for a database that will never be written to again.
func DropReserves(fs vfs.FS, dir string) {
	closed := PebbleFS{FS: fs, o: Options{Dir: dir}}
	for i := range int64(largeReserves) {
		_ = fs.Remove(closed.reserve(i)) // it may be gone already
	}
	for i := range int64(smallReserves) {
		_ = fs.Remove(closed.smallReserve(i))
	}
	_ = fs.Remove(closed.usedLog())
}

// holdsBlocks reports false for a reserve that is missing, or has been copied with its folder.
func (fs *PebbleFS) holdsBlocks(name string, size int64) bool {
	info, err := fs.Stat(name)
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return !ok || stat.Blocks*512 >= size
}

func (fs *PebbleFS) smallReserve(i int64) string {
	return fs.PathJoin(fs.o.Dir, fmt.Sprint("spare-small-", i))
}

func (fs *PebbleFS) reserve(i int64) string { return fs.PathJoin(fs.o.Dir, fmt.Sprint("spare-", i)) }

// logSize is what Pebble itself would ask for, later and without minding a refusal.
func (fs *PebbleFS) logSize() int64 { return fs.o.MemTableSize + fs.o.MemTableSize/10 }

// Restock makes the reserves that are missing, if the disk has ample room. The caller makes one call at a time.
func (fs *PebbleFS) Restock() {
	if fs.Waiting() {
		return
	}
	fs.started.Store(0)
	if fs.stock(&fs.reserves, reserveLogs, fs.reserve, fs.logSize()) && fs.stock(&fs.smalls, smallReserves, fs.smallReserve, smallReserveSize) {
		fs.stock(&fs.reserves, largeReserves, fs.reserve, fs.logSize())
	}
	if fs.hasUsedLog.Load() && fs.Ample() { // it has old changes, which a scour must not miss
		fs.hasUsedLog.Store(fs.FS.RemoveAll(fs.usedLog()) != nil)
	}
}

// count returns how many reserves of a kind there are.
func (fs *PebbleFS) count(most int64, name func(int64) string) (n int64) {
	for n < most && fs.holdsBlocks(name(n), 1) {
		n++
	}
	return n
}

// stock reports whether it has brought the reserves of a kind up to a number.
func (fs *PebbleFS) stock(count *atomic.Int64, want int64, name func(int64) string, size int64) bool {
	keep := func(made string) error {
		fs.naming.Lock()
		defer fs.naming.Unlock()
		err := fs.FS.Rename(made, name(count.Load()))
		if err == nil {
			count.Add(1)
		}
		return err
	}
	for count.Load() < want {
		if !fs.Ample() || fs.allocate(size, keep) != nil {
			return false
		}
	}
	return true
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

// scratch names a reserve that is about to get another name. Whatever a crash leaves there is overwritten.
func (fs *PebbleFS) scratch() string { return fs.PathJoin(fs.o.Dir, "spare-new") }

// allocate makes an empty file that holds blocks, and removes it unless use renames it.
func (fs *PebbleFS) allocate(size int64, use func(name string) error) error {
	name := fs.scratch()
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

// createLog returns an empty file, with all its blocks if there are any to be had.
func (fs *PebbleFS) createLog(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := fs.FS.Create(name, category)
	lean := NoSpace(err) || err == nil && NoSpace(f.Preallocate(0, fs.logSize()))
	if fs.lean.Store(lean); !lean {
		return f, err
	}
	fs.naming.Lock()
	defer fs.naming.Unlock()
	var from string
	switch {
	case fs.Tight() && fs.holdsBlocks(fs.scratch(), fs.logSize()):
		from = fs.scratch()
	case fs.reserves.Load() > 0:
		from = fs.reserve(fs.reserves.Add(-1))
	case fs.Tight() && fs.smalls.Load() > 0:
		from = fs.smallReserve(fs.smalls.Add(-1))
	default:
		return f, err
	}
	reserve, reserveErr := fs.FS.ReuseForWrite(from, name, category)
	if reserveErr != nil {
		return f, err
	}
	if err == nil {
		f.Close() // it is empty, and has lost its name
	}
	return reserve, nil
}
