package disk

import (
	"errors"
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start needs a manifest and a file of options, beside a table and a log. Those two have a small spare each.
const (
	smallSpares    = 2
	smallSpareSize = 1 << 20
)

// DropSpares frees the blocks that were set aside for a database that will never be written to again.
func DropSpares(fs vfs.FS, dir string) {
	closed := PebbleFS{FS: fs, o: Options{Dir: dir}}
	for i := range int64(spareLogs) {
		_ = fs.Remove(closed.spare(i)) // it may be gone already
	}
	for i := range smallSpares {
		_ = fs.Remove(closed.smallSpare(i))
	}
}

// holdsBlocks reports false for a spare that is missing, or has been copied with its folder.
func (fs *PebbleFS) holdsBlocks(name string) bool {
	info, err := fs.Stat(name)
	if err != nil {
		return false
	}
	stat, ok := info.Sys().(*syscall.Stat_t)
	return !ok || stat.Blocks > 0
}

func (fs *PebbleFS) smallSpare(i int) string {
	return fs.PathJoin(fs.o.Dir, fmt.Sprint("spare-small-", i))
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
	for i := 0; i < smallSpares && !fs.stocked.Load(); i++ {
		keep := func(name string) error { return fs.FS.Rename(name, fs.smallSpare(i)) }
		if !fs.holdsBlocks(fs.smallSpare(i)) && (!fs.Ample() || fs.allocate(smallSpareSize, keep) != nil) {
			return
		}
	}
	fs.stocked.Store(true)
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

// MakeRoom comes before opening, which flushes the old logs. On a full disk that has the spares for it, the opening is Tight.
// Otherwise it gives up the ballast and the spares if it must. If they aren't enough it fails, as opening would only wait.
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
		case ballast && fs.spares.Load() >= 2 && fs.holdsBlocks(fs.smallSpare(0)):
			fs.tight.Store(true)
			return nil
		case ballast:
			_ = fs.FS.Remove(fs.o.Ballast) // it may be gone already
		case !fs.giveUpSpare():
			return fmt.Errorf("starting takes %d MiB of free space: %w", need>>20+1, err)
		}
	}
}

// giveUpSpare frees the blocks of one, if there is any.
func (fs *PebbleFS) giveUpSpare() bool {
	fs.naming.Lock()
	defer fs.naming.Unlock()
	if fs.spares.Load() == 0 {
		return false
	}
	_ = fs.FS.Remove(fs.spare(fs.spares.Add(-1))) // if it stays, the next attempt fails too
	return true
}

// Tight reports whether the database is opening on a full disk. Each new file then takes a spare, so the flush should make one table.
func (fs *PebbleFS) Tight() bool { return fs.tight.Load() }

// Opened ends that.
func (fs *PebbleFS) Opened() { fs.tight.Store(false) }

// createFromSpare returns an empty file, which has blocks if a spare of its kind is left.
func (fs *PebbleFS) createFromSpare(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.naming.Lock()
	defer fs.naming.Unlock()
	var spares []string
	if !strings.HasSuffix(name, ".sst") {
		for i := range smallSpares {
			spares = append(spares, fs.smallSpare(i))
		}
	} else if fs.spares.Load() > 1 { // the last is for the log
		spares = append(spares, fs.spare(fs.spares.Add(-1)))
	}
	for _, spare := range spares {
		if f, err := fs.FS.ReuseForWrite(spare, name, category); err == nil {
			return trimmedFile{f}, nil
		}
	}
	return fs.FS.Create(name, category)
}

// trimmedFile gives back the blocks that it has not used. Unless another program takes them, the rest of the start has some room.
type trimmedFile struct{ vfs.File }

func (f trimmedFile) Close() error {
	if info, err := f.Stat(); err == nil && f.Fd() != vfs.InvalidFd {
		_ = syscall.Ftruncate(int(f.Fd()), info.Size()) // or else they go with the file
	}
	return f.File.Close()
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
