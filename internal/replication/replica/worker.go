package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/mailbox"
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
	OwesMail  Debt = 1 << iota // some mail is on one disk only
	OwesCheck                  // that may be so, as something has yet to be checked
)

// Crew is a replica's workers.
type Crew struct {
	All []Worker // in the order in which they start
	// These of them are told what the engine comes across.
	Losses LossKeeper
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
