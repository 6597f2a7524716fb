package body

import (
	"context"
	"errors"
	"io"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A dead volume may have had fifty million bodies. They are not put on the list of losses, which costs three writes for
// each and is in no useful order. Each new copy deletes its old line, so the lines of the segments that are nowhere are what is left.

// ErrNoRoom stops a refill before it crowds out new mail.
var ErrNoRoom = errors.New("the other volumes are nearly full")

// RefillStats is how the mail of missing and dead volumes stands.
type RefillStats struct {
	Bytes int64 // that the peer has yet to send; above 0 until the refill has ended
	Stuck bool  // there is no volume, or no room, for that or for the mail of a missing one
}

func (s *Store) refillStats() (stats RefillStats) {
	if s.refills() {
		stats.Bytes, stats.Stuck = max(1, s.unrefilled.Load()), s.crowded()
	}
	for _, v := range s.space.mounts {
		stats.Stuck = stats.Stuck || v.State() == volume.Missing && s.space.volumes.Absence(v.Volume, false).Fate() == volume.AwaitsOperator
	}
	return stats
}

// crowded goes by the last measurement, and so never waits for the disk.
func (s *Store) crowded() bool {
	m := s.space.last.Load()
	return m.active == 0 || s.space.lowAt(m)
}

// nowhere returns the segments that have lines, and no file.
func (s *Store) nowhere() ([]line, error) {
	last, err := s.lastLines()
	return slices.DeleteFunc(last, func(l line) bool { return s.segments.Knows(l.Segment) }), err
}

func (s *Store) countUnrefilled(ctx context.Context) error {
	var total int64
	last, err := s.nowhere()
	for i := 0; i < len(last) && err == nil; i++ {
		err = s.eachLines(ctx, segment.Location{Segment: last[i].Segment}, func(lines []line) error {
			for _, l := range lines {
				total += l.Length
			}
			return nil
		})
	}
	if err == nil {
		s.unrefilled.Store(total)
	}
	return err
}

// eachUnrefilled visits the bodies of those segments that are in use, or kept as deleted mail. Each page is of one segment, in order.
func (s *Store) eachUnrefilled(ctx context.Context, visit func([]item) error) error {
	last, err := s.nowhere()
	for i := 0; i < len(last) && err == nil; i++ {
		err = s.eachLines(ctx, segment.Location{Segment: last[i].Segment}, func(lines []line) error {
			items, err := s.current(lines)
			if err == nil {
				items, err = s.wanted(items)
			}
			if err != nil {
				return err
			}
			return visit(items)
		})
	}
	return err
}

func (s *Store) wanted(items []item) (kept []item, _ error) {
	err := s.withView(func(v view) error {
		retained, err := v.retained()
		if err != nil {
			return err
		}
		defer retained.Close()
		for _, it := range items {
			stays, err := v.referenced(it.id)
			if err == nil && !stays {
				stays, err = retained.has(it.id)
			}
			if err != nil {
				return err
			} else if stays {
				kept = append(kept, it)
			}
		}
		return nil
	})
	return kept, err
}

// A Source is the peer.
type Source interface {
	// OfferAll has it offer each of its bodies, in the order of its disk. It may do less.
	OfferAll(context.Context) error
	// Pull asks it for some, and has those that it lacks listed as lost.
	Pull(context.Context, []mailbox.ContentID) ([]*Pin, error)
}

// RefillVolumes gets the mail of the dead volumes, if that is due. It waits for no missing one: call it again.
func (s *Store) RefillVolumes(ctx context.Context, peer Source) error {
	// An offer costs a lookup, and a pull a seek of the peer's.
	const offersPerPull, pullAtOnce = 200, 8192
	if !s.refills() || s.away() {
		return nil
	}
	end := s.space.volumes.BeginRefill()
	goOn := func() error {
		if s.away() {
			return ErrAway
		} else if s.crowded() {
			return ErrNoRoom
		}
		return nil
	}
	if err := goOn(); err != nil {
		return err
	}
	if err := s.countUnrefilled(ctx); err != nil {
		return err
	}
	if s.unrefilled.Load()*offersPerPull > s.segments.Bytes() {
		if err := peer.OfferAll(ctx); err != nil {
			return err
		}
	}
	var ids []mailbox.ContentID
	pull := func() error {
		if err := goOn(); err != nil && len(ids) > 0 {
			return err
		}
		pins, err := peer.Pull(ctx, ids)
		ReleaseAll(pins)
		ids = nil
		return err
	}
	err := s.eachUnrefilled(ctx, func(items []item) error {
		for _, it := range items {
			ids = append(ids, it.id)
		}
		if len(ids) < pullAtOnce {
			return nil
		}
		return pull()
	})
	if err == nil {
		err = errors.Join(pull(), s.Sync())
	}
	if err != nil {
		return err
	}
	s.losses.unchecked.Store(true) // which lists whatever has been passed over
	defer s.losses.changed()
	return end()
}

// ListUnrefilled puts what the refill has yet to get on the list of losses. It is for an operator whose peer may never be back.
func (s *Store) ListUnrefilled(ctx context.Context) error {
	if !s.refills() || s.away() {
		return nil
	}
	return s.eachUnrefilled(ctx, func(items []item) (err error) {
		for i := 0; i < len(items) && err == nil; i++ {
			_, err = s.markMissing(items[i])
		}
		return err
	})
}

// importFrom stores a body anew from a file, if it is sound there.
func (s *Store) importFrom(file io.ReaderAt, it item) error {
	spool := s.Spool()
	defer spool.Close()
	piece := make([]byte, min(it.Length, copySize))
	for done := int64(0); done < it.Length; done += int64(len(piece)) {
		piece = piece[:min(int64(len(piece)), it.Length-done)]
		if err := segment.ReadFull(file, piece, it.Offset+done); err != nil {
			return err
		}
		if _, err := spool.Write(piece); err != nil {
			return err
		}
	}
	pin, err := spool.Import(it.id, false)
	pin.Release()
	return err
}
