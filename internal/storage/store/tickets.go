package store

import (
	"time"

	"twinbox.dev/twinbox/internal/storage/segment"
)

// These are the journal's: see journal.Tickets.

// Probe starts a sync without waiting for it.
func (s *Store) Probe() { s.journal.Probe() }

// After calls run once the ticket is durable. run must not block or use the store.
func (s *Store) After(t Ticket, run func()) { s.journal.After(t, run) }

// Whenever is After, but starts no sync.
func (s *Store) Whenever(t Ticket, run func()) { s.journal.Whenever(t, run) }

// Wait returns once the ticket is durable.
func (s *Store) Wait(t Ticket) error { return s.journal.Wait(t) }

// Seq returns how far the present epoch has durably got.
func (s *Store) Seq() uint64 { return uint64(s.journal.Durable()) }

// Stalled returns how long the sync that is running has taken so far.
func (s *Store) Stalled() time.Duration { return s.journal.Stalled() }

// Journal is for package body.
func (s *Store) Journal() segment.Log { return s.journal }

// WitnessStalled returns how long a sync has been waiting for the witness. That is on another disk, so Quiet says nothing of it.
func (s *Store) WitnessStalled() time.Duration { return s.witness.Stalled() }
