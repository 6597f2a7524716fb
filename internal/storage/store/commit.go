package store

import (
	"errors"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/journal"
	"twinbox.dev/twinbox/internal/storage/meta"
)

// The order of syncs. This file and sync.go own it, over a journal: a caller commits, and waits for the ticket.
//
// Commit makes writes readable, and waits for no disk. One sync at a time then covers all that was committed before it began:
//
//	Pebble's log, in one frame of the ring with new mail's bodies  ->  a frame in the outbox, if one is due  ->  the witness  ->  the ticket is durable
//
// Invariants:
//
//  1. A ticket covers the body of every pin that was taken before it, and no crash keeps a commit without those. See journal/ring.go.
//  2. Tickets become durable in order, so one covers every earlier commit, of any account.
//  3. A ticket covers all of its step's Writes. It is taken last, after the sync has been told of them.
//  4. The peer's position is in Pebble's log ahead of any step that took the peer's message. So a step
//     that survives a crash can't hide that the peer's disk has gone back.
//  5. The outbox is never ahead of Pebble: a copy is gathered after its commit, and a frame is written after
//     Pebble's sync. So a log that ends before the last frame is damaged, and not just torn.
//  6. The witness hears of a mark after the commit that raises it. So whoever clears the witness sees one or the other.
//  7. A sync that fails is never tried again. The store stops, and no later ticket becomes durable.

// Ticket is the number of the sync that makes a commit durable.
type Ticket = journal.Ticket

// Step is what one step of an account has to store.
type Step struct {
	Keys   *Account
	Writes protocol.Writes
}

// Commit applies the steps of different accounts at once and together. The ticket is zero if there is nothing to wait for.
func (s *Store) Commit(steps ...Step) (Ticket, error) {
	var lists [][]byte
	for _, step := range steps {
		if list := step.Keys.sealReleases(); list != nil {
			lists = append(lists, list)
		}
		step.Keys.endReads()
		s.noteValidity(step.Writes.Validity)
	}
	if err := s.apply(steps); err != nil {
		return 0, err
	}
	for _, list := range lists {
		if err := s.finishReleases(list, epochOfList(list)); err != nil {
			s.Fail(err)
		}
	}
	var ticket Ticket
	var unsynced bool
	for _, step := range steps {
		a, w := step.Keys, step.Writes
		wrote := a.endWrites()
		if w.Alone {
			s.own.fresh.Store(true)
		}
		a.keepCopy(w)
		if w.Marked {
			s.outbox.demand()
			ticket = max(ticket, s.noteLiveMark())
		}
		// What a step only reads may be an earlier run's change, whose copy has only just been made.
		unsynced = unsynced || wrote || uint64(a.kept) > s.Seq()
	}
	if unsynced {
		s.unsynced.Store(true)
		ticket = s.journal.Ticket()
		if s.own.open.Load() && s.peerHasOwnChanges() { // until the witness hears that, losing the disk would raise a false alarm
			s.Probe()
		}
	}
	return ticket, s.Err()
}

// Commit is Store.Commit for writes that are no step's, and so need nothing of the outbox or the witness.
func (a *Account) Commit() (Ticket, error) { return a.s.Commit(Step{Keys: a}) }

// worthGathering is how many writes a step must have for their order to matter. See journal/large-changes.md.
const worthGathering = 512

// apply gives Pebble the steps' writes as one batch.
func (s *Store) apply(steps []Step) error {
	if err := s.shelve(steps); err != nil {
		return err
	}
	var all *meta.Batch
	for _, step := range steps {
		own := step.Keys.batch
		if own == nil {
			continue
		}
		if own.Count() >= worthGathering && !step.Keys.bulk {
			if gathered := s.db.Gathered(own, step.Keys.key[:step.Keys.prefix]); gathered != nil {
				defer gathered.Close()
				own = gathered
			}
		}
		if len(steps) == 1 {
			all = own
			break
		}
		if all == nil {
			all = s.db.NewBatch() // not one of theirs, whose index would have to grow
		}
		step.Keys.check(all.Append(own))
	}
	if err := s.Err(); err != nil || all == nil {
		return err
	}
	if len(steps) > 1 {
		defer all.Close()
	}
	if err := errors.Join(s.logHeard(), s.db.Apply(all)); err != nil {
		s.Fail(err)
		return s.Err()
	}
	return nil
}

// endReads lets go of what Begin has kept, and of a batch that is empty.
func (a *Account) endReads() {
	a.begun = false
	if a.finder != nil {
		a.check(a.finder.Close())
		a.finder = nil
	}
	if a.batch != nil && a.batch.Empty() {
		a.check(a.batch.Close())
		a.batch = nil
	}
}

// endWrites counts a batch that has been applied in the store's totals. It reports whether there was one.
func (a *Account) endWrites() bool {
	if a.batch == nil {
		return false
	}
	a.check(a.batch.Close())
	a.s.catchUps.commit(&a.awaited) // first, so that bodies which leave the queue for these lists are never in neither
	a.s.queue.add(a.queued)
	a.s.bins.commit(a.binned)
	a.batch, a.queued, a.binned, a.bulk = nil, Queue{}, BinTotals{}, false
	return true
}

// NeedsWholeCopy is protocol.Setting.CopyAll. It copies a long backlog itself, so it must come before the step's work.
func (a *Account) NeedsWholeCopy() bool {
	if a.keptAll || a.s.outbox.inStep.Load() || a.s.outbox.stands(a.name) {
		return false
	}
	a.keptAll = a.copyLongBacklog()
	return !a.keptAll
}

func (a *Account) keepCopy(w protocol.Writes) {
	if w.Copy == nil {
		return
	}
	a.s.outbox.add(accountCopy{account: a.name, Unconfirmed: w.Copy}, w.CopyDue)
	a.keptAll = a.keptAll || w.Copy.After == 0
	if w.CopyDue {
		a.kept = a.s.journal.Ticket()
	}
}

// Sync makes everything that has been committed durable.
func (s *Store) Sync() error { return s.Wait(s.journal.Ticket()) }

// SyncCopies is Sync, for the copies that were not due too. See protocol.Call.OwesCopy.
func (s *Store) SyncCopies() error {
	s.outbox.demandGathered()
	return s.Sync()
}

// SyncToDestroy is Sync with a frame in the outbox, against which a log that has lost
// this sync shows as damaged. It comes before anything is destroyed on the word of the metadata.
func (s *Store) SyncToDestroy() error {
	s.outbox.demand()
	return s.Sync()
}
