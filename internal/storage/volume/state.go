package volume

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// State is a volume's while the server runs:
//
//	Active   <-> Missing
//	Retiring <-> Missing
//	Retiring  -> Retired
type State string

// The states.
const (
	Active   State = "active"   // it takes new mail
	Retiring State = "retiring" // its bodies are moving to the others
	Retired  State = "retired"  // they have, and it may be unmounted
	Missing  State = "missing"  // it has been unmounted, emptied or swapped, or has failed
)

// State touches no disk.
func (v *Volume) State() State { return v.state.Load().(State) }

func (v *Volume) intended() State {
	if v.listed {
		return Active
	}
	return Retiring
}

// Review brings a volume's state up to date. empty is whether the caller knows of no segment there.
func (s *Set) Review(v *Volume, empty bool, log *slog.Logger) {
	defer s.takeTurn()()
	was, now := v.State(), v.intended()
	if v.recorded == nil {
		if now == Retiring && empty {
			v.state.Store(Retired)
		}
		return
	}
	err := s.checkMount(v)
	switch {
	case disk.OutOfFiles(err):
		now = was
	case err != nil:
		now = Missing
	case now == Retiring && empty && s.release(v) == nil:
		now = Retired
	}
	v.state.Store(now)
	switch now {
	case was:
	case Missing:
		log.Error("a volume has gone; its messages will be fetched from the peer", "volume", v.Path, "err", err)
	case Retired:
		log.Info("a volume has been retired, and may be unmounted", "volume", v.Path)
	}
}

var errNotEmpty = errors.New("the volume may still have mail")

// release takes a volume off the roster. One that was away for a moment may have segments that the server has forgotten.
func (s *Set) release(v *Volume) error {
	names, err := s.FS.List(v.Dir)
	if err != nil || slices.ContainsFunc(names, segment.IsFile) || s.checkMount(v) != nil {
		return errNotEmpty
	}
	roster := slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return e.ID == v.recorded.ID })
	if err := s.write(s.Data, rosterFile, roster); err != nil {
		return err
	}
	_ = cmp.Or(s.FS.Remove(s.FS.PathJoin(v.Dir, labelFile)), disk.SyncDir(s.FS, v.Dir), v.lock.Close()) // nobody looks there any more
	s.saved, v.recorded, v.lock = roster, nil, nil
	return nil
}
