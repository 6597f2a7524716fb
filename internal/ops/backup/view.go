package backup

import (
	"errors"
	"path"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/node"
)

// A view shows files as the data folder viewRoot, wherever they are and however they are read.
// Its folders, and an empty stand-in for each file, are in memory, so nothing can be written through it.
type view struct {
	vfs.FS
	files map[string]node.File
}

const viewRoot = "/backup"

func newView(files []node.File) (view, error) {
	v := view{vfs.NewMem(), map[string]node.File{}}
	for _, f := range files {
		name := path.Join(viewRoot, f.Name)
		v.files[name] = f
		made := v.MkdirAll(path.Dir(name), 0o700)
		standIn, err := v.Create(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return v, errors.Join(made, err)
		}
		standIn.Close()
	}
	return v, nil
}

func (v view) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if f, found := v.files[name]; found {
		return f.Open()
	}
	return v.FS.Open(name, options...)
}

func (v view) Stat(name string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(name)
	if f, found := v.files[name]; found {
		return resized{info, f.Size}, err
	}
	return info, err
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }
