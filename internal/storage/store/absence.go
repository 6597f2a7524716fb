package store

import (
	"time"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// noteAbsence gives the rules what a start can tell of a rollback of the whole machine.
func (s *Store) noteAbsence(seen *protocol.Witness) {
	_, last, _ := s.readDisk() // load has read it
	now := time.Now().Unix()
	unused := max(0, now-last.timeOfDay)
	if last.timeOfDay == 0 || len(s.opts.Lodged) > 0 { // a third machine that knows our runs would have told of another
		unused = 0
	}
	s.disk.Limits.NoteAbsence(seen, uint32(unused), uint32(now))
	s.disk.SkipUnheard(uint32(now))
}
