package store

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
)

// The witness file is a checksum, a length and a protocol.Witness. It fits
// in a sector, so it is overwritten in place. The withdrawals follow that sector. They
// need no checksum, as one that is torn or left over matches no UID that is in use.
const (
	witnessSize    = 512
	witnessHeader  = 4 + 2
	withdrawalSize = 8
)

type witness struct {
	file     vfs.File
	path     string
	last     protocol.Witness // only the syncer uses it
	unsynced atomic.Bool
	writes   disk.Watch // those that a sync of the store waits for
}

// readWitness returns nil if there is none. One that is damaged is as good as none.
func readWitness(fsys vfs.FS, path string) (*protocol.Witness, error) {
	data, err := disk.ReadFile(fsys, path)
	if err != nil && !meta.IsDamage(err) {
		return nil, fmt.Errorf("reading the witness: %w", err)
	}
	data, rest := data[:min(len(data), witnessSize)], data[min(len(data), witnessSize):]
	sound := len(data) > witnessHeader && binary.BigEndian.Uint32(data) == crc32.ChecksumIEEE(data[4:])
	if sound && len(data) < witnessSize { // its data folder may be merely unmounted
		return nil, fmt.Errorf("the witness %s was written %s; if its mail has been copied, delete it", path, beforeRelease1)
	}
	var w protocol.Witness
	if !sound || len(data) != witnessSize ||
		codec.Decode(data[witnessHeader:min(witnessHeader+int(binary.BigEndian.Uint16(data[4:])), witnessSize)], &w) != nil {
		return nil, nil
	}
	for ; len(w.Withdrew) < w.Withdrawals && len(rest) >= withdrawalSize; rest = rest[withdrawalSize:] {
		w.Withdrew = append(w.Withdrew, merge.Withdrawal(binary.BigEndian.Uint64(rest)))
	}
	return &w, nil
}

func openWitness(fsys vfs.FS, path string, atStart *protocol.Witness) (*witness, error) {
	w := &witness{path: path}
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
		err = disk.SyncDir(fsys, fsys.PathDir(path))
	}
	return w, w.explain(err)
}

// reserve takes the room that the file may need: if it had to grow on a disk that has filled up since, every sync would wait.
// It never takes the last of a disk, as the files beside it are written far more often.
func (w *witness) reserve(fsys vfs.FS) {
	const most = witnessSize + maxWithdrawals*withdrawalSize
	if usage, err := fsys.GetDiskUsage(fsys.PathDir(w.path)); err != nil || usage.AvailBytes >= most+most/2 {
		_ = disk.Reserve(w.file, most) // without it, writes find their own room
	}
}

// remake puts the witness's bytes in a new file, as room can be reserved on Btrfs only in an empty one.
// The caller syncs the folder before the next write. If it fails, the old file stays in use.
func (w *witness) remake(fsys vfs.FS) error {
	info, err := os.Lstat(w.path)
	if err != nil || !info.Mode().IsRegular() { // a link may be what keeps it off the mail's disk
		return err
	}
	data, err := disk.ReadFile(fsys, w.path)
	if err != nil {
		return err
	}
	next := witness{path: w.path + ".remade"}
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

func (w *witness) explain(err error) error {
	if err != nil {
		return fmt.Errorf("writing the witness %s: %w", w.path, err)
	}
	return nil
}

// write leaves the sync for later, except where a witness that was behind would mislead.
func (w *witness) write(seen protocol.Witness) error {
	if reflect.DeepEqual(seen, w.last) {
		return nil
	}
	var data [witnessSize]byte
	binary.BigEndian.PutUint16(data[4:], uint16(len(codec.Append(data[witnessHeader:witnessHeader], &seen))))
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
func (w *witness) addWithdrawals(all []merge.Withdrawal) (bool, error) {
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
	_, err := w.file.WriteAt(data, int64(witnessSize+had*withdrawalSize))
	return true, err
}

// WitnessStalled returns how long a sync has been waiting for the witness. That is on another disk, so Quiet says nothing of it.
func (s *Store) WitnessStalled() time.Duration { return s.witness.writes.Stalled() }

func (w *witness) sync() error {
	if !w.unsynced.Swap(false) {
		return nil
	}
	return w.explain(w.file.SyncData())
}

func (w *witness) close() error {
	if w.file == nil {
		return nil
	}
	return errors.Join(w.sync(), w.file.Close())
}
