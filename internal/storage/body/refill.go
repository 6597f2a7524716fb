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
	Bytes  int64 // that the peer has yet to send; above 0 until the refill has ended
	Bodies int64 // about how many those are; likewise
	Stuck  bool  // there is no volume, or no room, for that or for the mail of a missing one
}

func (vs *Volumes) refillStats() (stats RefillStats) {
	if vs.refills() {
		stats.Bytes, stats.Bodies, stats.Stuck = max(1, vs.unrefilled.Load()), max(1, vs.unrefilledBodies.Load()), vs.crowded()
	}
	for _, v := range vs.s.space.mounts {
		stats.Stuck = stats.Stuck || v.State() == volume.Missing && vs.s.space.volumes.Absence(v.Volume, volume.Peer{}).Fate() == volume.AwaitsOperator
	}
	return stats
}

// crowded goes by the last measurement, and so never waits for the disk.
func (vs *Volumes) crowded() bool {
	m := vs.s.space.last.Load()
	return m.active == 0 || vs.s.space.lowAt(m)
}

// nowhere returns the segments that have lines, and no file.
func (vs *Volumes) nowhere() ([]line, error) {
	last, err := vs.s.lastLines()
	return slices.DeleteFunc(last, func(l line) bool { return vs.s.segments.Knows(l.Segment) }), err
}

func (vs *Volumes) countUnrefilled(ctx context.Context) error {
	var total, bodies int64
	last, err := vs.nowhere()
	for i := 0; i < len(last) && err == nil; i++ {
		err = vs.s.eachLines(ctx, segment.Location{Segment: last[i].Segment}, func(lines []line) error {
			for _, l := range lines {
				total += l.Length
			}
			bodies += int64(len(lines))
			return nil
		})
	}
	if err == nil {
		vs.unrefilled.Store(total)
		vs.unrefilledBodies.Store(bodies)
	}
	return err
}

// eachUnrefilled visits the bodies of those segments that are in use, or kept as deleted mail. Each page is of one segment, in order.
func (vs *Volumes) eachUnrefilled(ctx context.Context, visit func([]item) error) error {
	last, err := vs.nowhere()
	for i := 0; i < len(last) && err == nil; i++ {
		err = vs.s.eachLines(ctx, segment.Location{Segment: last[i].Segment}, func(lines []line) error {
			items, err := vs.s.current(lines)
			if err == nil {
				items, err = vs.wanted(items)
			}
			if err != nil {
				return err
			}
			return visit(items)
		})
	}
	return err
}

func (vs *Volumes) wanted(items []item) (kept []item, _ error) {
	err := vs.s.withView(func(v view) error {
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

// Refill gets the mail of the dead volumes, if that is due. It waits for no missing one: call it again.
func (vs *Volumes) Refill(ctx context.Context, peer Source) error {
	// An offer costs a lookup, and a pull a seek of the peer's.
	const offersPerPull, pullAtOnce = 200, 8192
	if !vs.refills() || vs.away() {
		return nil
	}
	end := vs.s.space.volumes.BeginRefill()
	goOn := func() error {
		if vs.away() {
			return ErrAway
		} else if vs.crowded() {
			return ErrNoRoom
		}
		return nil
	}
	if err := goOn(); err != nil {
		return err
	}
	if err := vs.countUnrefilled(ctx); err != nil {
		return err
	}
	if vs.unrefilled.Load()*offersPerPull > vs.s.segments.Bytes() {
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
	err := vs.eachUnrefilled(ctx, func(items []item) error {
		for _, it := range items {
			ids = append(ids, it.id)
		}
		if len(ids) < pullAtOnce {
			return nil
		}
		return pull()
	})
	if err == nil {
		err = errors.Join(pull(), vs.s.Sync())
	}
	if err != nil {
		return err
	}
	vs.s.losses.unchecked.Store(true) // which lists whatever has been passed over
	defer vs.s.losses.changed()
	return end()
}

// ListUnrefilled puts what the refill has yet to get on the list of losses. It is for an operator whose peer may never be back.
func (vs *Volumes) ListUnrefilled(ctx context.Context) error {
	if !vs.refills() || vs.away() {
		return nil
	}
	return vs.eachUnrefilled(ctx, func(items []item) (err error) {
		for i := 0; i < len(items) && err == nil; i++ {
			_, err = vs.s.markMissing(items[i])
		}
		return err
	})
}

// importFrom stores a body anew from a file, if it is sound there.
func (vs *Volumes) importFrom(file io.ReaderAt, it item) error {
	spool := vs.s.Spool()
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
