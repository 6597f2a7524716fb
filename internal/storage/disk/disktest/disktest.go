// Package disktest has a disk that another program can fill.
package disktest

import (
	"cmp"
	"sync"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk counts the bytes that each file has been given. While it is full no file gets more,
// even if others are deleted: the program that filled it takes all that is freed.
type Disk struct {
	vfs.FS
	mu    sync.Mutex
	full  bool
	given map[string]*int64
}

// Wrap returns a disk that has room.
func Wrap(fs vfs.FS) *Disk { return &Disk{FS: fs, given: map[string]*int64{}} }

// SetFull starts or stops the other program.
func (d *Disk) SetFull(full bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.full = full
}

// GetDiskUsage implements vfs.FS.
func (d *Disk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	const size = 1 << 40
	if d.full {
		return vfs.DiskUsage{TotalBytes: size, UsedBytes: size}, nil
	}
	return vfs.DiskUsage{TotalBytes: size, AvailBytes: size}, nil
}

// Create implements vfs.FS.
func (d *Disk) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.given[name] = new(int64)
	return &file{File: f, disk: d, given: d.given[name]}, nil
}

// Rename implements vfs.FS.
func (d *Disk) Rename(from, to string) error {
	err := d.FS.Rename(from, to)
	if err == nil {
		d.move(from, to)
	}
	return err
}

// ReuseForWrite implements vfs.FS.
func (d *Disk) ReuseForWrite(from, to string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.ReuseForWrite(from, to, category)
	if err != nil {
		return nil, err
	}
	return &file{File: f, disk: d, given: d.move(from, to)}, nil
}

func (d *Disk) move(from, to string) *int64 {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.given[to] = cmp.Or(d.given[from], new(int64)) // it may be from before Wrap
	delete(d.given, from)
	return d.given[to]
}

type file struct {
	vfs.File
	disk   *Disk
	given  *int64
	offset int64
}

// claim returns how many of n bytes at offset have room.
func (f *file) claim(offset, n int64) (int64, error) {
	f.disk.mu.Lock()
	defer f.disk.mu.Unlock()
	if f.disk.full && offset+n > *f.given {
		return max(0, *f.given-offset), syscall.ENOSPC
	}
	*f.given = max(*f.given, offset+n)
	return n, nil
}

func (f *file) Preallocate(offset, length int64) error {
	_, err := f.claim(offset, length)
	return err
}

func (f *file) Write(p []byte) (int, error) {
	room, full := f.claim(f.offset, int64(len(p)))
	n, err := f.File.Write(p[:room])
	if f.offset += int64(n); err != nil {
		return n, err
	}
	return n, full
}

func (f *file) WriteAt(p []byte, offset int64) (int, error) {
	if _, err := f.claim(offset, int64(len(p))); err != nil {
		return 0, err
	}
	return f.File.WriteAt(p, offset)
}
