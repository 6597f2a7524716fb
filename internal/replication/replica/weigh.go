package replica

import (
	"context"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Weigh tells Options.Weighed of an account that may have had no step. It may be called for them all, so it keeps none in memory.
func (r *Replica) Weigh(name string) {
	_ = r.peekFor(name, toPass, func(l *ledger.Ledger) { r.tellWeight(name, l) }) // it fails only once the store is closed
}

func (r *Replica) tellWeight(name string, l *ledger.Ledger) {
	if r.opts.Weighed != nil {
		r.opts.Weighed(name, weight(l), l.Posts+l.Handoffs > 0)
	}
}

func weight(l *ledger.Ledger) int64 { return l.Bytes + l.Surcharge }

// watched runs a client's change, in a step, and returns what it did. It tells the context's backend.Scale.
func (a *account) watched(ctx context.Context, change func()) []mailbox.Deed {
	before := weight(a.ledger)
	deeds := a.rules.Watch(change)
	backend.Weighed(ctx, a.name, before, weight(a.ledger))
	return deeds
}
