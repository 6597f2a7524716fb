package store

import (
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/storage/witness"
)

// The witness says whether this side may have a live mark. If it doesn't, the loss of this disk renumbers nothing.

// marks is guarded by diskMu.
type marks struct {
	noted  MarksNoted
	ticket Ticket // at which the witness durably says so
}

// MarksNoted stands for the calls of noteLiveMark so far.
type MarksNoted uint64

// noteLiveMark has the witness say that this side may have a live mark. It waits for no disk:
// that is durable with the ticket, and so with that of any commit that is made after the call.
func (s *Store) noteLiveMark() Ticket {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if s.marks.noted++; s.disk.Clear {
		s.disk.Clear, s.marks.ticket = false, s.journal.Ticket()
	}
	return s.marks.ticket
}

// MarksNoted is for ClearLiveMarks. Ask for it before finding out that no mark is live.
func (s *Store) MarksNoted() MarksNoted {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	return s.marks.noted
}

// ClearLiveMarks has the witness say, soon, that this side has no live mark. It reports false, and
// does nothing, if one has been noted since, or the disk is old or not yet rebuilt.
func (s *Store) ClearLiveMarks(since MarksNoted) bool {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if s.marks.noted != since || !s.disk.MayClear() {
		return false
	}
	if !s.disk.Clear {
		s.disk.SetClear()
		s.disk.Withdrew = nil // each was made under a mark
		s.Probe()
	}
	return true
}

// NoteWithdrawal has the witness keep one, unless it is full. That is durable with any commit that is made after the call.
func (s *Store) NoteWithdrawal(w merge.Withdrawal) bool {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if len(s.disk.Withdrew) >= witness.MaxWithdrawals {
		return false
	}
	s.marks.noted++
	s.disk.Withdrew = append(s.disk.Withdrew, w)
	return true
}

// NoteUse is protocol's Disk.NoteUse. It starts a sync, and doesn't wait for it.
func (s *Store) NoteUse() {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	if s.disk.NoteUse() {
		s.diskChanged = true
		s.Probe()
	}
}
