package volume

import (
	"cmp"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// State is a volume's while the server runs:
//
//	Active   <-> Missing
//	Active   <-> Unwritable <-> Missing
//	Retiring <-> Missing
//	Retiring  -> Retired
type State string

// The states.
const (
	Active   State = "active"   // it takes new mail
	Retiring State = "retiring" // its bodies are moving to the others
	Retired  State = "retired"  // they have, and it may be unmounted
	Missing  State = "missing"  // it has been unmounted, emptied or swapped, or has failed

	Unwritable State = "unwritable" // it can be read, and seems to have room, but is read-only, or out of inodes or quota
)

// State touches no disk.
func (v *Volume) State() State { return v.state.Load().(State) }

func (v *Volume) intended() State {
	if v.listed {
		return Active
	}
	return Retiring
}

// Review brings a volume's state up to date. empty is whether the caller knows of no segment there, and hasRoom whether it counts on room there.
func (s *Set) Review(v *Volume, empty bool, hasRoom func() bool, log *slog.Logger) {
	defer s.takeTurn()()
	was, now := v.State(), v.intended()
	var err error
	if v.recorded != nil {
		err = s.checkMount(v)
	} else if now == Retiring {
		if empty {
			v.state.Store(Retired)
		}
		return
	}
	switch {
	case disk.OutOfFiles(err):
		now = was
	case err != nil:
		now = Missing
	case now == Retiring && empty && s.release(v) == nil:
		now = Retired
	case now == Active && (v.suspect.Swap(false) || was == Unwritable):
		err = s.probe(v)
		plainlyFull := disk.NoSpace(err) && !hasRoom()
		if err != nil && !plainlyFull && !disk.OutOfFiles(err) {
			now = Unwritable
		}
	}
	v.state.Store(now)
	switch now {
	case was:
	case Missing:
		log.Error("a volume has gone; its messages will be fetched from the peer", "volume", v.Path, "err", err)
	case Unwritable:
		log.Error("a volume can't be written to, and gets no mail until it can", "volume", v.Path, "err", err)
	case Active:
		log.Info("a volume takes mail again", "volume", v.Path)
	case Retired:
		log.Info("a volume has been retired, and may be unmounted", "volume", v.Path)
	}
}

// Suspect says that a change to the volume has failed. The next Review finds out whether they all do.
func (v *Volume) Suspect() { v.suspect.Store(true) }

// probe writes a file, as ext4 may refuse all writes and not say that it is read-only.
func (s *Set) probe(v *Volume) error {
	name := s.FS.PathJoin(v.Dir, probeFile)
	return cmp.Or(disk.WriteFile(s.FS, name, strings.Repeat("\n", 4096)), s.FS.Remove(name))
}

// Stalled returns how long the oldest write of a label, a probe or the roster that is under way has taken.
func (s *Set) Stalled() time.Duration { return s.writes.Stalled() }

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
