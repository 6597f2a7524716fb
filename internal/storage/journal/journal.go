// Package journal says when a commit is durable. A commit is applied to the metadata, where it is readable at once, and takes a ticket.
// One sync at a time then covers all that came before it began. store/commit.go has the invariants.
//
// There is one Journal: Ring. Its tickets are in a type of their own, which knows nothing of how a sync is done.
package journal

import (
	"encoding/binary"
	"log/slog"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/storage/disk"
	"twinbox.dev/twinbox/internal/storage/meta"
	"twinbox.dev/twinbox/internal/storage/segment"
)

// Ticket is the number of the sync that makes a commit durable. They become durable in order.
type Ticket = protocol.Ticket

// Journal makes durable what has been applied to the metadata, and the bodies that share its syncs. It is safe for concurrent use.
type Journal interface {
	Tickets
	Writer
	// Log takes new mail's bodies. A ticket covers those that came before it was taken.
	segment.Log

	// Follow returns a feed of the batches that are applied from now on, in place of any earlier one. It never makes a commit wait.
	// Before it keeps more bytes it asks wanted, which must not block, and ends the feed by saying no.
	Follow(wanted func(waiting, added int) bool) Feed
}

// Tickets is a journal as those who commit see it.
type Tickets interface {
	// Ticket returns that of whatever has been applied so far.
	Ticket() Ticket
	// Durable returns the latest that is.
	Durable() Ticket
	// Probe starts a sync without waiting for it.
	Probe()
	// After calls run once the ticket is durable, behind earlier calls for no later ticket.
	// run must not block or use the store. If the store stops first, it is never called.
	After(t Ticket, run func())
	// Whenever is After, but starts no sync. The caller sees to that, once for many calls.
	Whenever(t Ticket, run func())
	// Wait returns once the ticket is durable, or the store has stopped.
	Wait(Ticket) error
	// Stalled returns how long the sync that is running has taken so far.
	Stalled() time.Duration
}

// Writer is a journal as its owner sees it.
type Writer interface {
	// Watch wraps the file system with which the metadata in a folder is opened.
	Watch(fsys vfs.FS, dir string) vfs.FS
	// Replay has the files catch up with the rings that earlier runs have left, or with nil discards those. It comes before anything else reads the files.
	Replay(to *Files, log *slog.Logger) error

	// Start has the journal call sync whenever one is wanted, one at a time. That calls Begin and then Write, and does what else a ticket
	// promises. If it returns nil the ticket is durable. If not, it must have stopped the store, and it is never called again.
	Start(db *meta.DB, fs *disk.PebbleFS, sync func() error)
	// Begin returns the ticket of this sync. Later commits get the next.
	Begin() Ticket
	// Write applies the sync's own batch, and makes that and all before it durable.
	Write(last *meta.Batch) error

	// Scour leaves nothing in the ring that was durable before the call.
	Scour() error
	// Close follows that of the metadata. It leaves no ring, unless a write has failed.
	Close() error
}

// A Feed returns the batches since its last call. It has all that are durable, and perhaps more. It reports false if
// the metadata has changed in some way that no batch shows, and is then of no more use. The caller makes one call at a time.
type Feed func() (batches [][]byte, unbroken bool)

// Owner is what a journal needs of its store.
type Owner struct {
	// Stopped is closed when the store has failed or is closed. Err then says which.
	Stopped <-chan struct{}
	Err     func() error
	Fail    func(error)
	// Workers has the journal's goroutines, which end once the store has stopped.
	Workers *sync.WaitGroup
}

// SyncKey returns the key by which a sync's own batch is known.
func SyncKey(at ledger.Position) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64([]byte{meta.ChainKey}, at.Epoch), at.Seq)
}
