package backup

import (
	"errors"
	"path"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A view shows an encrypted backup as the data folder viewRoot.
// Its folders, and an empty stand-in for each file, are in memory, so nothing can be written through it.
type view struct {
	vfs.FS
	backup *Backup
}

const viewRoot = "/backup"

func newView(b *Backup) (view, error) {
	v := view{vfs.NewMem(), b}
	for name := range b.Files {
		name = path.Join(viewRoot, name)
		made := v.MkdirAll(path.Dir(name), 0o700)
		standIn, err := v.Create(name, vfs.WriteCategoryUnspecified)
		if err != nil {
			return v, errors.Join(made, err)
		}
		standIn.Close()
	}
	return v, nil
}

func inBackup(name string) string { return strings.TrimPrefix(name, viewRoot+"/") }

func (v view) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	if _, found := v.backup.Files[inBackup(name)]; found {
		return v.backup.open(inBackup(name))
	}
	return v.FS.Open(name, options...)
}

func (v view) Stat(name string) (vfs.FileInfo, error) {
	info, err := v.FS.Stat(name)
	if f, found := v.backup.Files[inBackup(name)]; found {
		return resized{info, f.Size}, err
	}
	return info, err
}

type resized struct {
	vfs.FileInfo
	size int64
}

func (r resized) Size() int64 { return r.size }
