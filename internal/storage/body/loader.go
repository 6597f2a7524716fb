package body

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"iter"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// loadedPerTable bounds a Loader's memory, at 64 bytes for each.
const loadedPerTable = 1 << 19

// A Table yields keys and their values, in order. Each is valid until the next.
type Table = iter.Seq2[[]byte, []byte]

// A Loader fills a store that has no bodies yet, and that nobody else has open. It makes the index as whole
// tables, which spares Pebble's log, its memtable and a flush. It is safe for concurrent use.
type Loader struct {
	segments *segment.Dir
	space    *space
	ingest   func(...Table) error
	perTable int
	indexing sync.Mutex // as tables that are ingested together must not overlap

	mu        sync.Mutex
	unindexed []loaded
}

type loaded struct {
	line
	size int64
}

// NewLoader needs the options' FS, Dir, DB, Volumes, Fail and Log. ingest adds tables to the database.
func NewLoader(o Options, ingest func(...Table) error) (*Loader, error) {
	segments, err := segment.Open(o.FS, o.Dir, o.Fail, o.Volumes.Dirs()[1:]...)
	if err != nil {
		return nil, fmt.Errorf("opening the message bodies: %w", err)
	}
	return &Loader{segments: segments, space: newSpace(o, segments), ingest: ingest, perTable: loadedPerTable}, nil
}

// Add stores records that lie end to end, and may change their bytes.
// The caller has checked them, and gives none twice. Only a single one may be longer than Small.
func (l *Loader) Add(records []byte, lengths []int64) error {
	if err := l.space.admit(); err != nil {
		return err
	}
	bodies := make([]loaded, len(lengths))
	var offset int64
	for i, length := range lengths {
		record := records[offset:]
		bodies[i] = loaded{line{mailbox.ContentID(record), segment.Location{Offset: offset, Length: length}}, segment.BodySize(record)}
		offset += length
	}
	at, err := l.write(records)
	if err != nil {
		return l.space.explain(err)
	}
	for i := range bodies {
		bodies[i].Segment, bodies[i].Offset = at.Segment, at.Offset+bodies[i].Offset
	}
	return l.note(bodies)
}

// Adopt uses the sound bodies in a folder of segments where they lie, if take accepts them. It passes over a file that can't be read whole.
func (l *Loader) Adopt(ctx context.Context, fs vfs.FS, dir string, take func(mailbox.ContentID) bool) error {
	segments, err := segment.Open(fs, dir, func(error) {}) // Scan returns the error too
	if err != nil {
		return err
	}
	defer segments.Close()
	codec := segment.NewCodec()
	var scans errgroup.Group
	scans.SetLimit(8)
	for id := range segments.Sizes() {
		scans.Go(func() error {
			if ctx.Err() != nil {
				return ctx.Err()
			}
			var found []loaded
			whole, err := segments.Scan(codec, id, func(content mailbox.ContentID, size int64, at segment.Location) {
				found = append(found, loaded{line{content, at}, size})
			})
			if !whole || err != nil {
				return nil
			}
			return l.note(slices.DeleteFunc(found, func(b loaded) bool { return !take(b.id) }))
		})
	}
	return scans.Wait()
}

func (l *Loader) note(bodies []loaded) error {
	var full []loaded
	l.mu.Lock()
	l.unindexed = append(l.unindexed, bodies...)
	if len(l.unindexed) >= l.perTable {
		full, l.unindexed = l.unindexed, make([]loaded, 0, cap(l.unindexed))
	}
	l.mu.Unlock()
	return l.index(full)
}

func (l *Loader) write(records []byte) (at segment.Location, err error) {
	note := func(written segment.Location) error {
		at = written
		return nil
	}
	if len(records) <= Small {
		err = l.segments.Bulk.Append(records, note)
		return at, err
	}
	draft, err := l.segments.Draft(segment.Hot)
	if err != nil {
		return at, err
	}
	defer draft.Close()
	if _, err := draft.Write(records); err != nil {
		return at, err
	}
	err = draft.Commit(note)
	return at, err
}

func (l *Loader) index(bodies []loaded) error {
	if len(bodies) == 0 {
		return nil
	}
	l.indexing.Lock()
	defer l.indexing.Unlock()
	return l.ingest(entriesOf(bodies), linesOf(bodies))
}

// sortedBy sorts small stand-ins, which is several times faster. It calls tie only if their ranks are the same.
func sortedBy(bodies []loaded, rank func(*loaded) uint64, tie func(a, b *loaded) int) iter.Seq[*loaded] {
	type standIn struct {
		rank  uint64
		index int
	}
	return func(yield func(*loaded) bool) {
		order := make([]standIn, len(bodies))
		for i := range bodies {
			order[i] = standIn{rank(&bodies[i]), i}
		}
		slices.SortFunc(order, func(a, b standIn) int {
			if a.rank == b.rank {
				return tie(&bodies[a.index], &bodies[b.index])
			}
			return cmp.Compare(a.rank, b.rank)
		})
		for _, next := range order {
			if !yield(&bodies[next.index]) {
				return
			}
		}
	}
}

func entriesOf(bodies []loaded) Table {
	return func(yield func(key, value []byte) bool) {
		beginning := func(b *loaded) uint64 { return binary.BigEndian.Uint64(b.id[:]) }
		for b := range sortedBy(bodies, beginning, func(a, b *loaded) int { return bytes.Compare(a.id[:], b.id[:]) }) {
			if !yield(entryKey(b.id), entry{Location: b.Location, size: b.size}.encode()) {
				return
			}
		}
	}
}

func linesOf(bodies []loaded) Table {
	return func(yield func(key, value []byte) bool) {
		file := func(b *loaded) uint64 { return uint64(b.Segment) }
		for b := range sortedBy(bodies, file, func(a, b *loaded) int { return cmp.Compare(a.Offset, b.Offset) }) {
			if !yield(lineKey(b.Location), b.line.value()) {
				return
			}
		}
	}
}

// Close follows the last Add, and makes the rest of the index.
func (l *Loader) Close() error {
	l.segments.Close()
	return l.index(l.unindexed)
}
