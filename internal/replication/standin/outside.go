package standin

import (
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
)

// HasStreams reports whether a Folder below a root has any that have not been dropped. It is for another process, and reads only names.
func HasStreams(root, dir string) bool {
	opened, err := os.OpenRoot(root)
	if err != nil {
		return false
	}
	defer opened.Close()
	if info, err := opened.Lstat(dir); err != nil || !info.IsDir() { // to open a pipe would hang
		return false
	}
	files, _ := fs.ReadDir(opened.FS(), dir)
	return slices.ContainsFunc(files, func(f fs.DirEntry) bool {
		return path.Ext(f.Name()) == liveSuffix && !strings.HasPrefix(f.Name(), bequestPrefix)
	})
}
