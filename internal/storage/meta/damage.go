package meta

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// ErrCorrupt is for a caller that finds a record which can't be right. It is damage.
var ErrCorrupt = pebble.ErrCorruption

// IsDamage tells what is wrong with the files from what may pass, such as a lack of descriptors, memory or rights.
func IsDamage(err error) bool {
	var errno syscall.Errno
	var op *fs.PathError
	switch {
	case pebble.IsCorruptionError(err), !errors.As(err, &errno), errno == syscall.ENOENT:
		return true
	case errors.As(err, &op) && op.Op == "read":
		return disk.Unreadable(errno)
	}
	return false
}

// UnlessDamage returns an error that a later attempt might not meet.
func UnlessDamage(err error) error {
	if err != nil && IsDamage(err) {
		return nil
	}
	return err
}

// listenForDamage catches it whoever was reading. Left to itself, Pebble calls Fatalf, or tries again for ever.
func (db *DB) listenForDamage(o *pebble.Options) {
	o.EventListener.DataCorruption = func(info pebble.DataCorruptionInfo) {
		db.o.Damaged(fmt.Errorf("%s: %w", info.Path, info.Details))
	}
	o.FS = watchedFS{o.FS, db}
}

// watchedFS reports the tables that are cut short or unreadable, which Pebble takes for passing errors.
// It repeats a read that fails, so that one which is passing starts no recovery.
type watchedFS struct {
	vfs.FS
	db *DB
}

func (w watchedFS) Open(name string, opts ...vfs.OpenOption) (vfs.File, error) {
	f, err := w.FS.Open(name, opts...)
	if err != nil {
		return nil, err
	}
	if f = (disk.Insistent{File: f}); !strings.HasSuffix(name, tableSuffix) {
		return f, nil
	}
	return watchedTable{f, name, w.db}, nil
}

func (w watchedFS) Unwrap() vfs.FS { return w.FS }

type watchedTable struct {
	vfs.File
	name string
	db   *DB
}

func (t watchedTable) ReadAt(p []byte, offset int64) (int, error) {
	n, err := t.File.ReadAt(p, offset)
	if n < len(p) && (err == io.EOF || IsDamage(err)) {
		t.db.o.Damaged(fmt.Errorf("%s: %w", t.name, err))
	}
	return n, err
}
