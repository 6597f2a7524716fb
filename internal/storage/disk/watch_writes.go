package disk

import "github.com/cockroachdb/pebble/v2/vfs"

// Writes returns a file system whose changes and syncs the watch times. A frozen disk still answers every read.
func (w *Watch) Writes(fs vfs.FS) vfs.FS { return timedWrites{fs, w} }

type timedWrites struct {
	vfs.FS
	watch *Watch
}

func (fs timedWrites) file(f vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return writtenFile{f, fs.watch}, nil
}

func (fs timedWrites) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	defer fs.watch.End(fs.watch.Begin())
	return fs.file(fs.FS.Create(name, category))
}

func (fs timedWrites) OpenDir(name string) (vfs.File, error) {
	defer fs.watch.End(fs.watch.Begin())
	return fs.file(fs.FS.OpenDir(name))
}

func (fs timedWrites) Rename(from, to string) error {
	defer fs.watch.End(fs.watch.Begin())
	return fs.FS.Rename(from, to)
}

func (fs timedWrites) Remove(name string) error {
	defer fs.watch.End(fs.watch.Begin())
	return fs.FS.Remove(name)
}

func (fs timedWrites) RemoveAll(name string) error {
	defer fs.watch.End(fs.watch.Begin())
	return fs.FS.RemoveAll(name)
}

func (fs timedWrites) Unwrap() vfs.FS { return fs.FS }

type writtenFile struct {
	vfs.File
	watch *Watch
}

func (f writtenFile) Write(p []byte) (int, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.Write(p)
}

func (f writtenFile) WriteAt(p []byte, offset int64) (int, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.WriteAt(p, offset)
}

func (f writtenFile) Sync() error {
	defer f.watch.End(f.watch.Begin())
	return f.File.Sync()
}

func (f writtenFile) SyncData() error {
	defer f.watch.End(f.watch.Begin())
	return f.File.SyncData()
}

func (f writtenFile) SyncTo(length int64) (bool, error) {
	defer f.watch.End(f.watch.Begin())
	return f.File.SyncTo(length)
}
