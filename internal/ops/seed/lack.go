package seed

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/store"
)

// To have copied all the files that the survivor has is not to have all its mail: it may lack a volume, or bodies that have yet to cross.
// So a pass and a restore both compare the records with the files.

// mostNamed bounds a lack's memory.
const mostNamed = 1 << 16

// A lack is the bodies that some records use, and of which the shelf has no copy.
type lack struct {
	any   bool // there may be deleted mail and damaged copies too, which the next two leave out
	count int64
	some  map[mailbox.ContentID]bool
	// lastCopies says that the earlier records have a sound copy of a body which these lack, or have damaged.
	lastCopies bool
}

// lackOf compares an index with the shelf. earlier is that of the records which it is to replace, or nil. No file may be arriving.
func (s *shelf) lackOf(ctx context.Context, index body.Index, earlier *body.Index) (l lack, _ error) {
	var mu sync.Mutex
	l.some = map[mailbox.ContentID]bool{}
	err := index.EachAbsent(ctx, s.maySupply, func(b body.Absence) (err error) {
		var had bool
		if earlier != nil {
			had, err = earlier.Supplies(b.ID, s.maySupply)
		}
		mu.Lock()
		defer mu.Unlock()
		l.any, l.lastCopies = true, l.lastCopies || had
		if b.Used && !s.holds(b.At) {
			if l.count++; len(l.some) < mostNamed {
				l.some[b.ID] = true
			}
		}
		return err
	})
	return l, err
}

// holds reports whether the shelf has those bytes, sound or not.
func (s *shelf) holds(at segment.Location) bool {
	f := s.files[at.Segment]
	return f != nil && at.Offset+at.Length <= f.size
}

// maySupply is has, but trusts a file that has not been checked.
func (s *shelf) maySupply(at segment.Location) bool {
	return s.has(at) || s.holds(at) && s.files[at.Segment].checked == nil
}

// lasting returns how many of them the pass before had lacked too. On a linked survivor a few are always on their way.
func (l lack) lasting(before lack) (n int64) {
	if l.count > mostNamed {
		return l.count
	}
	for id := range l.some {
		if before.some[id] {
			n++
		}
	}
	return n
}

// withIndex lends that of the records in a folder.
func withIndex(dir string, use func(body.Index) error) error {
	records, err := store.OpenSoundBackup(vfs.Default, dir)
	if err != nil {
		return err
	}
	defer records.Close()
	return use(records.BodyIndex())
}
