package disk

import (
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// ReadFile returns nil if there is none.
func ReadFile(fsys vfs.FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	return io.ReadAll(Insistent{File: f})
}

// ReadUncached is ReadFile for a short one, from the disk itself if the file system allows it.
func ReadUncached(fsys vfs.FS, path string) ([]byte, error) {
	f, err := fsys.Open(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return nil, err
	}
	BypassCache(f)
	aligned, _ := Pages(info.Size())
	if n, err := f.ReadAt(aligned, 0); int64(n) < info.Size() {
		return nil, err
	}
	return aligned[:info.Size()], nil
}

// WriteFile makes a file's bytes durable, but not its name.
func WriteFile(fsys vfs.FS, name, text string) error {
	f, err := fsys.Create(name, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = f.Write([]byte(text))
	return errors.Join(err, f.Sync(), f.Close())
}

// ReplaceFile is WriteFile, but a crash leaves either the old text or the new.
func ReplaceFile(fsys vfs.FS, name, text string) error {
	if err := WriteFile(fsys, name+".new", text); err != nil {
		return err
	}
	return fsys.Rename(name+".new", name)
}

// ListIfThere takes a folder that is missing for an empty one.
func ListIfThere(fsys vfs.FS, dir string) ([]string, error) {
	names, err := fsys.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return names, err
}

// WithChecksum adds a second line to the one line of a file. Later formats must keep that as it is.
func WithChecksum(line string) string {
	return fmt.Sprintf("%schecksum %08x\n", line, crc32.ChecksumIEEE([]byte(line)))
}

// Exists fails only if it can't tell.
func Exists(fsys vfs.FS, path string) (bool, error) {
	_, err := fsys.Stat(path)
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Mark makes an empty file, durably.
func Mark(fsys vfs.FS, path string) error {
	f, err := fsys.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(f.Close(), SyncDir(fsys, fsys.PathDir(path)))
}

// Unmark removes one, durably.
func Unmark(fsys vfs.FS, path string) error {
	if err := fsys.Remove(path); err != nil {
		return err
	}
	return SyncDir(fsys, fsys.PathDir(path))
}
