package replica

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/storage/body"
)

// On a full disk a change is refused before it takes the room that deletions and a catch-up need. See body.Ration.
// A change is taken to free nothing, unless its context says otherwise.

// intent is what a change is for.
type intent struct {
	purpose body.Purpose
	into    string // the folder that it puts mail in, if any
}

type intentKey struct{}

// Deleting marks a deletion.
func Deleting(ctx context.Context) context.Context {
	return context.WithValue(ctx, intentKey{}, intent{purpose: body.ToDelete})
}

// Unrationed marks a small change that a full disk must not hold up.
func Unrationed(ctx context.Context) context.Context {
	return context.WithValue(ctx, intentKey{}, intent{purpose: body.Unrationed})
}

// Filing marks a COPY or a MOVE, which is how most clients delete if the folder is their Trash.
func Filing(ctx context.Context, into string) context.Context {
	return context.WithValue(ctx, intentKey{}, intent{into: into})
}

// flagging marks a STORE.
func flagging(ctx context.Context, change mailbox.FlagChange) context.Context {
	switch {
	case !slices.Contains(change.Flags, mailbox.Deleted):
		return ctx
	case change.Op == mailbox.RemoveFlags: // it keeps mail from an EXPUNGE
		return context.WithValue(ctx, intentKey{}, intent{purpose: body.ToDiscard})
	}
	return Deleting(ctx)
}

// shortBacklog is how many changes the peer may lack of an account whose deletions are never refused.
const shortBacklog = 8 << 10

// findRoom comes before each change that can still be refused.
func (c *call) findRoom() error {
	if err := c.r.store.Admit(); err != nil {
		return err
	}
	ration := &c.r.opts.Bodies.Ration
	meant, _ := c.ctx.Value(intentKey{}).(intent)
	refusal := ration.Admit(meant.purpose)
	if refusal == nil {
		return nil
	}
	var toTrash, short bool
	if err := c.r.Peek(c.name, func(l *ledger.Ledger) {
		short = l.Backlog.Changes <= shortBacklog
		if meant.into != "" {
			f := l.Lookup(meant.into)
			toTrash = f != nil && f.Fact.Use == `\Trash`
		}
	}); err != nil {
		return err
	}
	switch {
	case toTrash:
		return ration.Admit(body.ToDiscard)
	case short && meant.purpose == body.ToDelete:
		return nil
	}
	return refusal
}
