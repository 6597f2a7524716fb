package store

import (
	"cmp"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
)

// lastOwnChange returns how far a data folder must have got to have all that the last one here had put in its outbox.
func lastOwnChange(seen *protocol.Witness) ledger.Position {
	last := seen.Epochs[len(seen.Epochs)-1]
	last.Seq = min(last.Seq, cmp.Or(seen.Framed, last.Seq))
	return last
}

// lacksOwnChanges reports whether this one has not. A recovery speaks for itself.
func (s *Store) lacksOwnChanges(seen *protocol.Witness) bool {
	if seen == nil || len(seen.Epochs) == 0 || s.Recovering() {
		return false
	}
	last := lastOwnChange(seen)
	return s.disk.Epochs.Reached(last.Epoch) < last.Seq
}

// findMissed comes before the epoch is opened.
func (s *Store) findMissed(seen *protocol.Witness) {
	if seen != nil && !seen.Missed.IsOn(&s.disk) {
		s.missed = seen.Missed
	}
	if !s.lacksOwnChanges(seen) || seen.Unsent == 0 {
		return
	}
	s.opts.Log.Error("this data folder is older than the last one here, or empty, and that one had mail that the peer had not confirmed: "+
		"put it back if you can, or else see the mail log for what to have sent again", "messages", seen.Unsent)
	if seen.Apart {
		s.missed = s.missed.Plus(protocol.Missed{Messages: seen.Unsent, In: lastOwnChange(seen)})
	}
}

// NoteLinked is for the witness, from the next sync on.
func (s *Store) NoteLinked(linked bool) { s.linked.Store(linked) }

// Missed returns about how many messages earlier data folders had taken alone. See protocol.Missed.
func (s *Store) Missed() int64 {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	return s.missed.Messages
}

// GiveUpMissed returns that number once the witness has durably forgotten it.
func (s *Store) GiveUpMissed() (int64, error) {
	s.diskMu.Lock()
	messages := s.missed.Messages
	s.missed = protocol.Missed{}
	s.diskMu.Unlock()
	if messages == 0 {
		return 0, nil
	}
	return messages, s.Sync()
}
