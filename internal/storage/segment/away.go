package segment

import (
	"errors"
	"io/fs"
	"maps"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// HoldsMail reports whether a name is that of a segment's file, or of a copy that has been begun.
func HoldsMail(name string) bool { return IsFile(strings.TrimSuffix(name, movingSuffix)) }

// Detach forgets the segments of a volume that is missing. Nothing looks there until Attach. It may be called again and again.
func (d *Dir) Detach(v *Volume) {
	v.Disk.Close()
	if v.detached.Store(true); v.Empty() {
		return
	}
	d.mu.RLock()
	all := slices.Collect(maps.Values(d.segments))
	d.mu.RUnlock()
	for _, s := range all {
		if s.volume.Load() == v {
			d.park(s)
		}
	}
}

// park forgets a segment whose file may be back.
func (d *Dir) park(s *segment) {
	d.Seal(s.id) // or new mail would go on into a file that has no name
	d.forget(s)
	d.mu.Lock()
	defer d.mu.Unlock()
	if v := s.volume.Load(); v.gate != nil {
		v.parked[s.id] = true
	}
}

// Attach lists a volume's segments again, or for the first time. No file may be made there before it has returned.
func (d *Dir) Attach(v *Volume) error {
	if !v.opened {
		if err := d.openVolume(v, false); err != nil {
			return err
		}
	}
	d.mu.RLock()
	parked := slices.Collect(maps.Keys(v.parked)) // any other file may be a draft, which would pass for garbage
	d.mu.RUnlock()
	for _, id := range parked {
		info, err := d.fs.Stat(d.nameOn(v, id))
		if err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
		if err == nil && d.find(id) == nil {
			d.listFound(v, id, info)
		}
		d.mu.Lock()
		delete(v.parked, id)
		d.mu.Unlock()
	}
	v.detached.Store(false)
	return nil
}

// ReadDetached opens a file that no longer counts as a segment.
func (d *Dir) ReadDetached(v *Volume, id ID) (vfs.File, error) { return d.fs.Open(d.nameOn(v, id)) }

// ListDetached returns the files that ReadDetached can open.
func (d *Dir) ListDetached(v *Volume) (ids []ID, _ error) {
	names, err := d.fs.List(v.path)
	for _, name := range names {
		if id, ok := parseID(name); ok {
			ids = append(ids, id)
		}
	}
	return ids, err
}

// Knows reports whether a segment is here.
func (d *Dir) Knows(id ID) bool { return d.find(id) != nil }
