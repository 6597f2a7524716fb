package disk

import (
	"errors"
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
