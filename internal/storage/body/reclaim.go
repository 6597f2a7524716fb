package body

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"slices"
	"sync/atomic"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/segment"
	"twinbox.dev/twinbox/internal/storage/volume"
)

// A Reclaimer is what Reclaim needs to know of the pair.
type Reclaimer struct {
	// PeerCurrent is whether the peer is, and lacks no volume itself.
	PeerCurrent bool
	// NothingLacks reports whether no mail is lacking on either side.
	NothingLacks func() bool
	// Salvaged is called when this side may have bodies again that it has told its peer are absent.
	Salvaged func()
}

// Reclaim sees to the dead volumes that are mounted again. It copies from them the bodies that are wanted, and nowhere else here.
// Nothing else of theirs is ever kept. Once the caller knows that no mail is lacking anywhere, they are emptied and take mail again.
func (vs *Volumes) Reclaim(ctx context.Context, pair Reclaimer) (err error) {
	if vs.refills() && (pair.PeerCurrent || vs.crowded()) { // the refill goes first, as such a disk may be failing
		return nil
	}
	var returned []mount
	for _, v := range vs.s.space.mounts {
		if !vs.hasReturned(v) {
			vs.searches.Delete(v.Volume)
			continue
		}
		known, seen := vs.searches.LoadOrStore(v.Volume, &search{vs: vs, on: v, scanned: map[segment.ID]int64{}})
		found, searchErr := known.(*search).run(ctx, pair.PeerCurrent)
		if found || !seen { // an earlier run may have ended before it could say so
			pair.Salvaged()
		}
		returned, err = append(returned, v), cmp.Or(err, searchErr)
	}
	for _, v := range returned {
		if err != nil || !vs.Complete() || vs.s.collector.keepAll != nil && vs.s.collector.keepAll() || !pair.NothingLacks() {
			break
		}
		err = vs.renew(v)
	}
	return err
}

func (vs *Volumes) hasReturned(v mount) bool {
	return v.State() == volume.Dead && vs.s.space.volumes.Returned(v.Volume)
}

func (vs *Volumes) renew(v mount) error {
	if err := vs.s.Sync(); err != nil {
		return err
	}
	vs.s.space.tending <- struct{}{}
	defer func() { <-vs.s.space.tending }()
	return vs.s.space.volumes.Renew(v.Volume, func() error { return vs.s.segments.Attach(v.segments) })
}

// Unsearched returns the path of a dead volume that is mounted again, and may have mail that is listed as lost; or else "".
func (vs *Volumes) Unsearched() string {
	for _, v := range vs.s.space.mounts {
		if known, seen := vs.searches.Load(v.Volume); vs.hasReturned(v) && !(seen && known.(*search).isDone()) {
			return v.Path
		}
	}
	return ""
}

// A search is of one dead volume, for as long as that is mounted.
type search struct {
	vs *Volumes
	on mount
	// The version of the list of losses for which each file has been read, and all have.
	scanned map[segment.ID]int64
	done    atomic.Pointer[int64]
	found   bool
}

func (s *search) isDone() bool {
	done := s.done.Load()
	return done != nil && *done == s.vs.s.losses.version.Load()
}

// run reads the places that the index names. An index that was made while the volume was dead names
// none, so it reads whole files for as long as anything is lost. It reports whether it has stored any body.
func (s *search) run(ctx context.Context, peerCurrent bool) (found bool, err error) {
	version := s.vs.s.losses.version.Load()
	s.found = false
	if err := s.vs.eachUnrefilled(ctx, s.take); err != nil {
		return s.found, err
	}
	files, err := s.vs.s.segments.ListDetached(s.on.segments)
	for _, id := range files {
		if was, scanned := s.scanned[id]; scanned && was == version {
			continue
		}
		if lost, listErr := s.anyLost(ctx, peerCurrent); listErr != nil || !lost {
			err = cmp.Or(err, listErr)
			break
		}
		scanErr := s.scan(id)
		if err = cmp.Or(err, scanErr); scanErr == nil {
			s.scanned[id] = version
		}
	}
	if err == nil {
		s.done.Store(&version)
	}
	return s.found, err
}

// anyLost leaves to a peer that is current what it has yet to be asked for.
func (s *search) anyLost(ctx context.Context, peerCurrent bool) (lost bool, _ error) {
	listing, stop := context.WithCancel(ctx)
	defer stop()
	err := s.vs.s.Losses(listing, func(page []Loss) error {
		if lost = slices.ContainsFunc(page, func(l Loss) bool { return !l.Repaired && len(l.Owners) > 0 && (l.PeerToo || !peerCurrent) }); lost {
			stop()
		}
		return nil
	})
	if lost {
		return true, nil
	}
	return false, err
}

func (s *search) scan(id segment.ID) error {
	var all, lacking []item
	var ids []mailbox.ContentID
	scanErr := s.vs.s.segments.ScanDetached(s.vs.s.codec, s.on.segments, id, func(content mailbox.ContentID, size int64, at segment.Location) {
		all, ids = append(all, item{id: content, entry: entry{Location: at, size: size}}), append(ids, content)
	})
	absent, err := s.vs.s.WhichAbsent(ids)
	for _, i := range absent {
		lacking = append(lacking, all[i])
	}
	if err == nil {
		lacking, err = s.vs.wanted(lacking)
	}
	if err == nil {
		err = s.take(lacking)
	}
	return cmp.Or(err, scanErr)
}

// take stores anew some bodies of one file.
func (s *search) take(items []item) error {
	if s.vs.refills() && s.vs.crowded() {
		return ErrNoRoom
	}
	if len(items) == 0 {
		return nil
	}
	file, err := s.vs.s.segments.ReadDetached(s.on.segments, items[0].Segment)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	for _, it := range items {
		if err := s.vs.importFrom(file, it); err == nil {
			s.found = true
		} else if !errors.Is(err, ErrDamaged) {
			return err
		}
	}
	return nil
}
