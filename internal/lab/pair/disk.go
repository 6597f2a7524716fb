package pair

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

// Snapshot copies the data folder, without the witness, and keeps it under a
// name. A running server is paused meanwhile, so the copy is what a kill would leave.
func (s *Server) Snapshot(name string) error {
	if p := s.latest(); p.running() && !p.frozen() {
		s.Pause()
		defer s.Resume()
	}
	return replaceTree(s.snapshot(name), s.Data)
}

// Restore puts a snapshot in place of the data folder: an old disk. The server
// must not be running.
func (s *Server) Restore(name string) error {
	if s.Running() {
		return s.errDiskInUse()
	}
	return replaceTree(s.Data, s.snapshot(name))
}

// Wipe empties the data folder: a new disk. For a new machine, remove Witness
// too. The server must not be running.
func (s *Server) Wipe() error {
	if s.Running() {
		return s.errDiskInUse()
	}
	return errors.Join(os.RemoveAll(s.Data), os.Mkdir(s.Data, 0o755))
}

func (s *Server) errDiskInUse() error {
	return fmt.Errorf("side %v is running: stop it before changing its disk", s.Side)
}

func (s *Server) snapshot(name string) string { return filepath.Join(s.Dir, "snapshot-"+name) }

// replaceTree uses cp, which keeps owners, hard links and holes.
func replaceTree(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return run("cp", "-a", from, to)
}
