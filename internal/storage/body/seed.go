package body

import (
	"context"
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Settled returns the segments that no later checkpoint has more lines for.
func Settled(s *Store) map[segment.ID]bool {
	settled := map[segment.ID]bool{}
	for id := range s.segments.Sizes() {
		settled[id] = s.segments.Sealed(id)
	}
	return settled
}

// OpenSegment opens a sealed one, and says how much of it a copy needs.
func OpenSegment(s *Store, id segment.ID) (_ vfs.File, length int64, _ error) {
	file, err := s.segments.Open(id)
	if err != nil {
		return nil, 0, err
	}
	if length, err = s.segments.Length(id); err != nil {
		return nil, 0, errors.Join(err, file.Close())
	}
	return file, length, nil
}

// Extents returns the segments that a checkpoint has bodies in, and where the last of those ends.
func Extents(checkpoint Index) (map[segment.ID]int64, error) {
	last, err := (&Store{db: checkpoint.DB}).lastLines()
	ends := make(map[segment.ID]int64, len(last))
	for _, l := range last {
		ends[l.Segment] = l.Offset + l.Length
	}
	return ends, err
}

// CopyIndex fills an empty database with a checkpoint's entries, digests and lines, for the copies that are here, and with no reference.
// The bodies are then as if the peer had just sent them: the rebuild links those that are in use, and collection takes the rest.
func CopyIndex(ctx context.Context, from Index, to *meta.DB, here func(segment.Location) bool) error {
	var damaged sync.Map // of segment.Location
	err := copyKeys(ctx, from.DB, to, meta.BodyKey, func(it *meta.Iterator) (bool, error) {
		if len(it.Key()) != keySize {
			return false, nil
		}
		e, err := decodeEntry(it.Value())
		if e.damaged {
			damaged.Store(e.Location, nil)
		}
		return !e.damaged && here(e.Location), err
	})
	if err != nil {
		return err
	}
	if err := copyKeys(ctx, from.DB, to, meta.WhereaboutsKey, func(it *meta.Iterator) (bool, error) {
		if len(it.Key()) != keySize {
			return false, nil
		}
		_, here, err := to.Get(entryKey(mailbox.ContentID(it.Key()[1:])), meta.Likely)
		return here, err
	}); err != nil {
		return err
	}
	return copyKeys(ctx, from.DB, to, meta.LineKey, func(it *meta.Iterator) (bool, error) {
		l, err := decodeLine(it)
		_, isDamaged := damaged.Load(l.Location)
		return !isDamaged && here(l.Location), err
	})
}

// copyKeys writes whole tables, on all processors. The keys' next two bytes are random, so those divide them evenly.
func copyKeys(ctx context.Context, from, to *meta.DB, first byte, keeps func(*meta.Iterator) (bool, error)) error {
	const perTable, prefixes = 32 << 20, 1 << 16
	size, err := from.Size(meta.Under(first))
	if err != nil {
		return err
	}
	atOnce := runtime.GOMAXPROCS(0)
	tables := make([]meta.Table, min(max(int(size/perTable), atOnce), prefixes))
	for i := range tables {
		keys := meta.Under(first)
		keys.From = binary.BigEndian.AppendUint16([]byte{first}, uint16(prefixes*i/len(tables)))
		if i+1 < len(tables) {
			keys.To = binary.BigEndian.AppendUint16([]byte{first}, uint16(prefixes*(i+1)/len(tables)))
		}
		tables[i] = func(w *meta.TableWriter) error { return copySpan(from, w, keys, keeps) }
	}
	for some := range slices.Chunk(tables, atOnce) {
		if err := to.Ingest(some, ctx.Err); err != nil {
			return err
		}
	}
	return nil
}

func copySpan(from *meta.DB, to *meta.TableWriter, keys meta.Span, keeps func(*meta.Iterator) (bool, error)) error {
	it, err := from.NewIter(keys)
	if err != nil {
		return err
	}
	for it.First(); it.Valid() && err == nil; it.Next() {
		var kept bool
		if kept, err = keeps(it); kept && err == nil {
			err = to.Set(it.Key(), it.Value())
		}
	}
	return errors.Join(err, it.Close())
}

// An Absence is a body of which a copy of a store has no sound record.
type Absence struct {
	ID   mailbox.ContentID
	At   segment.Location // zero unless the store had one
	Used bool             // or else it is deleted mail, or garbage
}

// EachAbsent visits those of a checkpoint, several at once. here says which of its records the copy has.
func (checkpoint Index) EachAbsent(ctx context.Context, here func(segment.Location) bool, visit func(Absence) error) error {
	return (&Store{db: checkpoint.DB}).eachBodyAtOnce(ctx, func(it item) error {
		switch {
		case !it.stored || it.damaged:
			return visit(Absence{ID: it.id, Used: it.referenced})
		case !here(it.Location):
			return visit(Absence{it.id, it.Location, it.referenced})
		}
		return nil
	})
}

// Supplies reports whether a checkpoint knows of a sound record of a body that the copy has.
func (checkpoint Index) Supplies(id mailbox.ContentID, here func(segment.Location) bool) (bool, error) {
	e, err := (&Store{db: checkpoint.DB}).lookup(id)
	if errors.Is(err, ErrMissing) {
		return false, nil
	}
	return err == nil && !e.damaged && here(e.Location), err
}
