package segment

import (
	"cmp"
	"errors"
	"io"
	"io/fs"

	"github.com/cespare/xxhash/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/storage/disk"
)

// Write is some records that a release of format 6 has written together, and noted in its log before they were synced.
type Write struct {
	Location
	Sum uint64
	// Named says that the file's name was durable already, so no power cut can have taken the file.
	Named bool
}

// Code implements codec.Record.
func (w *Write) Code(c *codec.Coder) {
	codec.Int(c, 1, &w.Segment)
	codec.Int(c, 2, &w.Offset)
	codec.Int(c, 3, &w.Length)
	codec.Int(c, 4, &w.Sum)
	codec.Bool(c, 5, &w.Named)
}

// Survivors returns how many of the writes from before a crash are whole, up to the first that isn't. It makes those durable.
// One that the disk can't read, or whose file has been deleted, counts as whole: it may have been acknowledged, and is repaired like any other damage.
func Survivors(fsys vfs.FS, dirs []string, writes []Write) (whole int, err error) {
	files := map[ID]vfs.File{}
	defer func() {
		for _, file := range files {
			err = errors.Join(err, file.SyncData(), file.Close())
		}
	}()
	for i, w := range writes {
		if files[w.Segment] == nil {
			file, err := openIfThere(fsys, dirs, w.Segment)
			if err == nil && file == nil && w.Named {
				continue
			} else if err != nil || file == nil {
				return i, err
			}
			files[w.Segment] = file
		}
		survived, err := w.repeat(files[w.Segment])
		if err != nil || !survived {
			return i, err
		}
	}
	return len(writes), nil
}

// openIfThere also makes the segment's name durable.
func openIfThere(fsys vfs.FS, dirs []string, id ID) (vfs.File, error) {
	for _, dir := range dirs {
		name := fsys.PathJoin(dir, id.String())
		_, err := fsys.Stat(name)
		if errors.Is(err, fs.ErrNotExist) {
			continue
		}
		if err := cmp.Or(err, disk.SyncDir(fsys, dir)); err != nil {
			return nil, err
		}
		return fsys.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	}
	return nil, nil
}

// repeat writes the bytes again, if they are whole. If the last run ended with a failed sync, another would otherwise succeed without doing anything.
func (w Write) repeat(file vfs.File) (whole bool, err error) {
	data := make([]byte, w.Length)
	n, err := disk.Insistent{File: file}.ReadAt(data, w.Offset)
	if disk.Unreadable(err) {
		return true, nil
	} else if err != nil && err != io.EOF {
		return false, err
	}
	if xxhash.Sum64(data[:n]) != w.Sum {
		return false, nil
	}
	_, err = file.WriteAt(data, w.Offset)
	if disk.NoSpace(err) { // the file system copies on write, and a full disk must not keep the server down
		return true, nil
	}
	return true, err
}

// Lengths returns those of the segments in a folder, which need not exist. It changes nothing.
func Lengths(fsys vfs.FS, dir string) (map[ID]int64, error) {
	names, err := fsys.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	lengths := map[ID]int64{}
	for _, name := range names {
		if id, ok := parseID(name); ok {
			info, err := fsys.Stat(fsys.PathJoin(dir, name))
			if err != nil {
				return nil, err
			}
			lengths[id] = info.Size()
		}
	}
	return lengths, nil
}

// Written reports whether a record is known to begin at a place. A file's length can't show that, as zeros go ahead of its records.
func Written(fsys vfs.FS, dir string, at Location) bool {
	file, err := fsys.Open(fsys.PathJoin(dir, at.Segment.String()))
	if err != nil {
		return false
	}
	defer file.Close()
	var header [HeaderSize]byte
	return ReadFull(file, header[:], at.Offset) == nil && header != [HeaderSize]byte{}
}
