// Package volume knows which folders hold a server's bodies, and whether the right disks are mounted there.
//
// Each volume has a label, and the data folder has a roster of them. Both carry a stamp that rises while the server runs, so an
// older copy of either shows. A server goes on without a volume that is missing (fate.go). With anything else amiss it doesn't start:
// it would write mail where the right disk will cover it, or collect bodies that only the right metadata knows. See journal/volumes.md.
package volume

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Folder, in a volume or in the data folder, has the segments.
const Folder = "bodies"

// Layout is what a server's configuration and witness say.
type Layout struct {
	FS        vfs.FS
	Data      string
	Volumes   []string      // that take new mail; with none, Data does
	Cold      []string      // that take old mail
	ColdAfter time.Duration // see OldAt
	Grace     time.Duration // see Absence; 0 means the usual
	// Shared says that other servers use the hot disks too. A lost cold volume's mail must then not fill those.
	Shared bool
	Side   string
	Pair   uint64 // 0 if it isn't known
	// Vouch, if set, is asked when the roster or a label is damaged: is the metadata current, and are these the very folders that have its bodies?
	Vouch func(dirs []string) bool
}

// A Volume is a place for bodies.
type Volume struct {
	Path string // as the operator knows it
	Dir  string // of its segments
	Cold bool   // a retiring one is as it was

	listed    bool // in the configuration
	state     atomic.Value
	suspect   atomic.Bool
	returning atomic.Bool              // it still counts as missing, but a file that isn't there is gone
	known     atomic.Pointer[sighting] // nil until it has a lock and a label
	checked   atomic.Pointer[version]  // of the label, when it was last read
	missedAt  atomic.Pointer[time.Time]
	gate      *segment.Gate
	logged    State
	trouble   error  // in reading it, when it was surveyed
	label     *label // nil if it has none
	illegible bool   // it had a damaged one when it was surveyed
	inUse     bool   // it had segments when it was surveyed
	recorded  *entry // nil while it isn't in the roster
	lock      io.Closer
	folder    inode // as it was when it was locked
}

// Listed reports whether the configuration has it.
func (v *Volume) Listed() bool { return v.listed }

// Blank reports whether it has neither a label nor mail.
func (v *Volume) Blank() bool { return v.label == nil && !v.inUse }

// Set is a server's volumes. The data folder is always the first, though it may have no bodies.
type Set struct {
	Layout
	All []*Volume

	markers    []string // see Accept
	problems   []problem
	acceptable []string // paths that Accept takes, though they stop no start
	bare       vfs.FS   // without the gates
	gated      []*Volume
	refills    atomic.Bool
	noRoster   bool // it was missing or damaged when it was surveyed
	writes     disk.Watch
	turn       chan struct{} // guards the rest, and the volumes' own fields, once the server runs
	saved      []entry       // the roster, as it is on disk
	graves     []entry       // its dead volumes, as they are to be saved
	pair       uint64        // of the last Stamp
}

// Survey looks at the volumes and changes nothing. See Err for what it has found.
func Survey(l Layout) (*Set, error) {
	l.Data = filepath.Clean(l.Data)
	s := &Set{Layout: l, bare: l.FS, turn: make(chan struct{}, 1)}
	s.FS = s.writes.Writes(s.Gated(l.FS))
	if err := s.readRoster(); err != nil {
		return nil, err
	}
	for i, path := range slices.Concat([]string{l.Data}, l.Volumes, l.Cold) {
		if i == 0 || path != l.Data {
			s.All = append(s.All, s.look(path))
		}
	}
	if s.findGraves(); s.noRoster {
		s.redraftRoster()
	}
	var unfound []entry
	for _, e := range s.saved {
		if !e.Dead && !s.find(e) {
			unfound = append(unfound, e)
		}
	}
	for _, e := range unfound {
		s.lack(e)
	}
	s.placeGraves()
	for _, v := range s.All {
		if v.trouble != nil && (v.State().InUse() || !hasFailed(v.trouble)) {
			return nil, fmt.Errorf("volume %s: %w", v.Path, v.trouble)
		}
	}
	for i, v := range s.All {
		s.judge(v, s.All[:i])
	}
	if slices.Contains(s.markers, oldMarker) {
		s.doubtMetadataOfAll()
	}
	if slices.ContainsFunc(s.All, func(v *Volume) bool { return v.recorded != nil && v.recorded.Unindexed }) {
		s.NeedAll()
		s.doubtBlanks()
	}
	return s, nil
}

