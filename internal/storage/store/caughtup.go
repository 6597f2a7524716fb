package store

import "twinbox.dev/twinbox/internal/core/ledger"

// NoteCaughtUp notes an age at which this side had all its peer's changes. The next sync stores it: an earlier one only pins more.
func (s *Store) NoteCaughtUp(age ledger.Age) {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	s.disk.CaughtUp, s.diskChanged = age, true
}
