package volume

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	labelFile  = "label" // beside a volume's segments, so that it goes wherever they are copied
	lockFile   = "lock"  // likewise
	probeFile  = "probe"
	rosterFile = "volumes.json" // in the data folder, and outside the metadata, whose recovery needs it
)

type label struct {
	ID    string  `json:"twinbox_volume"`
	Side  string  `json:"side"`
	Pair  uint64  `json:"pair"`
	Stamp uint64  `json:"stamp"`
	Dead  []entry `json:"dead,omitempty"`
}

// An entry is a volume in the roster.
type entry struct {
	ID        string `json:"twinbox_volume"`
	Path      string `json:"path"`
	Stamp     uint64 `json:"stamp"`
	Unindexed bool   `json:"unindexed,omitempty"`
	Cold      bool   `json:"cold,omitempty"`
	Missing   int64  `json:"missing_seconds,omitempty"`
	// A dead one has no path once another has taken its place.
	Dead     bool `json:"dead,omitempty"`
	Refilled bool `json:"refilled,omitempty"`
}

// readLabel returns nil for a label that is missing or damaged.
func (s *Set) readLabel(v *Volume, uncached bool) (_ *label, damaged bool, _ error) {
	read := disk.ReadFile
	if uncached {
		read = disk.ReadUncached
	}
	data, err := ask(s, v, func() ([]byte, error) { return read(s.bare, s.bare.PathJoin(v.Dir, labelFile)) })
	var l label
	if err != nil || json.Unmarshal(data, &l) != nil || l.ID == "" {
		return nil, err == nil && data != nil, err
	}
	return &l, false, nil
}

func (s *Set) readRoster() error {
	names, err := s.FS.List(s.Data)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	for _, name := range names {
		if IsMarker(name) {
			s.markers = append(s.markers, name)
		}
	}
	if !slices.Contains(names, rosterFile) {
		s.noRoster = true
		return nil
	}
	path := s.FS.PathJoin(s.Data, rosterFile)
	data, err := disk.ReadFile(s.FS, path)
	if err == nil && json.Unmarshal(data, &s.saved) != nil {
		s.saved, s.noRoster = nil, true
		s.doubt(path+" is damaged. Once `volumes` lists every volume that has mail, and all are mounted", s.Data)
	}
	return err
}

// redraftRoster takes the labels' word for it, if the metadata bears that out. Stamp then writes the roster again.
// A volume with no label may be a mount point without its disk, so that is left to the operator.
func (s *Set) redraftRoster() {
	labelled := slices.DeleteFunc(slices.Clone(s.All), func(v *Volume) bool { return v.label == nil && !s.needsLabel(v) || s.wasGivenUp(v) })
	foreign := func(v *Volume) bool {
		return v.label == nil || v.label.Side != s.Side || v.label.Pair != 0 && v.label.Pair != s.Pair
	}
	if len(labelled) == 0 || slices.ContainsFunc(labelled, foreign) || s.Vouch == nil || !s.Vouch(s.Dirs()) {
		return
	}
	for _, v := range labelled {
		v.recorded = &entry{ID: v.label.ID, Stamp: v.label.Stamp}
	}
	s.problems = nil // so far there can only be the roster's
}

func (s *Set) wasGivenUp(v *Volume) bool {
	return v.State() == Dead || v.Blank() && slices.ContainsFunc(s.graves, func(e entry) bool { return e.Path == v.Path })
}

func (s *Set) save(roster []entry) error {
	err := s.write(s.Data, rosterFile, roster)
	if err == nil {
		s.saved = roster
	}
	return err
}

func (s *Set) write(dir, name string, record any) error {
	text, _ := json.Marshal(record) // it has only strings and numbers
	if err := disk.ReplaceFile(s.FS, s.FS.PathJoin(dir, name), string(text)+"\n"); err != nil {
		return err
	}
	return disk.SyncDir(s.FS, dir)
}

// needsLabel is false for bodies that lie in the data folder itself: they come and go with the metadata.
func (s *Set) needsLabel(v *Volume) bool {
	if v.recorded != nil || v.Path != s.Data {
		return true
	}
	return (v.inUse || v.listed) && disk.Elsewhere(s.FS, v.Dir)
}

// takeTurn uses no mutex, as the tests' fake clock stands still while one is waited for.
func (s *Set) takeTurn() (done func()) {
	s.turn <- struct{}{}
	return func() { <-s.turn }
}

// Stamp labels the locked volumes and records them, so that all copies until now are older ones.
// It fails only if it can't record a change: a full disk must not stop a server whose volumes are as they were.
func (s *Set) Stamp(pair uint64) error {
	defer s.takeTurn()()
	s.pair = pair
	next := map[*Volume]entry{}
	var roster []entry
	for _, v := range s.All {
		if v.lock == nil && v.State() != Missing {
			continue
		}
		e, err := s.stamp(v, pair)
		if err != nil {
			return fmt.Errorf("labelling volume %s: %w", v.Path, err)
		}
		next[v], roster = e, append(roster, e)
	}
	if roster = append(roster, s.graves...); slices.Equal(roster, s.saved) {
		return s.dropMarkers()
	}
	if err := s.save(roster); err == nil {
		for v, e := range next {
			v.recorded = &e
		}
	} else if !slices.EqualFunc(roster, s.saved, sameButForTime) {
		return err
	}
	return s.dropMarkers()
}

func sameButForTime(a, b entry) bool {
	a.Stamp, a.Missing = b.Stamp, b.Missing
	return a == b
}

// stamp returns the volume's entry as it was if its label can't be replaced, or if another disk has been mounted there.
func (s *Set) stamp(v *Volume, pair uint64) (entry, error) {
	e := *cmp.Or(v.recorded, &entry{ID: rand.Text()})
	e.Path, e.Cold, e.Missing = v.Path, v.Cold, int64(v.MissingFor()/time.Second)
	if v.recorded != nil && (v.State() == Missing || s.checkMount(v, false) != nil) {
		return e, nil
	}
	next := &label{e.ID, s.Side, pair, e.Stamp + 1, slices.Clone(s.graves)}
	err := s.write(v.Dir, labelFile, next)
	if err == nil {
		v.label, e.Stamp = next, next.Stamp
		v.sight()
	} else if v.recorded == nil {
		return e, err
	} else {
		v.Suspect()
	}
	return e, nil
}

// Made returns the files and folders that Lock and Stamp have written.
func (s *Set) Made() (paths []string) {
	for _, v := range s.All {
		if v.lock != nil {
			paths = append(paths, v.Dir)
		}
	}
	if len(s.saved) > 0 {
		paths = append(paths, s.FS.PathJoin(s.Data, rosterFile))
	}
	return paths
}
