// Package platter gives a real server a spinning disk: ext4 on a loop device, whose image is served through FUSE at the pace of one head.
// So the kernel's read-ahead, its journal and other processes all cost what they would. See journal/slow-disks.md.
package platter

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

const (
	size       = 256 << 30 // sparse
	maxRequest = 1 << 20
)

// A Disk is safe for concurrent use. It is as fast as the machine's own until SetSlow.
type Disk struct {
	// Path is where it is mounted.
	Path string

	head head
	undo []func() error
}

// Mount makes one at a path, and keeps its image beside that. It takes root, FUSE, a loop device and mkfs.ext4.
func Mount(path string) (*Disk, error) {
	d := &Disk{Path: path}
	if err := d.mount(); err != nil {
		return nil, errors.Join(fmt.Errorf("a spinning disk needs root, FUSE, a loop device and mkfs.ext4: %w", err), d.Close())
	}
	return d, nil
}

func (d *Disk) mount() error {
	served := d.Path + ".served"
	if err := errors.Join(os.MkdirAll(d.Path, 0o755), os.MkdirAll(served, 0o755)); err != nil {
		return err
	}
	file, err := os.Create(d.Path + ".img")
	if err != nil {
		return err
	}
	d.undo = append(d.undo, file.Close, func() error { return os.Remove(file.Name()) })
	if err := file.Truncate(size); err != nil {
		return err
	}
	// The image is all zeros already, so nothing need be written in the background.
	if _, err := run("mkfs.ext4", "-q", "-m0", "-E", "lazy_journal_init=1", file.Name()); err != nil {
		return err
	}
	root := new(fs.Inode)
	server, err := fs.Mount(served, root, &fs.Options{
		MountOptions: fuse.MountOptions{DirectMountStrict: true, DisableSplice: true, MaxWrite: maxRequest, MaxBackground: 256, ExtraCapabilities: fuse.CAP_ASYNC_DIO},
		OnAdd: func(ctx context.Context) {
			root.AddChild("image", root.NewPersistentInode(ctx, &image{file: file, head: &d.head}, fs.StableAttr{}), false)
		},
	})
	if err != nil {
		return err
	}
	d.undo = append(d.undo, func() error {
		if server.Unmount() != nil { // the loop device has yet to let go
			return unix.Unmount(served, unix.MNT_DETACH)
		}
		return nil
	})
	device, err := run("losetup", "--find", "--show", "--direct-io=on", "--sector-size=4096", filepath.Join(served, "image"))
	if err != nil {
		return err
	}
	defer run("losetup", "--detach", device) // which waits for the unmounting, so a lab that is killed leaves no device
	if err := unix.Mount(device, d.Path, "ext4", unix.MS_NOATIME, "discard,noinit_itable"); err != nil {
		return err
	}
	d.undo = append(d.undo, d.unmount)
	for name, value := range map[string]string{"rotational": "1", "read_ahead_kb": "128", "max_sectors_kb": "1024"} {
		if err := d.set(filepath.Join("/sys/block", filepath.Base(device), "queue", name), value); err != nil {
			return err
		}
	}
	return nil
}

func (d *Disk) unmount() error {
	if unix.Unmount(d.Path, 0) != nil { // somebody is in it
		return unix.Unmount(d.Path, unix.MNT_DETACH)
	}
	return nil
}

// set changes one of the device's settings until Close.
func (d *Disk) set(path, value string) error {
	was, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	d.undo = append(d.undo, func() error { return os.WriteFile(path, was, 0) })
	return os.WriteFile(path, []byte(value), 0)
}

// SetSlow turns the model on or off.
func (d *Disk) SetSlow(slow bool) {
	d.head.mu.Lock()
	defer d.head.mu.Unlock()
	d.head.slow = slow
}

// Use returns what it has done so far. Seeks and time count only while it is slow.
func (d *Disk) Use() Use {
	d.head.mu.Lock()
	defer d.head.mu.Unlock()
	return d.head.use
}

// Close unmounts it, and deletes its image. End the processes that use it first.
func (d *Disk) Close() (err error) {
	d.SetSlow(false)
	for ; len(d.undo) > 0; d.undo = d.undo[:len(d.undo)-1] {
		err = errors.Join(err, d.undo[len(d.undo)-1]())
	}
	return err
}

func run(program string, args ...string) (string, error) {
	out, err := exec.Command(program, args...).CombinedOutput()
	if err != nil {
		return "", fmt.Errorf("%s: %w: %s", program, err, out)
	}
	return strings.TrimSpace(string(out)), nil
}

// image is the file that the loop device sees.
type image struct {
	fs.Inode
	file *os.File
	head *head
}

func (*image) Getattr(_ context.Context, _ fs.FileHandle, out *fuse.AttrOut) syscall.Errno {
	out.Mode, out.Size = 0o600, size
	return 0
}

func (*image) Open(context.Context, uint32) (fs.FileHandle, uint32, syscall.Errno) {
	return nil, fuse.FOPEN_DIRECT_IO | fuse.FOPEN_PARALLEL_DIRECT_WRITES, 0
}

func (i *image) Read(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (fuse.ReadResult, syscall.Errno) {
	done := i.head.submit(offset, len(p), false)
	n, err := i.file.ReadAt(p, offset)
	if <-done; err == io.EOF {
		err = nil
	}
	return fuse.ReadResultData(p[:n]), fs.ToErrno(err)
}

func (i *image) Write(_ context.Context, _ fs.FileHandle, p []byte, offset int64) (uint32, syscall.Errno) {
	done := i.head.submit(offset, len(p), true)
	n, err := i.file.WriteAt(p, offset)
	<-done
	return uint32(n), fs.ToErrno(err)
}

// Fsync has nothing to do, as the model has no cache.
func (*image) Fsync(context.Context, fs.FileHandle, uint32) syscall.Errno { return 0 }

// Allocate gives back the room of deleted files, in no time.
func (i *image) Allocate(_ context.Context, _ fs.FileHandle, offset, length uint64, mode uint32) syscall.Errno {
	return fs.ToErrno(unix.Fallocate(int(i.file.Fd()), mode, int64(offset), int64(length)))
}
