package store

import (
	"errors"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// New mail's bodies are synced beside Pebble's log, and not before it. So a power cut can leave the log with commits whose
// bodies are torn. The next start drops the log from there on (torn.go), which leaves just what an earlier power cut would have.
//
//  1. Each write of bodies has a note in the log, ahead of every commit that names them.
//  2. A sync puts its own batch in the log, and then syncs the bodies. So it covers each note ahead of that batch,
//     and no ticket is durable beyond a torn write.
//  3. The bodies are synced before Pebble writes to its manifest. So no table names a torn write, and its note is still there.
//  4. A sync that covers a note puts its end on disk before its ticket is durable: as a frame in the outbox, or else as one more note.
//     So a start never takes damage to acknowledged mail for a torn write.
//
// See journal/sharing-a-sync.md.

// bodyPatience is how long a write waits for a commit to share its sync. Only a sync shows that a disk has hung.
const bodyPatience = 100 * time.Millisecond

// writeNote is such a note. Pebble keeps it in the log only.
type writeNote struct {
	write segment.Write
	sync  ledger.Position // of the next batch of a sync
	ended bool            // it has no write, and says that this sync has ended
}

func (n *writeNote) Code(c *codec.Coder) {
	codec.Nested(c, 1, &n.write)
	codec.Nested(c, 2, &n.sync)
	codec.Bool(c, 3, &n.ended)
}

type bodySync struct {
	sync atomic.Pointer[func() error] // nil until the bodies are open

	logging chan struct{}   // holds a value while a note or a sync's batch goes into the log, and guards the rest
	next    ledger.Position // of the next such batch
	overdue *time.Timer     // starts that sync; nil until there is a note for it
}

// run makes the bodies that have been written durable.
func (b *bodySync) run() error {
	sync := b.sync.Load()
	if sync == nil {
		return nil
	}
	return (*sync)()
}

func (b *bodySync) takeTurn() (done func()) {
	b.logging <- struct{}{}
	return func() { <-b.logging }
}

// SyncWith implements segment.Log.
func (s *Store) SyncWith(sync func() error) { s.bodies.sync.Store(&sync) }

// Unsynced implements segment.Log.
func (s *Store) Unsynced(w segment.Write) error {
	defer s.bodies.takeTurn()()
	if s.bodies.overdue == nil {
		s.bodies.overdue = time.AfterFunc(bodyPatience, s.Probe)
	}
	return s.db.Note(codec.Append(nil, &writeNote{write: w, sync: s.bodies.next}))
}

// syncLogAndBodies commits a sync's own batch. It reports whether that covers any note.
func (s *Store) syncLogAndBodies(batch *meta.Batch, at ledger.Position) (noted bool, err error) {
	noted, err = s.startLogSync(batch, at)
	if err != nil {
		return false, err
	}
	return noted, errors.Join(s.bodies.run(), batch.AwaitSync())
}

func (s *Store) startLogSync(batch *meta.Batch, at ledger.Position) (noted bool, err error) {
	defer s.bodies.takeTurn()()
	noted = s.bodies.overdue != nil
	if noted {
		s.bodies.overdue.Stop()
	}
	s.bodies.next, s.bodies.overdue = ledger.Position{Epoch: at.Epoch, Seq: at.Seq + 1}, nil
	return noted, s.db.StartSync(batch)
}

// noteEnd follows syncLogAndBodies.
func (s *Store) noteEnd(at ledger.Position) error {
	nothing := segment.Write{Named: true} // which 1.1.0 passes over
	return s.db.SyncNote(codec.Append(nil, &writeNote{write: nothing, sync: at, ended: true}))
}
