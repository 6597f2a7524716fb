package disk

import (
	"fmt"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A start makes a table, a log, a manifest, a file of options and a file of the outbox. On a full disk it is "tight": each of them takes over a
// reserve, and nothing is freed for them. So that this can be done again, each takes the smallest that will do, and the log takes an earlier run's.

// MakeRoom comes before opening, which flushes the old logs: at most so many bytes. On a full disk that has the reserves for it, the opening is Tight.
// Otherwise it gives up the ballast and the reserves if it must. If they aren't enough it fails, as opening would only wait.
func (fs *PebbleFS) MakeRoom(flush int64) error {
	var logs int64
	var newest string
	names, _ := fs.List(fs.o.Dir) // opening reports all trouble but a full disk
	for _, name := range names {
		if !isLog(name) {
			continue
		}
		if info, err := fs.Stat(fs.PathJoin(fs.o.Dir, name)); err == nil {
			logs, newest = logs+info.Size(), max(newest, name)
		}
	}
	need := min(logs, fs.o.MemTableSize) + someRoom
	fs.largeFlush = flush >= smallReserveSize
	for ballast := true; ; ballast = false {
		switch err := fs.allocate(need, func(string) error { return nil }); {
		case !NoSpace(err):
			return nil
		case ballast && fs.canStartTight():
			if fs.hasUsedLog.Swap(false) { // Pebble may remove the flushed log before it makes the next
				_ = fs.FS.Rename(fs.usedLog(), fs.scratch()) // or else the log takes another reserve
			}
			fs.flushedLog.Store(new(fs.PathJoin(fs.o.Dir, newest)))
			fs.tight.Store(true)
			return nil
		case ballast:
			_ = fs.FS.Remove(fs.o.Ballast) // it may be gone already
		case !fs.giveUpReserve():
			return fmt.Errorf("starting takes %d MiB of free space: %w", need>>20+1, err)
		}
	}
}

func (fs *PebbleFS) canStartTight() bool {
	large, small := fs.reserves.Load(), fs.smalls.Load()-3 // the manifest, the options and the outbox
	if fs.largeFlush {
		large--
	} else {
		small--
	}
	if large == 0 && !fs.canReuseLog() {
		small--
	}
	return large >= 0 && small >= 0
}

// giveUpReserve frees the blocks of one, if there is any.
func (fs *PebbleFS) giveUpReserve() bool {
	fs.naming.Lock()
	defer fs.naming.Unlock()
	if fs.reserves.Load() == 0 {
		return fs.hasUsedLog.Swap(false) && fs.FS.Remove(fs.usedLog()) == nil
	}
	_ = fs.FS.Remove(fs.reserve(fs.reserves.Add(-1))) // if it stays, the next attempt fails too
	return true
}

// Tight reports whether the database is opening on a full disk. Each new file then takes a reserve, so the flush should make one table.
func (fs *PebbleFS) Tight() bool { return fs.tight.Load() }

// Opened ends that.
func (fs *PebbleFS) Opened() { fs.tight.Store(false) }

// createFromReserve returns an empty file, which has blocks if a reserve of its kind is left.
func (fs *PebbleFS) createFromReserve(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	fs.naming.Lock()
	defer fs.naming.Unlock()
	count, reserve := &fs.smalls, fs.smallReserve
	if fs.largeFlush && strings.HasSuffix(name, ".sst") {
		count, reserve = &fs.reserves, fs.reserve
	}
	if count.Load() > 0 {
		if f, err := fs.FS.ReuseForWrite(reserve(count.Add(-1)), name, category); err == nil {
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

func (fs *PebbleFS) usedLog() string { return fs.PathJoin(fs.o.Dir, "spare-used") }

// canReuseLog reports false for one that began when there was no room.
func (fs *PebbleFS) canReuseLog() bool { return fs.holdsBlocks(fs.usedLog(), fs.logSize()) }

// Remove implements vfs.FS. It keeps the log that a tight start has flushed, for the next.
func (fs *PebbleFS) Remove(name string) error {
	if last := fs.flushedLog.Load(); last != nil && name == *last && fs.FS.Rename(name, fs.usedLog()) == nil {
		fs.hasUsedLog.Store(true)
		return nil
	}
	return fs.FS.Remove(name)
}

// Lend gives a small reserve another name, and returns the room that it has, or 0.
func (fs *PebbleFS) Lend(name string) int64 {
	fs.naming.Lock()
	defer fs.naming.Unlock()
	if fs.smalls.Load() == 0 || fs.FS.Rename(fs.smallReserve(fs.smalls.Add(-1)), name) != nil {
		return 0
	}
	return smallReserveSize
}
