// Package witness keeps a small file, off the data folder's disk, that says how far that folder had got.
// By it a start tells an old or empty disk from the current one. core/protocol/witness.go has the rules.
package witness

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"os"
	"reflect"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/migrate"
)

// The witness file is a checksum, a length and a protocol.Witness. It fits
// in a sector, so it is overwritten in place. The withdrawals follow that sector. They
// need no checksum, as one that is torn or left over matches no UID that is in use.
const (
	fileSize       = 512
	headerSize     = 4 + 2
	withdrawalSize = 8
)

// MaxWithdrawals keeps the hello of an empty disk, which has them all, short enough for a narrow link.
const MaxWithdrawals = 1 << 16

// File is a witness that is being kept up to date. The caller makes one Write at a time.
type File struct {
	file      vfs.File
	path      string
	birthmark uint32
	last      protocol.Witness
	unsynced  atomic.Bool
	writes    disk.Watch // those that a sync of the store waits for
}

// Read returns nil if there is none. One that is damaged is as good as none.
func Read(fsys vfs.FS, path string) (*protocol.Witness, error) {
	data, err := disk.ReadFile(fsys, path)
	if err != nil && !meta.IsDamage(err) {
		return nil, fmt.Errorf("reading the witness: %w", err)
	}
	w, err := Parse(data, path)
	if w != nil && w.Birthmark != 0 {
		if file, err := fsys.Open(path); err == nil {
			defer file.Close()
			found := birthmark(file)
			w.Copied = found != 0 && found != w.Birthmark
		}
	}
	return w, err
}

// birthmark goes only by when a file was made, as some file systems give their inodes other numbers at each mount. It is 0 if that is not known.
func birthmark(file vfs.File) uint32 {
	inode, err := disk.InodeOf(file)
	if err != nil || inode.Born == 0 {
		return 0
	}
	return 1 + uint32(inode.Born%(1<<28-1))
}

// Parse is Read for a file's bytes.
func Parse(data []byte, path string) (*protocol.Witness, error) {
	data, rest := data[:min(len(data), fileSize)], data[min(len(data), fileSize):]
	sound := len(data) > headerSize && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[4:])
	if sound && len(data) < fileSize { // its data folder may be merely unmounted
		return nil, migrate.OldWitness(path)
	}
	var w protocol.Witness
	if !sound || len(data) != fileSize ||
		codec.Decode(data[headerSize:min(headerSize+int(binary.BigEndian.Uint16(data[4:])), fileSize)], &w) != nil {
		return nil, nil
	}
	for ; len(w.Withdrew) < w.Withdrawals && len(rest) >= withdrawalSize; rest = rest[withdrawalSize:] {
		w.Withdrew = append(w.Withdrew, merge.Withdrawal(binary.BigEndian.Uint64(rest)))
	}
	return &w, nil
}

// Open takes what Read has returned.
func Open(fsys vfs.FS, path string, atStart *protocol.Witness) (*File, error) {
	w := &File{path: path}
	err := disk.MakeDir(fsys, fsys.PathDir(path))
	if err == nil && atStart == nil {
		w.file, err = fsys.Create(path, vfs.WriteCategoryUnspecified)
	} else if err == nil {
		w.last = *atStart
		w.file, err = fsys.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	}
	if err == nil {
		w.reserve(fsys)
		if atStart != nil && disk.CopiesOnWrite(w.file) {
			_ = w.remake(fsys) // without it, writes find their own room
		}
		w.birthmark, err = birthmark(w.file), disk.SyncDir(fsys, fsys.PathDir(path))
	}
	return w, w.explain(err)
}

// reserve takes the room that the file may need: if it had to grow on a disk that has filled up since, every sync would wait.
// It never takes the last of a disk, as the files beside it are written far more often.
func (w *File) reserve(fsys vfs.FS) {
	const most = fileSize + MaxWithdrawals*withdrawalSize
	if usage, err := fsys.GetDiskUsage(fsys.PathDir(w.path)); err != nil || usage.AvailBytes >= most+most/2 {
		_ = disk.Reserve(w.file, most) // without it, writes find their own room
	}
}

// remake puts the witness's bytes in a new file, as room can be reserved on Btrfs only in an empty one.
// The caller syncs the folder before the next write. If it fails, the old file stays in use.
func (w *File) remake(fsys vfs.FS) error {
	info, err := os.Lstat(w.path)
	if err != nil || !info.Mode().IsRegular() { // a link may be what keeps it off the mail's disk
		return err
	}
	data, err := disk.ReadFile(fsys, w.path)
	if err != nil {
		return err
	}
	next := File{path: w.path + ".remade"}
	next.file, err = fsys.Create(next.path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	next.reserve(fsys)
	_, err = next.file.WriteAt(data, 0)
	err = errors.Join(err, next.file.Sync())
	if err == nil {
		err = fsys.Rename(next.path, w.path)
	}
	if err != nil {
		return errors.Join(err, next.file.Close(), fsys.Remove(next.path))
	}
	w.file, next.file = next.file, w.file
	return next.file.Close()
}

func (w *File) explain(err error) error {
	if err != nil {
		return fmt.Errorf("writing the witness %s: %w", w.path, err)
	}
	return nil
}

// Write leaves the sync for later, except where a witness that was behind would mislead.
func (w *File) Write(seen protocol.Witness) error {
	seen.Birthmark, seen.Copied = w.birthmark, false
	if reflect.DeepEqual(seen, w.last) {
		return nil
	}
	var data [fileSize]byte
	binary.BigEndian.PutUint16(data[4:], uint16(len(codec.Append(data[headerSize:headerSize], &seen))))
	binary.BigEndian.PutUint32(data[:], crc32.ChecksumIEEE(data[4:]))
	call := w.writes.Begin()
	added, err := w.addWithdrawals(seen.Withdrew)
	if err == nil {
		_, err = w.file.WriteAt(data[:], 0)
	}
	w.writes.End(call)
	w.unsynced.Store(true)
	if err == nil && (added || w.last.WouldMislead(seen)) {
		call = w.writes.Begin()
		err = w.file.SyncData()
		w.writes.End(call)
	}
	if err == nil {
		w.last = seen
	}
	return w.explain(err)
}

// addWithdrawals writes those that the file lacks, and reports whether there were any.
func (w *File) addWithdrawals(all []merge.Withdrawal) (bool, error) {
	had := len(w.last.Withdrew)
	if had > len(all) || had > 0 && &all[0] != &w.last.Withdrew[0] && !slices.Equal(all[:had], w.last.Withdrew) {
		had = 0 // they have been dropped since, and these are others
	}
	if had == len(all) {
		return false, nil
	}
	var data []byte
	for _, one := range all[had:] {
		data = binary.BigEndian.AppendUint64(data, uint64(one))
	}
	_, err := w.file.WriteAt(data, int64(fileSize+had*withdrawalSize))
	return true, err
}

// Last returns what was last written, or else found. It must not overlap a Write.
func (w *File) Last() *protocol.Witness { return &w.last }

// Stalled returns how long a Write has been waiting for the disk.
func (w *File) Stalled() time.Duration { return w.writes.Stalled() }

// SyncAlways is Sync, even if another Sync has taken on the last write and has yet to end.
func (w *File) SyncAlways() error { return w.explain(w.file.SyncData()) }

// Sync makes the last write durable.
func (w *File) Sync() error {
	if !w.unsynced.Swap(false) {
		return nil
	}
	return w.explain(w.file.SyncData())
}

// Close syncs it first.
func (w *File) Close() error {
	if w.file == nil {
		return nil
	}
	return errors.Join(w.Sync(), w.file.Close())
}
