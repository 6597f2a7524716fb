package deleted

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// What a verify asks of the pair, after it has read this disk.

// CompareHolds has the peer go through each held bin again. It returns the accounts that are held here, and not there.
func (b *Bins) CompareHolds(ctx context.Context) (differ []string, _ error) {
	names, err := b.HeldAccounts()
	for _, name := range names {
		var ours bool
		if err := b.engine.Survey(ctx, name, func(a replica.Reader) { ours = a.MayDestroy() != nil }); err != nil {
			return differ, err
		}
		if !ours || b.engine.Standing().Link == nil {
			continue
		}
		theirs, err := b.peerVerifyHold(ctx, name)
		if err != nil {
			return differ, err
		}
		if !theirs {
			differ = append(differ, name)
		}
	}
	return differ, err
}

// verifyHold is the peer's end.
func (b *Bins) verifyHold(_ context.Context, account string) (held bool, _ error) {
	if !b.engine.Enlist() {
		return false, replica.ErrApart
	}
	defer b.engine.Done()
	b.held.copies.Delete(account)
	err := errors.Join(b.copyHeld([]string{account}), b.engine.Peek(account, func(l *ledger.Ledger) { held = l.Bin.Held }))
	return held, err
}
