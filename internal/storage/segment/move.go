package segment

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// movingSuffix ends the name of a copy that is not yet whole and durable.
const movingSuffix = ".moving"

// Move seals a segment, and takes its file to another volume that has room, of a tier if it can. Its locations stay right.
// It must not run beside Cut, Remove or another Move of that segment.
func (d *Dir) Move(ctx context.Context, id ID, tier Tier) error {
	s := d.find(id)
	if s == nil || !d.seal(s) { // Rescue comes first
		return nil
	}
	from, err := s.volume.Load(), error(syscall.ENOSPC)
	for _, to := range d.choices(tier) {
		if to == from || to.room.Load() <= s.size.Load() {
			continue
		}
		err = d.copyTo(ctx, to, id)
		if err == nil && d.relist(s, to) {
			return from.fs.RemoveAll(d.nameOn(from, id))
		}
		if err == nil || errors.Is(err, ErrDamaged) {
			break
		}
	}
	return err
}

func (d *Dir) copyTo(ctx context.Context, to *Volume, id ID) error {
	to.writing.Add(1)
	defer to.writing.Add(-1)
	source, err := d.ReadInTurn(id)
	if err != nil {
		return unreadable(err)
	}
	defer source.Close()
	name := d.nameOn(to, id)
	target, err := d.createOn(to, name+movingSuffix)
	if err != nil {
		return err
	}
	defer to.fs.RemoveAll(name + movingSuffix) // or else the next start does
	defer target.Close()
	if err := d.copyFile(ctx, InTurn(target, to.Disk, id), source); err != nil {
		return err
	}
	if err := d.synced(target.SyncData(), name); err != nil {
		return err
	}
	if err := to.fs.Rename(name+movingSuffix, name); err != nil {
		return err
	}
	return d.syncDir(to, to.path)
}

// copyFile copies the zeros at the end too, as a backup knows a file by its name and length.
func (d *Dir) copyFile(ctx context.Context, target, source vfs.File) error {
	info, err := source.Stat()
	if err != nil {
		return err
	}
	size, inTurns := int64(writeSize), takesTurns(target) || takesTurns(source)
	if inTurns {
		size = Stretch()
	}
	for offset := int64(0); err == nil && offset < info.Size(); offset += size {
		piece, done := Location{Offset: offset, Length: min(size, info.Size()-offset)}, func() {}
		if !inTurns {
			done = d.Throttle.Bulk(piece.Length)
		}
		err = Load(source, piece, func(data []byte) error {
			if _, err := target.WriteAt(data, offset); err != nil {
				return err
			}
			_, err := target.SyncTo(offset + piece.Length)
			return cmp.Or(err, ctx.Err())
		})
		done()
	}
	return err
}

// relist reports false if the segment has been missed meanwhile. Both files then stay until the next start.
func (d *Dir) relist(s *segment, to *Volume) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.segments[s.id] != s {
		return false
	}
	from, size := s.volume.Swap(to), s.size.Load()
	from.bytes.Add(-size)
	from.files.Add(-1)
	to.bytes.Add(size)
	to.files.Add(1)
	s.seen = d.listings
	return true
}

// dropLesser is for a segment that has a file on a second volume, after a crash in a move or a copy by hand.
// Segments are only appended to, so the file that has been written further has all that the other has.
func (d *Dir) dropLesser(s *segment, second *Volume) (kept *Volume, _ error) {
	first := s.volume.Load()
	if disk.Same(d.fs, d.nameOn(first, s.id), d.nameOn(second, s.id)) {
		return nil, fmt.Errorf("%s and %s share the file %v: give each volume a folder of its own", first.path, second.path, s.id)
	}
	inFirst, err := d.written(d.nameOn(first, s.id))
	inSecond, secondErr := d.written(d.nameOn(second, s.id))
	switch {
	case err != nil || secondErr != nil:
		return nil, errors.Join(err, secondErr)
	case inSecond > inFirst:
		return second, d.remove(s)
	}
	return first, d.fs.Remove(d.nameOn(second, s.id))
}

// written returns a file's length without the zeros at its end.
func (d *Dir) written(name string) (int64, error) {
	file, err := d.fs.Open(name)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	buffer := make([]byte, writeSize)
	for end := info.Size(); end > 0; end -= writeSize {
		start := max(0, end-writeSize)
		if err := ReadFull(file, buffer[:end-start], start); err != nil {
			return 0, fmt.Errorf("%s: %w", name, err)
		}
		if rest := bytes.TrimRight(buffer[:end-start], "\x00"); len(rest) > 0 {
			return start + int64(len(rest)), nil
		}
	}
	return 0, nil
}
