package ring

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A ring's name has its number among those of its folder, and its salt. There no torn write or flipped bit can change them.
const nameText = "ring-%08d-%016x" + Suffix

// Suffix ends that name.
const Suffix = ".ring"

func parseName(name string) (number, salt uint64, ok bool) {
	_, _ = fmt.Sscanf(name, nameText, &number, &salt) // the comparison tells
	return number, salt, name == fmt.Sprintf(nameText, number, salt)
}

// List returns the names of the rings in a folder, oldest first.
func List(fsys vfs.FS, dir string) ([]string, error) {
	names, err := disk.ListIfThere(fsys, dir)
	names = slices.DeleteFunc(names, func(name string) bool {
		_, _, ok := parseName(name)
		return !ok
	})
	slices.Sort(names)
	return names, err
}

// File is a ring that is being written. It begins empty, and grows only if no pages are free. One goroutine at a time may Write or Cut.
type File struct {
	Name string
	file vfs.File
	salt uint64
	sums sectorSums // only for Write

	mu                 sync.Mutex
	last, cut, settled uint64 // numbers of frames
	live               []run  // in the order of their offsets
}

// A run is neighbouring frames that will be settled together.
type run struct {
	from, to int64
	last     uint64
}

// Create makes one that follows all that a folder has, and makes its name durable.
func Create(fsys vfs.FS, dir string) (*File, error) {
	names, err := List(fsys, dir)
	if err != nil {
		return nil, err
	}
	latest, _, _ := parseName(slices.Max(append(names, "")))
	var salt [8]byte
	_, _ = rand.Read(salt[:]) // can't fail
	f := &File{salt: order.Uint64(salt[:])}
	f.Name = fsys.PathJoin(dir, fmt.Sprintf(nameText, latest+1, f.salt))
	if f.file, err = fsys.Create(f.Name, vfs.WriteCategoryUnspecified); err != nil {
		return nil, err
	}
	disk.BypassCache(f.file)
	if err := disk.SyncDir(fsys, dir); err != nil {
		return nil, errors.Join(err, f.Close(), fsys.Remove(f.Name))
	}
	return f, nil
}

// Write sends a frame to the disk. It is durable after Sync. One that fails uses up its number, as some of it may be there, but no pages.
func (f *File) Write(frame *Frame) error {
	f.mu.Lock()
	f.last++
	number, settled := f.last, f.settled
	size := sizeWithParity(frame.Len())
	at := f.place(size)
	f.mu.Unlock()
	sums := f.sums.of(at, size)
	if _, err := f.file.WriteAt(frame.seal(f.salt, number, settled, sums), at); err != nil {
		clear(sums) // to anySum
		return err
	}
	f.mu.Lock()
	defer f.mu.Unlock()
	f.take(run{at, at + size, number})
	return nil
}

// Sync must never be tried again.
func (f *File) Sync() error { return f.file.SyncData() }

// place finds the lowest free pages. Those have mostly been written before, so their sync needn't touch the file system's own journal.
func (f *File) place(size int64) (at int64) {
	for i := 0; i < len(f.live) && f.live[i].from-at < size; i++ {
		at = f.live[i].to
	}
	return at
}

func (f *File) take(r run) {
	i, _ := slices.BinarySearchFunc(f.live, r.from, func(r run, from int64) int { return cmp.Compare(r.from, from) })
	if i > 0 && f.live[i-1].last > f.cut && f.live[i-1].to == r.from {
		f.live[i-1].to, f.live[i-1].last = r.to, r.last
	} else {
		f.live = slices.Insert(f.live, i, r)
	}
}

// Cut returns the number of the last frame, for Settle.
func (f *File) Cut() uint64 {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.cut = f.last
	return f.cut
}

// Settle says that all pieces up to a cut are durable in their own files, and frees their pages.
func (f *File) Settle(cut uint64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.settled = cut
	f.live = slices.DeleteFunc(f.live, func(r run) bool { return r.last <= cut })
}

// Live returns the bytes of the frames that are not settled.
func (f *File) Live() (bytes int64) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, r := range f.live {
		bytes += r.to - r.from
	}
	return bytes
}

// Used reports whether it has had any frame.
func (f *File) Used() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.last > 0
}

// Close leaves the file where it is.
func (f *File) Close() error { return f.file.Close() }
