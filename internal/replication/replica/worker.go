package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/replication/peer"
)

// Worker is a feature that runs beside the engine. Package node lists them.
type Worker interface {
	// Start comes before the peer is looked for, or anybody outside can ask for the status. It starts its work with Engine.Go.
	Start()
	// Report adds the worker's part to a status, and says what it owes. It must be cheap, and read no disk.
	Report(Standing, Status) (Status, Debt)
}

// Debt is what a worker has yet to do. The pair is safe when the link has caught up, and no worker owes anything.
type Debt uint8

// A Debt is a set of these.
const (
	OwesRecords Debt = 1 << iota // an account may not be right yet, so the side is not even current
	OwesBacklog                  // mail from before the link has yet to cross, so it has not caught up
	OwesMail                     // other mail is on one disk only
	OwesCheck                    // that may be so, as something has yet to be checked
	OwesDeleted                  // deleted mail that is under no legal hold has yet to cross
)

// Crew is a replica's workers.
type Crew struct {
	All []Worker // in the order in which they start
	// These of them are told what the engine comes across.
	Losses LossKeeper
	Bins   BinKeeper
	Door   Doorkeeper
}

// LossKeeper keeps the list of bodies that are damaged or lost.
type LossKeeper interface {
	// Lose is called each time that the peer answers that it has no sound copy of a body.
	Lose(mailbox.ContentID)
	// Recheck is for bodies that a fact calls lost.
	Recheck(context.Context, []mailbox.ContentID)
	// Review brings the list up to date.
	Review(context.Context) (LossSummary, error)
	// Repair pulls the bodies that are damaged, and perhaps the lost ones too.
	Repair(_ context.Context, _ *Link, lostToo bool) error
	// KeepRepairing runs for as long as a link does.
	KeepRepairing(*Link)
}

// BinKeeper keeps the deleted mail.
type BinKeeper interface {
	// AwaitPeerCopied returns nil once the peer has all the deleted mail that it was missing.
	AwaitPeerCopied(context.Context) error
	// OfferAgain has the peer look at every bin, once more.
	OfferAgain()
	// HeldAccounts returns those that are under a legal hold.
	HeldAccounts() ([]string, error)
	// BinChanged follows each step that has changed an account's bin. It is bound by the rules for a subscription.
	BinChanged(a Account, was ledger.Bin)
}

// Doorkeeper deals with the machines that have the other side's key, and with this one once it is out of service.
type Doorkeeper interface {
	// TurnAway follows a meeting with a machine that is not our peer, and StopTurningAway any other.
	TurnAway(*protocol.Disk, peer.Remote)
	StopTurningAway(peer.Remote)
	// NoteService follows each change of the disk's record.
	NoteService(protocol.Service)
}
