package store

import (
	"cmp"
	"sync"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/support/waits"
)

// A change that is acknowledged without the peer is lost with its disk. So the witness, which is on another, hears of
// that before the client does, and forgets it once the peer has the change. A start that finds the disk gone then knows.

// ownChanges follows the acknowledged changes that the peer may lack.
type ownChanges struct {
	fresh atomic.Bool     // since the last sync began, there has been a change whose answer may not wait for the peer
	at    ledger.Position // the last sync that had one; under writing, once started

	// In nanoseconds since opening: when the last such answer was, and the time before which the peer is known to have all.
	lastAt, confirmed atomic.Int64
	writing           waits.Lock  // is held to decide what the witness says, and to write that
	mu                sync.Mutex  // keeps an answer from passing while the witness forgets
	open              atomic.Bool // the witness is to have at, as its Own
	witnessed         atomic.Bool // and has

	// See NoteLodged. These are under diskMu.
	lodged   bool
	lodgedAt Ticket
}

// NoteOwnAnswer comes just before an answer that rests on this disk alone, and returns once the witness knows of that.
// A change that is never acknowledged is no loss, so its commit only notes where it lies. Only the first answer waits, and for no other disk.
func (s *Store) NoteOwnAnswer() error {
	o := &s.own
	o.mu.Lock()
	o.lastAt.Store(int64(time.Since(s.opened)))
	witnessed := o.witnessed.Load()
	o.mu.Unlock()
	if witnessed {
		return nil
	}
	o.writing.Lock()
	defer o.writing.Unlock()
	if o.witnessed.Load() {
		return nil
	} else if err := s.Err(); err != nil { // the witness may be closed
		return err
	}
	o.open.Store(true) // before the queue is read, or the commit that empties it might ask for no sync
	if s.peerHasOwnChanges() {
		o.open.Store(false)
		return nil
	}
	seen := *s.witness.Last()
	o.at = seen.Epochs[len(seen.Epochs)-1] // a retry's change may be an earlier run's
	seen.Unsent = s.unsentForWitness()
	s.diskMu.Lock()
	seen.Own, seen.Lodged = o.at, o.lodged
	s.diskMu.Unlock()
	if err := s.fs.Retry(func() error { return s.witness.Write(seen) }); err != nil {
		s.Fail(err)
		return s.Err()
	}
	o.witnessed.Store(true)
	return nil
}

// HasOwnAnswers reports whether the peer may lack an acknowledged change.
func HasOwnAnswers(s *Store) bool { return s.own.open.Load() }

// NoteConfirmed says that the peer has all changes that are older than age. A busy side's queue is never empty, and so can't.
func (s *Store) NoteConfirmed(age time.Duration) {
	s.own.confirmed.Store(max(s.own.confirmed.Load(), int64(time.Since(s.opened)-age)))
	if s.own.open.Load() && s.peerHasOwnChanges() {
		s.Probe()
	}
}

func (s *Store) peerHasOwnChanges() bool {
	select {
	case <-s.Counted():
		q := s.Queue()
		return q.Changes+q.Messages == 0 || s.own.confirmed.Load() > s.own.lastAt.Load()
	default:
		return false
	}
}

// ownForWitness ends a sync, and needs writing. fresh is what own.fresh was when that began.
func (s *Store) ownForWitness(fresh bool, at ledger.Position) ledger.Position {
	o := &s.own
	o.mu.Lock()
	defer o.mu.Unlock()
	if fresh || o.fresh.Load() {
		o.at = at
	}
	if !o.open.Load() || s.peerHasOwnChanges() {
		o.open.Store(false)
		o.witnessed.Store(false)
		return ledger.Position{}
	}
	return o.at
}

// lastFrame returns how far a data folder must have got to have all that the last one here had put in its outbox.
func lastFrame(seen *protocol.Witness) ledger.Position {
	last := seen.Epochs[len(seen.Epochs)-1]
	last.Seq = min(last.Seq, cmp.Or(seen.Framed, last.Seq))
	return last
}

// lacksOwnChanges reports whether this one has not. A recovery speaks for itself.
func (s *Store) lacksOwnChanges(seen *protocol.Witness) bool {
	if seen == nil || len(seen.Epochs) == 0 || s.Recovering() {
		return false
	}
	last := lastFrame(seen)
	return s.disk.Epochs.Reached(last.Epoch) < last.Seq
}

// findMissed comes before the epoch is opened.
func (s *Store) findMissed(seen *protocol.Witness) {
	s.own.writing = waits.NewLock()
	defer func() { s.own.open.Store(s.own.at != ledger.Position{}) }()
	if seen == nil || len(seen.Epochs) == 0 {
		s.own.at = s.chained // any backlog may have been acknowledged
		return
	}
	last := protocol.Missed{Messages: seen.Unsent, Changes: true, In: seen.Own, Lodged: seen.Lodged}
	if seen.Apart && seen.Unsent > 0 {
		last.In = lastFrame(seen)
	}
	if seen.Missed.IsOn(&s.disk) {
		s.own.at = seen.Missed.In
	} else {
		s.missed = seen.Missed
	}
	if !s.lacksOwnChanges(seen) || last.IsOn(&s.disk) {
		s.own.at = cmp.Or(last.In, s.own.at)
		return
	}
	acknowledged := last.In != ledger.Position{}
	if acknowledged {
		s.missed = s.missed.Plus(last)
	}
	if acknowledged || seen.Unsent > 0 {
		s.opts.Log.Error("this data folder is older than the last one here, or empty, and that one had changes that the peer had not confirmed: "+
			"put it back if you can, or else see the mail log for what to have sent again", "messages", seen.Unsent)
	}
}

// Missed returns what earlier data folders had acknowledged alone.
func (s *Store) Missed() protocol.Missed {
	s.diskMu.Lock()
	defer s.diskMu.Unlock()
	return s.missed
}

// SeeMissed has the witness keep what a stand-in was seen to have of those: see protocol.Missed.See.
func SeeMissed(s *Store, kept, dropped []string) error {
	s.diskMu.Lock()
	before := s.missed
	s.missed.See(kept, dropped)
	news := s.missed != before
	s.diskMu.Unlock()
	if !news {
		return nil
	}
	return s.Sync()
}

// GiveUpMissed returns that once the witness has durably forgotten it.
func (s *Store) GiveUpMissed() (protocol.Missed, error) {
	s.diskMu.Lock()
	missed := s.missed
	s.missed = protocol.Missed{}
	s.diskMu.Unlock()
	if !missed.Any() {
		return missed, nil
	}
	return missed, s.Sync()
}
