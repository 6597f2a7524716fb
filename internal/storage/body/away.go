package body

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// No location names a volume, so of a segment that is nowhere only this is known:
//
//	while any volume is missing   It may be there. Its bodies count as stored, and reading one gives ErrAway.
//	or else, until a refill ends  It was on a dead one. Its bodies are absent, and its lines are the list of them: see refill.go.
//	or else                       It is lost. Its bodies are marked as damaged, and listed one by one.

// away reports whether a segment that is nowhere may be back.
func (s *Store) away() bool {
	return s.space != nil && (s.space.anyVolume(volume.Missing) || s.settling.Load()) // a backup has no volumes
}

func (s *Store) refills() bool { return s.space != nil && s.space.volumes.Refills() }

// Complete reports whether no volume is missing, and none has yet to be refilled.
func (s *Store) Complete() bool { return !s.away() && !s.refills() }

// miss returns the error for a body whose segment has not been found.
func (s *Store) miss(id mailbox.ContentID, e entry) error {
	switch {
	case s.away() && !e.damaged:
		return ErrAway
	case s.refills() && !s.segments.Knows(e.Segment):
		return ErrMissing
	case s.space != nil && !e.damaged && s.checkVolumes(), s.relisted(e):
		return ErrAway
	}
	s.judge(id, e, ErrDamaged)
	s.losses.missed.Store(e.Segment, nil)
	return ErrMissing
}

// checkVolumes reports whether a volume has just gone.
func (s *Store) checkVolumes() bool {
	s.space.volumes.Check()
	return s.away()
}

// relisted reports whether a body's volume may have come back since its file was looked for.
func (s *Store) relisted(e entry) bool {
	at := s.relistedAt.Load()
	return at != nil && time.Since(*at) < watchEvery && !e.damaged
}

// contents implements volume.Contents.
type contents struct {
	*Store
	mount mount
}

func (c contents) Empty() bool { return c.mount.segments.Empty() }

func (c contents) HasRoom() bool {
	room := c.space.capacityOf(c.mount.Dir)
	return room.total > 0 && room.room() > 0
}

func (c contents) Relist() error {
	if c.stranded.Load() { // its files lack those, which had nowhere else to go
		c.settling.Store(true)
	}
	defer c.losses.unchecked.Store(true)
	defer c.Freed(0)
	defer func() { c.relistedAt.Store(new(time.Now())) }()
	return c.segments.Attach(c.mount.segments)
}

// reviewVolumes is called by one goroutine.
func (s *Store) reviewVolumes() {
	for _, v := range s.space.mounts {
		s.space.tending <- struct{}{}
		if s.space.volumes.Review(v.Volume, contents{s, v}, s.log); !v.State().InUse() {
			v.segments.SetRoom(segment.Shut)
			s.segments.Detach(v.segments)
		}
		<-s.space.tending
	}
}

// GiveUpVolumes makes dead those that have been missing for too long, if their mail can be had again.
func (s *Store) GiveUpVolumes(peerCurrent bool) error {
	if !s.space.anyVolume(volume.Missing) {
		return nil
	}
	s.space.tending <- struct{}{}
	defer func() { <-s.space.tending }()
	for _, v := range s.space.mounts {
		if v.State() == volume.Missing {
			s.segments.Detach(v.segments)
		}
	}
	s.counted.Store(false)
	s.losses.unchecked.Store(true)
	return s.space.volumes.GiveUp(peerCurrent, s.log)
}

// ReclaimVolumes sees to the dead volumes that are mounted again. It copies from them the bodies that are wanted, and nowhere else here.
// Nothing else of theirs is ever read. Once the caller knows that no mail is lacking anywhere, they are emptied and take mail again.
func (s *Store) ReclaimVolumes(ctx context.Context, nothingLacks func() bool) error {
	for _, v := range s.space.mounts {
		if v.State() != volume.Dead || !s.space.volumes.Returned(v.Volume) {
			continue
		}
		if err := s.salvage(ctx, v); err != nil || !s.Complete() || s.collector.keepAll != nil && s.collector.keepAll() || !nothingLacks() {
			return err
		}
		if err := s.Sync(); err != nil {
			return err
		}
		s.space.tending <- struct{}{}
		err := s.space.volumes.Renew(v.Volume, func() error { return s.segments.Attach(v.segments) })
		if <-s.space.tending; err != nil {
			return err
		}
	}
	return nil
}

// salvage leaves to the refill what the peer can send, as this disk may be failing.
func (s *Store) salvage(ctx context.Context, from mount) error {
	return s.eachUnrefilled(ctx, func(items []item) error {
		if s.refills() {
			items = slices.DeleteFunc(items, func(it item) bool { return !it.damaged })
		}
		if len(items) == 0 {
			return nil
		}
		file, err := s.segments.ReadDetached(from.segments, items[0].Segment)
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		} else if err != nil {
			return err
		}
		defer file.Close()
		for _, it := range items {
			if err := s.importFrom(file, it); err != nil && !errors.Is(err, ErrDamaged) {
				return err
			}
		}
		return nil
	})
}
