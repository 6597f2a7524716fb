package segment

import (
	"cmp"
	"maps"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/ring"
)

// A Stray is a record that is durable in the ring, and can't be written to its place: its file is gone, older, or refuses.
// One with no record says that damage to the ring may have taken some of its segment.
type Stray struct {
	At     Location
	Record []byte
}

// PutBack is for a start. It makes a ring's pieces durable in their segments, which may be in any of the folders.
func PutBack(fsys vfs.FS, dirs []string, contents ring.Contents) (strays []Stray) {
	for id, all := range ring.ByFile(contents.Pieces, ring.OfSegment) {
		left := all
		for _, dir := range dirs {
			if misfits, err := ring.PutBack(fsys, fsys.PathJoin(dir, ID(id).String()), all); err == nil && len(misfits) < len(left) {
				left = misfits
			}
		}
		for _, p := range left {
			strays = appendStray(strays, Location{ID(id), p.Offset, int64(len(p.Data))}, p.Data)
		}
	}
	for _, id := range contents.Suspects {
		strays = append(strays, Stray{At: Location{Segment: ID(id)}})
	}
	return strays
}

func appendStray(strays []Stray, at Location, record []byte) []Stray {
	if at.Length < HeaderSize { // it is the file's own header
		return strays
	}
	return append(strays, Stray{at, record})
}

func (b *behind) keepStrays() {
	kept := map[Location][]byte{}
	for _, s := range b.strays {
		if s.Record != nil {
			kept[s.At] = s.Record
		}
	}
	if len(kept) > 0 {
		b.kept.Store(&kept)
	}
}

// OpenStray returns a file that has just one record, if that is an earlier run's stray; and otherwise nil.
// What its segment has in that place says nothing of it.
func (d *Dir) OpenStray(at Location) vfs.File {
	if b := d.Live.behind; b != nil {
		if kept := b.kept.Load(); kept != nil && (*kept)[at] != nil {
			return strayFile{vfs.NewMemFile(nil), Stray{at, (*kept)[at]}}
		}
	}
	return nil
}

// IsStray reports whether OpenStray has a record.
func (d *Dir) IsStray(at Location) bool { return d.OpenStray(at) != nil }

// strayFile has zeros around its record.
type strayFile struct {
	vfs.File
	stray Stray
}

func (f strayFile) ReadAt(p []byte, offset int64) (int, error) {
	clear(p)
	at := f.stray.At
	if from := max(offset, at.Offset); from < min(offset+int64(len(p)), at.Offset+at.Length) {
		copy(p[from-offset:], f.stray.Record[from-at.Offset:])
	}
	return len(p), nil
}

// EndsInZeros reports whether a record may never have been written. One that can't be read is left to its readers.
func (d *Dir) EndsInZeros(at Location) bool {
	file, err := d.Read(at.Segment)
	if err != nil {
		return false
	}
	defer file.Close()
	var end [HeaderSize]byte
	return ReadFull(file, end[:], at.Offset+at.Length-HeaderSize) == nil && end == [HeaderSize]byte{}
}

// Rescue has adopt store the strays anew and make that durable, if there are any. One goroutine calls it, now and then.
func (d *Dir) Rescue(adopt func([]Stray) error) error {
	b := d.Live.behind
	if b == nil {
		return nil
	}
	if b.adopted == nil {
		b.kept.Store(nil) // a turn late, for a reader that has just looked up the old place
	} else {
		if err := adopt(b.strays); err != nil {
			return err
		}
		if err := b.adopted(); err != nil {
			return err
		}
		b.strays, b.adopted = nil, nil
	}
	if !b.failing.Load() || d.failure() != nil {
		return nil
	}
	b.mu.Lock()
	due := maps.Clone(b.due)
	b.mu.Unlock()
	var err error
	for s := range due {
		err = cmp.Or(err, b.rescue(s, adopt))
	}
	return cmp.Or(err, b.flush())
}

func (b *behind) rescue(s *segment, adopt func([]Stray) error) error {
	u := s.unwritten.Load()
	if b.dir.seal(s) {
		return nil
	}
	var strays []Stray
	b.flushing <- struct{}{}
	for _, at := range u.records(s.id) {
		record := make([]byte, at.Length)
		u.overlay(record, at.Offset)
		strays = appendStray(strays, at, record)
	}
	<-b.flushing
	if err := adopt(strays); err != nil {
		return err
	}
	b.flushing <- struct{}{}
	defer func() { <-b.flushing }()
	s.unwritten.Store(nil) // whoever is reading keeps it
	u.closeFolder()
	b.mu.Lock()
	added := b.due[s]
	b.mu.Unlock()
	if added > 0 {
		b.clear(s, added)
	}
	return nil
}