// Only returns a set of some folders of segments, which get no labels.
func Only(fsys vfs.FS, dirs ...string) *Set {
	s := &Set{Layout: Layout{FS: fsys, Data: dirs[0]}, bare: fsys, turn: make(chan struct{}, 1)}
	for _, dir := range dirs {
		v := &Volume{Path: dir, Dir: dir, listed: true}
		v.state.Store(Active)
		s.All = append(s.All, v)
	}
	return s
}

func (s *Set) look(path string) *Volume {
	v := &Volume{Path: path, Dir: s.FS.PathJoin(path, Folder), Cold: slices.Contains(s.Cold, path)}
	v.listed = v.Cold || slices.Contains(s.Volumes, path) || len(s.Volumes) == 0 && path == s.Data
	v.state.Store(v.intended())
	if path != s.Data {
		s.addGate(v)
	}
	names, err := s.FS.List(v.Dir)
	if errors.Is(err, fs.ErrNotExist) {
		return v
	}
	if err == nil && slices.Contains(names, labelFile) {
		v.label, v.illegible, err = s.readLabel(v, false)
	}
	v.inUse, v.trouble = err == nil && slices.ContainsFunc(names, segment.IsFile), err
	return v
}

func (s *Set) first(is func(*Volume) bool) *Volume {
	if i := slices.IndexFunc(s.All, is); i >= 0 {
		return s.All[i]
	}
	return nil
}

func (s *Set) at(path string) *Volume { return s.first(func(v *Volume) bool { return v.Path == path }) }

func (s *Set) labelled(id string) *Volume {
	return s.first(func(v *Volume) bool { return v.label != nil && v.label.ID == id })
}

// find looks for a volume of the roster: at any path of the configuration, as mount points may be swapped, and then where it last was.
func (s *Set) find(e entry) bool {
	v := s.labelled(e.ID)
	if v == nil && s.at(e.Path) == nil {
		if last := s.look(e.Path); last.label != nil && last.label.ID == e.ID {
			v, s.All, last.Cold = last, append(s.All, last), e.Cold
		} else {
			s.gated = s.gated[:len(s.gated)-1]
		}
	}
	if last := s.at(e.Path); v == nil && last != nil && last.illegible && s.Vouch != nil && s.Vouch(s.Dirs()) {
		v, last.label = last, &label{ID: e.ID, Side: s.Side, Pair: s.Pair, Stamp: e.Stamp}
	}
	if v != nil {
		v.recorded = &e
	}
	return v != nil
}

// lack is for one that is nowhere. The server goes on without it, unless something else is in its place.
func (s *Set) lack(e entry) {
	if s.accepts(s.nameOf(e.Path)) {
		s.doubtMissing(e.Path)
		s.setGraves(append(s.graves, entry{ID: e.ID, Stamp: e.Stamp, Dead: true}))
		return
	}
	v := s.at(e.Path)
	if v == nil {
		v = s.look(e.Path)
		s.All = append(s.All, v)
	}
	if v.recorded == nil && v.Blank() {
		if v.recorded = &e; s.goOnWithout(v) {
			return
		}
		v.recorded = nil
	}
	s.doubtMissing(e.Path)
}

// goOnWithout is for a start. It reports false if that needs the volume.
func (s *Set) goOnWithout(v *Volume) bool {
	if v.Path == s.Data || v.recorded == nil || v.recorded.Unindexed {
		return false
	}
	v.missedAt.Store(new(time.Now().Add(-time.Duration(v.recorded.Missing) * time.Second)))
	v.miss()
	s.acceptable = append(s.acceptable, v.Path)
	return true
}

// nameOf tells the bodies of the data folder from its metadata.
func (s *Set) nameOf(path string) string {
	if path == s.Data {
		return s.FS.PathJoin(path, Folder)
	}
	return path
}

func (s *Set) judge(v *Volume, earlier []*Volume) {
	if !v.State().InUse() {
		return
	}
	name := s.nameOf(v.Path)
	for _, other := range earlier {
		if !other.State().InUse() {
			continue
		}
		sameLabel := v.label != nil && other.label != nil && v.label.ID == other.label.ID
		if sameLabel || disk.Same(s.FS, v.Path, other.Path) || disk.Same(s.FS, v.Dir, other.Dir) {
			s.refuse("%s and %s are one volume, or a volume and its copy: list only one of them in `volumes`", s.nameOf(other.Path), name)
			return
		}
	}
	switch {
	case v.recorded == nil && v.label == nil:
		s.judgeUnlabelled(v)
	case v.recorded == nil:
		s.judgeStranger(v)
	case v.label.Stamp < v.recorded.Stamp:
		s.doubt(fmt.Sprintf("%s is an older copy of its volume: mount the right one. If that is lost, the peer can send what the copy lacks", name), name)
	case v.label.Stamp > v.recorded.Stamp+1: // labels are stamped first, so a crash leaves them one ahead
		s.doubtMetadata(v)
	}
}

