package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Open implements vfs.FS. It waits for a descriptor, as a table that can't be opened would stop the store.
func (fs *PebbleFS) Open(name string, opts ...vfs.OpenOption) (f vfs.File, err error) {
	err = fs.awaitFiles(func() error {
		f, err = fs.FS.Open(name, opts...)
		return err
	})
	return f, err
}
