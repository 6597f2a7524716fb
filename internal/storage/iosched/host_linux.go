package iosched

import (
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A host is the other processes that use a file system. They queue by read locks on its top folder: each locks the byte whose offset
// is the time, and looks for locks before that. This takes no right but to read the folder, and a process that dies leaves nothing.
// One that is frozen, or means harm, costs the others time and no more, as old locks don't count. A nil host has no others.
type host struct{ top *os.File }

// A line is a range of those bytes.
type line struct {
	start    int64
	patience time.Duration // how long a lock counts
}

var (
	clientsLine = line{0, time.Second}
	turnsLine   = line{1 << 61, 5 * time.Second}
)

// openHost takes the highest folder that it may read.
func openHost(dir string) (h *host) {
	dir, err := filepath.Abs(dir)
	if err == nil {
		dir, err = filepath.EvalSymlinks(dir)
	}
	for device, below := disk.Device(vfs.Default, dir), ""; err == nil && dir != below; below, dir = dir, filepath.Dir(dir) {
		if disk.Device(vfs.Default, dir) != device {
			break
		}
		if top, err := os.Open(dir); err == nil {
			h.close()
			h = &host{top}
		}
	}
	return h
}

func (h *host) close() {
	if h != nil {
		h.top.Close() // nothing was written
	}
}

// now is the same in all processes.
func now() int64 {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_MONOTONIC, &t) // every Linux has it
	return t.Nano()
}

// lock returns the kernel's answer, which is F_UNLCK if it gives none.
func (h *host) lock(command int, kind int16, from, to int64) (answer int16) {
	answer = unix.F_UNLCK
	if raw, err := h.top.SyscallConn(); err == nil && from < to {
		_ = raw.Control(func(fd uintptr) {
			l := unix.Flock_t{Type: kind, Start: from, Len: to - from}
			if unix.FcntlFlock(fd, command, &l) == nil {
				answer = l.Type
			}
		})
	}
	return answer
}

// hasAny reports whether another has joined a line before some time, and still counts.
func (h *host) hasAny(l line, before int64) bool {
	return h.lock(unix.F_OFD_GETLK, unix.F_WRLCK, l.start+max(0, now()-int64(l.patience)), l.start+before) != unix.F_UNLCK
}

func (h *host) hasClients() bool { return h != nil && h.hasAny(clientsLine, now()) }

// A ticket is a place in a line. A nil one is the first.
type ticket struct {
	host  *host
	line  line
	taken int64
	began time.Time
}

func (h *host) take(l line) *ticket {
	if h == nil {
		return nil
	}
	t := &ticket{host: h, line: l, taken: now()}
	t.set(unix.F_RDLCK)
	return t
}

func (t *ticket) set(kind int16) {
	t.host.lock(unix.F_OFD_SETLK, kind, t.line.start+t.taken, t.line.start+t.taken+1)
}

func (t *ticket) isBehind() bool { return t != nil && t.host.hasAny(t.line, t.taken) }

func (t *ticket) begin() {
	if t != nil {
		t.began = time.Now()
	}
}

func (t *ticket) used() time.Duration {
	if t == nil {
		return 0
	}
	return time.Since(t.began)
}

func (t *ticket) drop() {
	if t != nil {
		t.set(unix.F_UNLCK)
	}
}
