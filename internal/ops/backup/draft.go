package backup

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A Draft is a backup whose caller fetches the files itself. Like any, it outlasts a run that breaks off, and shares files with the one before.
type Draft struct {
	root    string
	partial *partial
	last    *Backup
	same    []string
}

// NewDraft begins the next backup in a folder, or goes on with it. The caller keeps others out of there, and must call Close.
func NewDraft(root string) (*Draft, error) {
	last, err := Find(root)
	if err != nil {
		last = new(Backup)
	}
	next, err := resume(filepath.Join(root, partialDir), Recipients{})
	return &Draft{root: root, partial: next, last: last}, err
}

// Dir returns where its files are.
func (d *Draft) Dir() string { return d.partial.Dir }

// Reuse reports whether it has a file already, and if so makes that part of the backup. For the stamp, see node.File.
func (d *Draft) Reuse(name string, size, stamp int64) bool {
	has, kept := d.partial.kept.Files[name]
	if !kept && !d.last.touched(name) {
		has = d.last.Files[name]
	}
	if stamp == 0 || has.Stamp != stamp || has.Size != size {
		return false
	}
	d.same = append(d.same, name)
	return true
}

// Save adds a file, unless check then fails. Several may run at once.
func (d *Draft) Save(name string, stamp int64, content io.Reader, check func(path string) error) error {
	stamped := make(chan int64, 1)
	stamped <- stamp
	return d.partial.save(name, content, stamped, check)
}

// Gather follows the last file. The folder can then be read, and a later run still goes on with it.
func (d *Draft) Gather() error { return d.partial.gather(d.last, d.same) }

// Replace follows Gather. It makes the draft the folder's only backup.
func (d *Draft) Replace() error {
	at, _ := nextTime(d.root)
	name := at.Format(nameLayout)
	if err := d.partial.seal(); err != nil {
		return err
	}
	if err := os.Rename(d.partial.Dir, filepath.Join(d.root, name)); err != nil {
		return err
	}
	d.partial.Dir = filepath.Join(d.root, name)
	if err := disk.SyncDir(vfs.Default, d.root); err != nil {
		return err
	}
	all, err := os.ReadDir(d.root)
	for _, e := range all {
		if e.Name() != name {
			err = errors.Join(err, os.RemoveAll(filepath.Join(d.root, e.Name())))
		}
	}
	return err
}

// Close may follow any error.
func (d *Draft) Close() {
	if d.partial != nil && d.partial.progress != nil {
		_ = d.partial.progress.Close() // a line that is lost costs one file
	}
}

// nextTime returns what to name a backup after. The newest is the one whose name sorts last, whatever a clock has once said.
func nextTime(root string) (at time.Time, misdated bool) {
	at = time.Now().UTC().Truncate(time.Millisecond)
	if before, found := newest(root); found && !at.After(before) {
		return before.Add(time.Millisecond), true
	}
	return at, false
}

// adopt adds a file of mail that lies outside the backup. On the same file system that takes neither time nor room.
func (s *spread) adopt(path string) error {
	name := filepath.Join(volume.Folder, filepath.Base(path))
	for _, t := range s.takers {
		if to, err := place(t.partial, name); err == nil && os.Link(path, to) == nil {
			return nil
		}
	}
	content, err := os.Open(path)
	if err != nil {
		return err
	}
	defer content.Close()
	info, err := content.Stat()
	if err == nil {
		_, err = save(s.folderFor(name, info.Size()), name, content)
	}
	return err
}
