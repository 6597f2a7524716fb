package volume

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"path/filepath"
	"slices"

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
		if p.path == "" || !slices.Contains(s.markers, marker(p.path)) {
			err = errors.Join(err, p.error)
		}
	}
	return err
}

// Replaced reports whether any disk is not as the last run left it. If Err is nil, the operator has accepted that.
func (s *Set) Replaced() bool { return len(s.problems) > 0 }

// A marker is an empty file in the data folder, so it doesn't matter which user has made it.
const (
	markerPrefix = "volumes-"
	oldMarker    = markerPrefix + "are-newer"
)

func marker(path string) string {
	return fmt.Sprintf("%saccept-%.8x", markerPrefix, sha256.Sum256([]byte(filepath.Clean(path))))
}

// Accept is the operator's word that what is at a path now, if anything, takes the place of what was there. It holds for one start.
// It fails if nothing is amiss there, as it would then excuse some later mistake.
func (s *Set) Accept(path string) error {
	if !slices.ContainsFunc(s.problems, func(p problem) bool { return p.path != "" && marker(p.path) == marker(path) }) {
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
