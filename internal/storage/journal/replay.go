package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/ring"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Files says where a ring's pieces belong.
type Files struct {
	Metadata string
	Volumes  []string
	VolumeFS vfs.FS // on which no call to those hangs
	// MarkDamaged has the metadata recovered, as it would be for a log that can't be read.
	MarkDamaged func() error
	// MarkTorn records that the last frame's commits are left out. It comes before the ring goes.
	MarkTorn func() error
}

// replayed is the rings that earlier runs have left.
type replayed struct {
	fsys   vfs.FS
	dir    string
	names  []string
	strays []segment.Stray
	kept   atomic.Bool // for those
}

// Replay implements Writer.
//
// A last frame that is not whole may be torn or damaged, and one disk can't tell which. Its commits are left out, so the log ends at the sync before.
// If anybody was answered, then the outbox, the peer or a stand-in knows of a later position, and the disk is found to be damaged or old.
func (j *Ring) Replay(to *Files, log *slog.Logger) (err error) {
	r := &j.replayed
	r.fsys, r.dir = j.settler.fsys, j.settler.dir
	if r.names, err = ring.List(r.fsys, r.dir); err != nil || len(r.names) == 0 {
		return err
	}
	for i := 0; i < len(r.names) && to != nil; i++ {
		if err := r.putBack(r.names[i], to, log); err != nil {
			return fmt.Errorf("putting back the last changes from %s: %w", r.fsys.PathJoin(r.dir, r.names[i]), err)
		}
	}
	if r.kept.Store(len(r.strays) > 0); r.kept.Load() {
		return nil
	}
	return r.remove()
}

func (r *replayed) putBack(name string, to *Files, log *slog.Logger) error {
	contents, err := ring.Read(r.fsys, r.dir, name)
	switch {
	case err != nil:
		return err
	case contents.Unfinished:
		log.Error("the last changes can't be read: the metadata will be recovered, but check the disk", "file", r.fsys.PathJoin(r.dir, name))
		if err := to.MarkDamaged(); err != nil {
			return err
		}
	case contents.Torn:
		log.Info("dropping changes that were only partly on disk when the server stopped")
		if err := to.MarkTorn(); err != nil {
			return err
		}
	case contents.Damaged:
		log.Warn("part of the last changes can't be read: the peer will make up for that, but check the disk", "file", r.fsys.PathJoin(r.dir, name))
	}
	r.strays = append(r.strays, segment.PutBack(to.VolumeFS, to.Volumes, contents)...)
	for number, pieces := range ring.ByFile(contents.Pieces, ring.OfLog) {
		// A log that is gone has been flushed. If it is damaged or older instead, the opening finds that.
		_, err := ring.PutBack(r.fsys, r.fsys.PathJoin(to.Metadata, meta.LogName(number)), pieces)
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return nil
}

func (r *replayed) remove() error {
	for _, name := range r.names {
		if err := r.fsys.RemoveAll(r.fsys.PathJoin(r.dir, name)); err != nil {
			return err
		}
	}
	if err := disk.SyncDir(r.fsys, r.dir); err != nil {
		return err
	}
	r.kept.Store(false)
	return nil
}

// hand is for segment.Log.Attach.
func (r *replayed) hand() (strays []segment.Stray, adopted func() error) {
	if strays, r.strays = r.strays, nil; len(strays) > 0 {
		adopted = r.remove
	}
	return strays, adopted
}
