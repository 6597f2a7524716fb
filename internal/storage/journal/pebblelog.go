package journal

import (
	"errors"
	"sync/atomic"
	"time"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/storage/disk"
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

// PebbleLog is the Journal that Pebble's own log makes, with the segments beside it. That log is sequential, so a synced write covers all before it.
type PebbleLog struct {
	tickets
	db         *meta.DB
	pulse      *disk.Pulse
	syncBodies atomic.Pointer[func() error] // nil until the bodies are open
	tap        atomic.Pointer[tap]          // nil while nobody follows

	logging chan struct{}   // holds a value while a note or a sync's batch goes into the log, and guards the rest
	next    ledger.Position // of the next such batch
	overdue *time.Timer     // starts that sync; nil until there is a note for it
}

// NewPebbleLog returns one in which no ticket becomes durable until Start.
func NewPebbleLog(owner Owner) *PebbleLog {
	return &PebbleLog{tickets: tickets{owner: owner, made: time.Now()}}
}

// Start implements Writer.
func (j *PebbleLog) Start(db *meta.DB, pulse *disk.Pulse, sync func() error) {
	j.db, j.pulse, j.logging = db, pulse, make(chan struct{}, 1)
	j.start(sync)
}

// Settle implements Writer. It makes the bodies that have been written durable.
func (j *PebbleLog) Settle() error {
	sync := j.syncBodies.Load()
	if sync == nil {
		return nil
	}
	return (*sync)()
}

func (j *PebbleLog) takeTurn() (done func()) {
	j.logging <- struct{}{}
	return func() { <-j.logging }
}

// SyncWith implements segment.Log.
func (j *PebbleLog) SyncWith(sync func() error) { j.syncBodies.Store(&sync) }

// Unsynced implements segment.Log.
func (j *PebbleLog) Unsynced(w segment.Write) error {
	defer j.takeTurn()()
	if j.overdue == nil {
		j.overdue = time.AfterFunc(bodyPatience, j.Probe)
	}
	return j.db.Note(codec.Append(nil, &writeNote{write: w, sync: j.next}))
}

// Write implements Writer.
func (j *PebbleLog) Write(last *meta.Batch, at ledger.Position, framed bool) error {
	noted, err := j.startSync(last, at)
	if err != nil {
		return err
	}
	err = errors.Join(j.Settle(), last.AwaitSync())
	if err != nil || framed || !noted {
		return err
	}
	j.pulse.Beat()
	defer j.pulse.Beat()
	nothing := segment.Write{Named: true} // which 1.1.0 passes over
	return j.db.SyncNote(codec.Append(nil, &writeNote{write: nothing, sync: at, ended: true}))
}

// startSync reports whether that covers any note.
func (j *PebbleLog) startSync(last *meta.Batch, at ledger.Position) (noted bool, err error) {
	defer j.takeTurn()()
	noted = j.overdue != nil
	if noted {
		j.overdue.Stop()
	}
	j.next, j.overdue = ledger.Position{Epoch: at.Epoch, Seq: at.Seq + 1}, nil
	return noted, j.db.StartSync(last)
}
