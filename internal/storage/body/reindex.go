package body

import (
	"runtime"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Reindex gives every sound body in some folders of segments an entry in db, and returns their number. It
// adds no references: deleted and refused mail lies there too, and only facts can tell which is which.
func Reindex(fs vfs.FS, dir string, db *meta.DB, others ...string) (int64, error) {
	segments, err := segment.Open(fs, dir, func(error) {}, others...) // Scan returns the error too
	if err != nil {
		return 0, err
	}
	defer segments.Close()
	codec := segment.NewCodec()
	var found atomic.Int64
	var scans errgroup.Group
	scans.SetLimit(min(runtime.GOMAXPROCS(0), 8*(1+len(others))))
	for id := range segments.Sizes() {
		scans.Go(func() error {
			batch := db.NewBatch()
			defer batch.Close()
			_ = batch.Delete(countKey(id)) // so that collection vets what is found
			whole, err := segments.Scan(codec, id, func(content mailbox.ContentID, size int64, at segment.Location) {
				entry{Location: at, size: size}.put(batch, content)
				found.Add(1)
			})
			if err != nil {
				return err
			} else if !whole {
				_ = batch.Set(unreadKey(id), nil) // can't fail without an index
			}
			return db.Apply(batch)
		})
	}
	err = scans.Wait()
	return found.Load(), err
}

// Matches reports whether some folders are known to be those of an index:
// each segment that it names is in just one of them, and each that has segments has one of those.
func Matches(fs vfs.FS, db *meta.DB, dirs []string) bool {
	last, err := (&Store{db: db}).lastLines()
	if err != nil {
		return false
	}
	found := map[segment.ID]bool{}
	for _, dir := range dirs {
		lengths, err := segment.Lengths(fs, dir)
		before := len(found)
		for _, l := range last {
			length, here := lengths[l.Segment]
			if here && (found[l.Segment] || length < l.Offset+l.Length || !segment.Written(fs, dir, l.Location)) {
				return false
			} else if here {
				found[l.Segment] = true
			}
		}
		if err != nil || len(lengths) > 0 && len(found) == before {
			return false
		}
	}
	return len(found) == len(last)
}
