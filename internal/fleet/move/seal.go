package move

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// The old pair may be down, or apart, from the change of owner until the directory is put back to an earlier time.
// So it notes in the account that the change is about to come. It serves such a copy again only if
//
//   - the directory says that this very freeze has ended with the account still there, which needs no other server;
//   - the new pair shows just the same as it does; or
//   - the operator reopens the account, under new UIDVALIDITYs.

var errOutdated = errors.New("the old pair's copy may be outdated: " + givenAway)

// seal comes when the new pair has all of the account, and returns once both our sides have the seal on disk.
func (t trip) seal(ctx context.Context) error {
	return t.Replica.Install(ctx, t.Key(), func(a *merge.Account) error {
		a.Seal(t.Move.Step)
		return nil
	})
}

// unseal comes before each step. It fails if that step would pass on a copy that may be outdated.
func (t trip) unseal(ctx context.Context) error {
	if t.moved() || t.In(directory.Frozen) {
		return nil
	}
	var freeze string
	if err := t.Replica.Peek(t.Key(), func(l *ledger.Ledger) { freeze = l.Name(mailbox.Inbox).Fact.Sealed() }); err != nil || freeze == "" {
		return err
	}
	if freeze != t.Stayed {
		copies, err := t.settle(ctx, t.from[0], t.to[0], t.to[1])
		if err != nil {
			return err
		}
		for _, theirs := range copies[1:] {
			if theirs.Vacated() || theirs.Sealed() || !theirs.Matches(copies[0]) {
				return errOutdated
			}
		}
	}
	return t.Replica.Install(ctx, t.Key(), func(a *merge.Account) error {
		a.Unseal()
		return nil
	})
}
