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

// State touches no disk.
func (v *Volume) State() State { return v.state.Load().(State) }

func (v *Volume) intended() State {
	if v.listed {
		return Active
	}
	return Retiring
}

// Contents is what Review needs of the mail on a volume.
type Contents interface {
	// Empty reports whether the caller knows of no segment there, and HasRoom whether it counts on room there.
	Empty() bool
	HasRoom() bool
	// Relist comes before a volume that was missing counts again.
	Relist() error
}

// Review brings a volume's state up to date.
func (s *Set) Review(v *Volume, mail Contents, log *slog.Logger) {
	defer s.takeTurn()()
	was := v.State()
	now, err := s.review(v, was, mail)
	if now == Missing {
		v.miss()
		_ = s.unlock(v) // a file system that has shut down comes back only by being unmounted
	} else if v.state.CompareAndSwap(was, now) { // or else a call has just found it gone
		v.missedAt.Store(nil)
	}
	told := cmp.Or(v.logged, v.intended())
	switch v.logged = v.State(); v.logged {
	case told:
	case Missing:
		log.Error("a volume is missing: its mail is read from the peer; mount it, or it will be given up", "volume", v.Path, "err", err)
	case Unwritable:
		log.Error("a volume can't be written to, and gets no mail until it can", "volume", v.Path, "err", err)
	case Active:
		log.Info("a volume takes mail again", "volume", v.Path)
	case Retired:
		log.Info("a volume has been retired, and may be unmounted", "volume", v.Path)
	}
}

func (s *Set) review(v *Volume, was State, mail Contents) (now State, err error) {
	now = v.intended()
	switch {
	case was == Dead:
		return Dead, nil
	case v.recorded == nil && now == Retiring && mail.Empty():
		return Retired, nil
	case v.recorded == nil && now == Retiring:
		return was, nil
	case was == Missing:
		if err = s.takeBack(v); err == nil {
			v.returning.Store(true)
			defer v.returning.Store(false) // after the probe
			err = mail.Relist()
		}
	case v.recorded != nil:
		err = s.checkMount(v, v.suspect.Load())
	}
	switch {
	case disk.OutOfFiles(err):
		return was, err
	case err != nil:
		return Missing, err
	case now == Retiring && mail.Empty() && s.release(v) == nil:
		return Retired, nil
	case now == Active && (v.suspect.Swap(false) || was == Unwritable):
		err = s.probe(v)
		plainlyFull := disk.NoSpace(err) && !mail.HasRoom()
		if errors.Is(err, segment.ErrAway) {
			return Missing, err
		} else if err != nil && !plainlyFull && !disk.OutOfFiles(err) {
			return Unwritable, err
		}
	}
	return now, nil
}

// Suspect says that a change to the volume has failed. The next Review finds out whether they all do.
func (v *Volume) Suspect() { v.suspect.Store(true) }

// probe writes a file, as ext4 may refuse all writes and not say that it is read-only.
func (s *Set) probe(v *Volume) error {
	name := s.FS.PathJoin(v.Dir, probeFile)
	return cmp.Or(disk.WriteFile(s.FS, name, strings.Repeat("\n", 4096)), s.FS.Remove(name))
}

// Stalled returns how long the oldest look at a volume, or write of a label, a probe or the roster, that is under way has taken.
func (s *Set) Stalled() time.Duration { return s.writes.Stalled() }

var errNotEmpty = errors.New("the volume may still have mail")

// release takes a volume off the roster. One that was away for a moment may have segments that the server has forgotten.
func (s *Set) release(v *Volume) error {
	names, err := s.FS.List(v.Dir)
	if err != nil || slices.ContainsFunc(names, segment.IsFile) || s.checkMount(v, false) != nil {
		return errNotEmpty
	}
	if err := s.save(slices.DeleteFunc(slices.Clone(s.saved), func(e entry) bool { return e.ID == v.recorded.ID })); err != nil {
		return err
	}
	v.known.Store(nil)
	_ = cmp.Or(s.FS.Remove(s.FS.PathJoin(v.Dir, labelFile)), disk.SyncDir(s.FS, v.Dir), s.unlock(v)) // nobody looks there any more
	v.recorded = nil
	return nil
}