func (s *Set) judgeUnlabelled(v *Volume) {
	if v.Path == s.Data {
		return
	}
	info, err := s.FS.Stat(v.Path)
	_, noData := s.FS.Stat(s.FS.PathJoin(v.Path, "meta"))
	switch {
	case err != nil || !info.IsDir():
		s.refuse("volume %s is not a folder: make it and mount its disk, or correct `volumes`", v.Path)
	case noData == nil:
		s.refuse("volume %s is a data folder, as it has metadata: correct `volumes` or `data`", v.Path)
	case v.inUse:
		s.doubt(fmt.Sprintf("volume %s has mail but no label, and any that is not this server's would be deleted. If you have put its own there", v.Path), v.Path)
	}
}

func (s *Set) judgeStranger(v *Volume) {
	switch {
	case v.label.Side != s.Side:
		s.refuse("volume %s belongs to side %s, and this server is side %s: mount its own, or correct `side` or `volumes`", s.nameOf(v.Path), v.label.Side, s.Side)
	case v.label.Pair != 0 && s.Pair != 0 && v.label.Pair != s.Pair:
		s.refuse("volume %s belongs to another pair than the witness: mount this server's own, or correct `volumes`", s.nameOf(v.Path))
	case v.inUse || v.label.Stamp > 1: // or else it was new at a start that broke off
		s.doubtMetadata(v)
	}
}

// doubtMetadata is for a volume that may have bodies which the metadata doesn't know.
func (s *Set) doubtMetadata(v *Volume) {
	v.recorded = &entry{ID: v.label.ID, Stamp: v.label.Stamp, Unindexed: true}
	s.doubt(fmt.Sprintf("the data folder %s is empty, or older than volume %s, or was never used with it: mount the right disks. "+
		"If the metadata is lost, the peer can send it again", s.Data, s.nameOf(v.Path)), s.Data)
}

// FindMetadataOld is for a caller who knows that by other means than the stamps. It leaves a marker, so that Accept knows it too.
func (s *Set) FindMetadataOld() error {
	if s.NeedAll(); !s.HaveMail() {
		return nil
	}
	s.doubtMetadataOfAll()
	return s.mark(oldMarker)
}

// HaveMail reports whether any bodies lie where they can outlast the metadata.
func (s *Set) HaveMail() bool { return slices.ContainsFunc(s.All, (*Volume).keepsMailApart) }

// StampedOnce reports whether no volume had more than its first label when it was surveyed.
func (s *Set) StampedOnce() bool {
	return !slices.ContainsFunc(s.All, func(v *Volume) bool { return v.label != nil && v.label.Stamp > 1 && v.State() != Dead })
}

func (v *Volume) keepsMailApart() bool { return v.label != nil && v.inUse && v.State() != Dead }

func (s *Set) doubtMetadataOfAll() {
	for _, v := range s.All {
		if v.keepsMailApart() {
			s.doubtMetadata(v)
		}
	}
}

// InUse returns the data folder, and the volumes that are neither missing nor dead.
func (s *Set) InUse() []*Volume {
	return slices.DeleteFunc(slices.Clone(s.All), func(v *Volume) bool { return v != s.All[0] && !v.State().InUse() })
}

// Dirs returns their folders of segments.
func (s *Set) Dirs() (dirs []string) {
	for _, v := range s.InUse() {
		dirs = append(dirs, v.Dir)
	}
	return dirs
}

// Index calls index with the folders that may have bodies which the metadata doesn't know, if there are any.
func (s *Set) Index(index func(dirs []string) error) error {
	var dirs []string
	for _, v := range s.All {
		if v.recorded != nil && v.recorded.Unindexed {
			dirs, v.recorded.Unindexed = append(dirs, v.Dir), false
		}
	}
	if dirs == nil {
		return nil
	}
	return index(dirs)
}

// OldAt returns the age at which mail belongs on a cold volume.
func (l Layout) OldAt() time.Duration { return cmp.Or(l.ColdAfter, 30*24*time.Hour) }
