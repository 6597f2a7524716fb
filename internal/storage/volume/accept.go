package volume

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/storage/disk"
)

// A problem stops the start.
type problem struct {
	error
	path string // that the operator may accept; "" if there is none
}

func (s *Set) refuse(format string, args ...any) {
	s.problems = append(s.problems, problem{error: fmt.Errorf(format, args...)})
}

func (s *Set) doubt(text, path string) {
	s.problems = append(s.problems, problem{fmt.Errorf("%s: run `twinbox volume accept %s`", text, path), path})
}

// Err returns what is wrong, and has not been accepted.
func (s *Set) Err() (err error) {
	for _, p := range s.problems {
		if p.path == "" || !s.accepts(p.path) {
			err = errors.Join(err, p.error)
		}
	}
	return err
}

func (s *Set) accepts(path string) bool { return slices.Contains(s.markers, marker(path)) }

// NeedAll has Err refuse a missing volume. It is for a caller who can't count on the metadata to know what lies there.
func (s *Set) NeedAll() {
	for _, v := range s.All {
		if v.State() == Missing {
			s.doubtMissing(v.Path)
		}
	}
}

// doubtBlanks is for a roster that is lost or old. Only that could tell a new volume from the mount point of one that has mail.
func (s *Set) doubtBlanks() {
	for _, v := range s.InUse()[1:] {
		if v.recorded == nil && v.Blank() {
			s.doubt(fmt.Sprintf("volume %s is empty, and the others have been used: mount it. If its disk is new", v.Path), v.Path)
		}
	}
}

func (s *Set) doubtMissing(path string) {
	name := s.nameOf(path)
	s.doubt(fmt.Sprintf("the volume that was at %s is missing: mount it. If it is lost, the peer can send its mail again", name), name)
}

// Replaced reports whether any disk is not as the last run left it.
func (s *Set) Replaced() bool { return len(s.problems) > 0 || s.Any(Missing) }

// A marker is an empty file in the data folder, so it doesn't matter which user has made it.
const (
	markerPrefix = "volumes-"
	oldMarker    = markerPrefix + "are-newer"
)

// IsMarker reports whether a file in a data folder is one.
func IsMarker(name string) bool { return strings.HasPrefix(name, markerPrefix) }

func marker(path string) string {
	return fmt.Sprintf("%saccept-%.8x", markerPrefix, sha256.Sum256([]byte(filepath.Clean(path))))
}

// Accept is the operator's word that what is at a path now, if anything, takes the place of what was there. It holds for one start.
// It fails if nothing is amiss there, as it would then excuse some later mistake.
func (s *Set) Accept(path string) error {
	isPath := func(other string) bool { return other != "" && marker(other) == marker(path) }
	if !slices.ContainsFunc(s.acceptable, isPath) && !slices.ContainsFunc(s.problems, func(p problem) bool { return isPath(p.path) }) {
		return errors.Join(fmt.Errorf("there is nothing to accept at %s", path), s.Err())
	}
	return s.mark(marker(path))
}

func (s *Set) mark(name string) error {
	s.markers = append(s.markers, name)
	return errors.Join(disk.WriteFile(s.FS, s.FS.PathJoin(s.Data, name), ""), disk.SyncDir(s.FS, s.Data))
}

// ReplaceMetadata is Accept of the data folder, for a caller who is about to fill that.
func (s *Set) ReplaceMetadata() { s.markers = append(s.markers, marker(s.Data)) }

func (s *Set) dropMarkers() error {
	if len(s.markers) == 0 {
		return nil
	}
	for _, name := range s.markers {
		if err := s.FS.RemoveAll(s.FS.PathJoin(s.Data, name)); err != nil {
			return err
		}
	}
	s.markers = nil
	return disk.SyncDir(s.FS, s.Data)
}
