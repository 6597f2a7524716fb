package volume

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// A dead volume stays in the roster for good, and in the others' labels, which outlast the metadata.
// So no copy of it is ever taken for a volume again, whatever has been erased since.

// Absence describes a volume that is missing.
func (s *Set) Absence(v *Volume, peer Peer) Absence {
	takesItsMail := func(other *Volume) bool { return other.State() == Active && (other.Cold || !v.Cold || !s.Shared) }
	return Absence{For: v.MissingFor(), Grace: cmp.Or(s.Grace, Grace), Peer: peer, Elsewhere: slices.ContainsFunc(s.All, takesItsMail), Data: v == s.All[0]}
}

// Any reports whether some volume is in a state.
func (s *Set) Any(state State) bool {
	return slices.ContainsFunc(s.All, func(v *Volume) bool { return v.State() == state })
}

// GiveUp makes dead the missing volumes whose fate that is.
func (s *Set) GiveUp(peer Peer, log *slog.Logger) error {
	dies := func(v *Volume) bool { return v.State() == Missing && s.Absence(v, peer).Fate() == Dies }
	if !slices.ContainsFunc(s.All, dies) {
		return nil
	}
	defer s.takeTurn()()
	for _, v := range s.All {
		if !dies(v) {
			continue
		}
		dead := entry{ID: v.recorded.ID, Path: v.Path, Stamp: v.recorded.Stamp, Dead: true}
		graves := append(slices.Clone(s.graves), dead)
		living := slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return e.Dead || e.ID == dead.ID })
		if err := s.save(append(living, graves...)); err != nil {
			return err
		}
		s.setGraves(graves) // first, or for a moment its mail would pass for damaged
		v.state.Store(Dead)
		v.known.Store(nil)
		v.recorded, v.label = nil, nil
		_ = s.unlock(v) // it may have gone since the last Review
		log.Error("a volume has been given up: the peer sends its mail again, to the other volumes", "volume", v.Path)
	}
	return nil
}

func (s *Set) setGraves(graves []entry) {
	s.graves = graves
	s.refills.Store(slices.ContainsFunc(graves, func(e entry) bool { return !e.Refilled }))
}

// Refills reports whether the peer has yet to be asked for all the mail of a dead volume.
func (s *Set) Refills() bool { return s.refills.Load() }

// BeginRefill returns what to call once the peer has been asked for all the mail of the volumes that are dead now.
func (s *Set) BeginRefill() (end func() error) {
	defer s.takeTurn()()
	covered := len(s.graves)
	return func() error {
		defer s.takeTurn()()
		graves := slices.Clone(s.graves)
		for i := range covered {
			graves[i].Refilled = true
		}
		return s.saveGraves(graves)
	}
}

func (s *Set) saveGraves(graves []entry) error {
	err := s.save(append(slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return e.Dead }), graves...))
	if err == nil {
		s.setGraves(graves)
	}
	return err
}

// Returned reports whether a dead volume is mounted again. One that has been used with later metadata is not ours to touch.
func (s *Set) Returned(v *Volume) bool {
	defer s.takeTurn()()
	return s.returned(v)
}

func (s *Set) returned(v *Volume) bool {
	if v.State() != Dead {
		return false
	}
	l, _, _ := s.readLabel(v, false)
	return l != nil && slices.ContainsFunc(s.graves, func(e entry) bool { return e.ID == l.ID && l.Stamp <= e.Stamp+1 })
}

// Renew deletes the mail of a dead volume that has returned, and takes it for a new one. It calls open before that takes mail.
func (s *Set) Renew(v *Volume, open func() error) error {
	if !s.Returned(v) {
		return nil
	}
	lock, err := s.openLock(v)
	if err != nil {
		return err
	}
	names, err := s.FS.List(v.Dir)
	for _, name := range names {
		if err == nil && segment.HoldsMail(name) {
			err = s.FS.Remove(s.FS.PathJoin(v.Dir, name))
		}
	}
	if err := errors.Join(cmp.Or(err, disk.SyncDir(s.FS, v.Dir)), v.gate.Close(lock)); err != nil {
		return err
	}
	defer s.takeTurn()()
	if !s.returned(v) {
		return nil
	}
	// A crash from here on leaves an empty volume with its first label, which a start takes for new.
	v.label = nil
	if err := s.lock(v); err != nil {
		return errors.Join(err, s.unlock(v))
	}
	e, err := s.stamp(v, s.pair)
	if err == nil {
		err = open()
	}
	graves := slices.Clone(s.graves)
	for i := range graves {
		if graves[i].Path == v.Path {
			graves[i].Path = ""
		}
	}
	if err == nil {
		err = s.save(slices.Concat(slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return e.Dead }), []entry{e}, graves))
	}
	if err != nil {
		v.known.Store(nil)
		return errors.Join(err, s.unlock(v))
	}
	s.setGraves(graves)
	v.recorded = &e
	v.missedAt.Store(nil)
	v.state.Store(v.intended())
	return nil
}

// findGraves comes before the search for the living.
func (s *Set) findGraves() {
	graves := slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return !e.Dead })
	for _, v := range s.All {
		if v.label == nil {
			continue
		}
		for _, e := range v.label.Dead {
			has := func(other entry) bool { return other.ID == e.ID }
			if !slices.ContainsFunc(graves, has) && !slices.ContainsFunc(s.saved, has) {
				graves = append(graves, e)
			}
		}
	}
	s.setGraves(graves)
	for i, e := range graves {
		if v := s.labelled(e.ID); v != nil {
			v.state.Store(Dead)
			graves[i].Path = v.Path
		}
	}
}

// placeGraves follows it. A bare mount point must not pass for a new volume, wherever a swap has left it, until the operator accepts it.
func (s *Set) placeGraves() {
	for i := range s.graves {
		e := &s.graves[i]
		v := s.at(e.Path)
		for range s.All {
			if v != nil && v.recorded != nil {
				v = s.at(v.recorded.Path)
			}
		}
		switch {
		case v == nil || v == s.All[0] || v.State() == Dead:
		case v.recorded != nil || v.label != nil || v.inUse || s.accepts(v.Path):
			e.Path = ""
		default:
			v.state.Store(Dead)
			e.Path, s.acceptable = v.Path, append(s.acceptable, v.Path)
		}
	}
}
