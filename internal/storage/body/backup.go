package body

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Segments returns those that are here.
func (s *Store) Segments() []segment.ID { return slices.Collect(maps.Keys(s.segments.Sizes())) }

// Seal returns segments that hold every body so far, and will never change. They stay for as long as collection is paused.
func (s *Store) Seal() []segment.ID { return s.segments.SealAll() }

// Length returns how many bytes CopySegment will write.
func (s *Store) Length(id segment.ID) (int64, error) { return s.segments.Length(id) }

// ListsLosses reports whether a checkpoint of the database knows of any body that is damaged or lost.
func ListsLosses(checkpoint Index) (bool, error) {
	return checkpoint.DB.HasAny(meta.Under(meta.LossKey))
}

// Unfilled returns the bodies that a checkpoint of the database uses, and of which it knows no good copy.
func (s *Store) Unfilled(ctx context.Context, checkpoint Index) (ids []mailbox.ContentID, err error) {
	var mu sync.Mutex
	err = (&Store{db: checkpoint.DB}).eachBodyAtOnce(ctx, func(it item) error {
		if it.referenced && !s.seemsSound(it) {
			mu.Lock()
			defer mu.Unlock()
			ids = append(ids, it.id)
		}
		return nil
	})
	return ids, err
}

// Fill tells a checkpoint where those of the bodies are that have come since it was made.
func (s *Store) Fill(checkpoint Index, ids []mailbox.ContentID) error {
	for some := range slices.Chunk(ids, lossPage) {
		batch := checkpoint.DB.NewBatch()
		for _, p := range s.places(some) {
			p.put(batch, p.id)
		}
		if err := errors.Join(checkpoint.DB.Apply(batch), checkpoint.DB.Sync(), batch.Close()); err != nil {
			return err
		}
	}
	return nil
}

// CopySegment writes a sealed segment, and tests the checksums of each record that a checkpoint has there as it goes by.
// It returns those that failed, and whether it met no bad sector.
func (s *Store) CopySegment(ctx context.Context, checkpoint Index, id segment.ID, length int64, to io.Writer) (unsound []Placed, whole bool, _ error) {
	copier, err := s.segments.Copy(id, length, to)
	if err != nil {
		return nil, false, err
	}
	return CheckCopy(ctx, checkpoint, id, copier)
}

// CheckCopy is that for a copy that has been begun. It finishes it.
func CheckCopy(ctx context.Context, checkpoint Index, id segment.ID, copier *segment.Copier) (unsound []Placed, whole bool, _ error) {
	codec := segment.NewCodec()
	unsound, err := selectLines(ctx, checkpoint, id, func(l line) bool {
		record, err := codec.NewReader(l.id, io.NewSectionReader(copier, l.Offset, l.Length), l.Length)
		if err != nil {
			return true
		}
		defer record.Release()
		return record.Check() != nil
	})
	whole, copyErr := copier.Finish()
	return unsound, whole, errors.Join(copyErr, err)
}

// Within returns the bodies that a checkpoint has in a segment.
func Within(ctx context.Context, checkpoint Index, id segment.ID) ([]Placed, error) {
	return selectLines(ctx, checkpoint, id, func(line) bool { return true })
}

func selectLines(ctx context.Context, checkpoint Index, id segment.ID, takes func(line) bool) (taken []Placed, err error) {
	err = (&Store{db: checkpoint.DB}).eachLines(ctx, segment.Location{Segment: id}, func(lines []line) error {
		for _, l := range lines {
			if takes(l) {
				taken = append(taken, Placed{ID: l.id, At: l.Location})
			}
		}
		return nil
	})
	return taken, err
}

// Deprived returns the owners that a checkpoint leaves without a body, if that copy of it is unsound or there is none.
func (s *Store) Deprived(checkpoint Index, unsound Placed) (owners [][]byte, err error) {
	err = (&Store{db: checkpoint.DB}).withView(func(v view) error {
		it, err := v.find(unsound.ID)
		if err != nil || s.seemsSound(it) && it.Location != unsound.At {
			return err
		}
		loss, err := v.describe(unsound.ID)
		owners = loss.Owners
		return err
	})
	return owners, err
}

// Backup is a copy of a store, open for reading.
type Backup struct{ store *Store }

// OpenBackup opens one. db is its database.
func OpenBackup(fs vfs.FS, dir string, index Index) (Backup, error) {
	segments, err := segment.Open(fs, dir, func(error) {})
	return Backup{&Store{db: index.DB, log: slog.New(slog.DiscardHandler), segments: segments, codec: segment.NewCodec()}}, err
}

// Read is Store.Read.
func (b Backup) Read(id mailbox.ContentID) (backend.Reader, error) { return b.store.Read(id) }

// Lacks is Store.Lacks.
func (b Backup) Lacks(id mailbox.ContentID) (bool, error) { return b.store.Lacks(id) }

// Missing reads every body that is in use, and visits each that the backup lacks, with its owners.
func (b Backup) Missing(ctx context.Context, visit func(id mailbox.ContentID, owners [][]byte)) error {
	const sortedAtOnce = 1 << 18 // in the order of their ids, every read would be a seek
	s := b.store
	var suspects []item
	read := func() error {
		slices.SortFunc(suspects, func(a, b item) int { return inDiskOrder(a.Location, b.Location) })
		for _, it := range suspects {
			lacks, err := s.Lacks(it.id)
			if lacks {
				var owners [][]byte
				owners, err = s.Owners(it.id)
				visit(it.id, owners)
			}
			if err != nil || ctx.Err() != nil {
				return errors.Join(err, ctx.Err())
			}
		}
		suspects = suspects[:0]
		return nil
	}
	if err := s.eachUsed(ctx, func(it item) error {
		suspects = append(suspects, it)
		if len(suspects) < sortedAtOnce {
			return nil
		}
		return read()
	}); err != nil {
		return err
	}
	return read()
}
