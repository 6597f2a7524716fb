package store

import (
	"time"

	"twinbox.dev/twinbox/internal/mail/backend"
)

// stuckAfter is how long a sync may take on a full disk before it is presumed to be waiting for room.
const stuckAfter = time.Second

// Cramped reports whether a write is waiting for room on the disk. Commits go on while the logs last.
func (s *Store) Cramped() bool { return s.fs.Waiting() }

// Admit refuses changes that can be put off, once a full disk has left only one log. That one is for
// those that have begun, and for reading, which has to number mail and mark folders as served alone.
func (s *Store) Admit() error {
	if s.fs.LastLog() || s.outbox.Cramped() || s.stuck() {
		return backend.ErrDiskFull
	}
	return nil
}

func (s *Store) stuck() bool { return s.Cramped() && s.Stalled() > stuckAfter }

// WaitUnlessFull is Wait for a caller that has changed nothing of a client's, and so may fail.
func (s *Store) WaitUnlessFull(t Ticket) error {
	var done chan struct{}
	for t > s.journal.Durable() {
		if s.stuck() {
			return backend.ErrDiskFull
		}
		if done == nil {
			done = make(chan struct{})
			s.After(t, func() { close(done) })
		}
		select {
		case <-done:
		case <-time.After(stuckAfter / 4):
		case <-s.stopped:
			return s.Err()
		}
	}
	return nil
}
