package server

import (
	"os"
)

// warnOfExposures tells the operator, at the start, of what is less private than it could be, or not as asked for.
func (s *Server) warnOfExposures() {
	for _, warning := range append(s.config.Exposures(), s.cacheNotes()...) {
		s.log.Warn(warning)
	}
	if os.Geteuid() == 0 {
		s.log.Warn("running as root, so a flaw in the server would give away the whole machine: give it a user of its own, as deploy/twinbox.service does")
	}
	if s.config.InFleet() && s.config.Admin.TokenFile != "" {
		s.log.Warn("if other pairs have the token in admin.token_file too, each can open them all: moves don't need that, and admin.operators is for people who do")
	}
}

// keepPrivate closes a folder that somebody else has made. What the server makes is private by its umask.
func (s *Server) keepPrivate(dir string) {
	info, err := os.Stat(dir)
	if err == nil && info.Mode()&0o077 != 0 {
		err = os.Chmod(dir, info.Mode()&^0o077)
	}
	if err != nil {
		s.log.Warn("other users may be able to list the data folder: run `chmod go=` on it", "error", err)
	}
}
