package body

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A rescuer finds a new place for the bodies that are durable only in the ring, as their segments can't be written. See segment.Stray.
type rescuer struct {
	store *Store
}

func (r *rescuer) run(ctx context.Context) {
	for sleep.For(ctx, watchEvery) {
		r.rescue()
	}
}

func (r *rescuer) rescue() {
	s := r.store
	back := s.Volumes.settling.Load() && !s.space.anyVolume(volume.Missing)
	if back {
		s.space.measure() // or it would still be shut
		defer s.Volumes.settling.Store(false)
	}
	err := s.segments.Rescue(r.adopt)
	if !s.Volumes.stranded.Swap(err != nil) && err != nil {
		r.store.log.Warn("some new mail can't be written to any volume yet; it is safe beside the metadata", "err", err)
	}
}

func (r *rescuer) adopt(strays []segment.Stray) error {
	const atOnce = 2 << 20
	isSuspect := func(stray segment.Stray) bool { return stray.Record == nil }
	all := strays
	strays = slices.DeleteFunc(slices.Clone(all), isSuspect)
	for len(strays) > 0 {
		var pins []*Pin
		var records []byte
		for ; len(strays) > 0 && len(records) < atOnce; strays = strays[1:] {
			if pin := r.pin(strays[0]); pin != nil {
				pin.At = segment.Location{Offset: int64(len(records)), Length: strays[0].At.Length}
				pins, records = append(pins, pin), append(records, strays[0].Record...)
			}
		}
		err := r.write(pins, records)
		if ReleaseAll(pins); err != nil {
			return err
		}
	}
	for _, stray := range all {
		if !isSuspect(stray) {
			continue
		}
		if err := r.store.eachLines(context.Background(), stray.At, r.check); err != nil {
			return err
		}
	}
	return r.store.Sync()
}

// check lists those that are damaged, so that they are fetched at once.
func (r *rescuer) check(lines []line) error {
	if err := r.store.enter(); err != nil {
		return err
	}
	defer r.store.leave()
	for _, l := range lines {
		if err := r.store.inspect(l.id, (*segment.Reader).Check); err != nil && !Absent(err) && !errors.Is(err, ErrAway) {
			return err
		}
	}
	return nil
}

// checkEnds takes each segment's last line. If a ring has gone with bodies that only it had, their file is long enough, but has zeros there.
func (r *rescuer) checkEnds(ctx context.Context, last []line) error {
	s, seeks := r.store, 1000 // only a rebuild leaves more segments unvetted
	for _, l := range last {
		if seeks == 0 || !s.segments.Has(l.Location) || s.isVetted(l.Segment) { // a vetted one has been sealed, and so written
			continue
		}
		if seeks--; !s.segments.EndsInZeros(l.Location) {
			continue
		}
		if err := s.eachLines(ctx, segment.Location{Segment: l.Segment}, r.check); err != nil {
			return err
		}
	}
	return nil
}

// pin returns nil if the body has a good copy elsewhere, or this is none. One that the index doesn't know is kept: a recovery may have mail for it.
func (r *rescuer) pin(stray segment.Stray) *Pin {
	s := r.store
	id := mailbox.ContentID(stray.Record)
	if s.testRecord(id, stray.Record, (*segment.Reader).Verify) != nil && !r.names(id, stray.At) { // a run has those that ImportRun refused too
		return nil
	}
	pin := s.pin(id, segment.BodySize(stray.Record))
	if e, err := s.lookup(pin.id); err == nil && e.Location != stray.At && !e.damaged && s.segments.Has(e.Location) {
		pin.Release()
		return nil
	}
	return pin
}

func (r *rescuer) names(id mailbox.ContentID, at segment.Location) bool {
	e, err := r.store.lookup(id)
	return err == nil && e.Location == at
}

// write takes pins whose places are within records.
func (r *rescuer) write(pins []*Pin, records []byte) error {
	if len(pins) == 0 {
		return nil
	}
	return r.store.segments.Bulk.Append(records, func(at segment.Location) error {
		for _, pin := range pins {
			pin.At.Segment, pin.At.Offset = at.Segment, at.Offset+pin.At.Offset
		}
		return r.store.setInPieces(pins, offered)
	})
}
