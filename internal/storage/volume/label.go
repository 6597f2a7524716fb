package volume

import (
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"syscall"

	"twinbox.dev/twinbox/internal/storage/disk"
)

const (
	labelFile  = "label" // beside a volume's segments, so that it goes wherever they are copied
	lockFile   = "lock"  // likewise
	probeFile  = "probe"
	rosterFile = "volumes.json" // in the data folder, and outside the metadata, whose recovery needs it
)

type label struct {
	ID    string `json:"twinbox_volume"`
	Side  string `json:"side"`
	Pair  uint64 `json:"pair"`
	Stamp uint64 `json:"stamp"`
}

// An entry is a volume in the roster.
type entry struct {
	ID        string `json:"twinbox_volume"`
	Path      string `json:"path"`
	Stamp     uint64 `json:"stamp"`
	Unindexed bool   `json:"unindexed,omitempty"`
}

// readLabel returns nil for a label that is missing or damaged.
func (s *Set) readLabel(v *Volume) (_ *label, damaged bool, _ error) {
	data, err := disk.ReadFile(s.FS, s.FS.PathJoin(v.Dir, labelFile))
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
		if strings.HasPrefix(name, markerPrefix) {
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
	labelled := slices.DeleteFunc(slices.Clone(s.All), func(v *Volume) bool { return v.label == nil && !s.needsLabel(v) })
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

// Lock keeps other processes off the volumes, until Unlock.
func (s *Set) Lock() (err error) {
	for _, v := range s.All {
		if !s.needsLabel(v) {
			continue
		}
		if err := disk.MakeDir(s.FS, v.Dir); err != nil {
			return fmt.Errorf("volume %s: %w; see that it is mounted, and that the server may write there", v.Path, err)
		}
		v.lock, err = s.FS.Lock(s.FS.PathJoin(v.Dir, lockFile))
		if err != nil {
			return fmt.Errorf("volume %s is in use by another process, or can't be locked: %w", v.Path, err)
		}
		if v.folder, err = s.FS.Stat(v.Dir); err != nil {
			return fmt.Errorf("volume %s: %w", v.Path, err)
		}
	}
	return nil
}

// Unlock may follow a Lock that has failed.
func (s *Set) Unlock() (err error) {
	defer s.takeTurn()()
	for _, v := range s.All {
		if v.lock != nil {
			err, v.lock = errors.Join(err, v.lock.Close()), nil
		}
	}
	return err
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
	next := map[*Volume]entry{}
	var roster []entry
	for _, v := range s.All {
		if v.lock == nil {
			continue
		}
		e, err := s.stamp(v, pair)
		if err != nil {
			return fmt.Errorf("labelling volume %s: %w", v.Path, err)
		}
		next[v], roster = e, append(roster, e)
	}
	if slices.Equal(roster, s.saved) {
		return s.dropMarkers()
	}
	err := s.write(s.Data, rosterFile, roster)
	if err == nil {
		s.saved = roster
		for v, e := range next {
			v.recorded = &e
		}
	} else if !slices.EqualFunc(roster, s.saved, sameButForStamp) {
		return err
	}
	return s.dropMarkers()
}

func sameButForStamp(a, b entry) bool {
	a.Stamp = b.Stamp
	return a == b
}

// stamp returns the volume's entry as it was if its label can't be replaced, or if another disk has been mounted there.
func (s *Set) stamp(v *Volume, pair uint64) (entry, error) {
	e := *cmp.Or(v.recorded, &entry{ID: rand.Text()})
	e.Path = v.Path
	if v.recorded != nil && s.checkMount(v) != nil {
		return e, nil
	}
	next := &label{e.ID, s.Side, pair, e.Stamp + 1}
	err := s.write(v.Dir, labelFile, next)
	if err == nil {
		v.label, e.Stamp = next, next.Stamp
	} else if v.recorded == nil {
		return e, err
	} else {
		v.Suspect()
	}
	return e, nil
}

var errOtherDisk = errors.New("its label is gone, or another disk or an older copy has been mounted there")

func (s *Set) checkMount(v *Volume) error {
	now, damaged, err := s.readLabel(v)
	if damaged { // the next stamp replaces it
		return s.InPlace(v)
	} else if now == nil || now.ID != v.label.ID || now.Stamp < v.label.Stamp {
		return cmp.Or(err, errOtherDisk)
	}
	return s.InPlace(v)
}

// InPlace fails unless a volume's path leads to the very folder that was locked: a fresh copy has the same label. It waits for no other volume.
func (s *Set) InPlace(v *Volume) error {
	if v.folder == nil {
		return nil
	}
	now, err := s.FS.Stat(v.Dir)
	if err != nil || inodeOf(now) != inodeOf(v.folder) {
		return cmp.Or(err, errOtherDisk)
	}
	return nil
}

type inode struct{ device, number uint64 }

// inodeOf returns the zero value for a file system in memory.
func inodeOf(info fs.FileInfo) inode {
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return inode{uint64(stat.Dev), stat.Ino}
	}
	return inode{}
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
