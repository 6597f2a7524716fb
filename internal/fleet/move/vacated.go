package move

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/replication/replica"
)

const (
	givenAway = "this pair has given it away, so its mail is deferred and its logins are refused; " +
		"if the directory was restored, name its pair with `twinbox account move --assume`, or else see `--reopen` in docs/runbook/grow.md"
	lateMail = "it has left this pair, and a disk that turned up late has brought mail that no client can see: " +
		"save that with `twinbox export --pair`, and see docs/runbook/grow.md"
)

var errGivenAway = errors.New("the old pair has no mail to move: " + givenAway)

// Troubles returns the accounts that have left this pair, and need the operator.
func (s *Server) Troubles() []auth.Trouble {
	troubles := auth.Tally{}
	s.Replica.Vacated(func(key string, messages int64) {
		if a, found := s.Portion.WithKey(key); found && a.Pair == s.Pair {
			troubles.Count(givenAway, a.Name)
		} else if messages > 0 {
			troubles.Count(lateMail, auth.NameOf(key))
		}
	})
	s.Replica.Sealed(func(key, freeze string) {
		if (Gate{s.Portion}).Forgot(key, freeze) {
			troubles.Count(givenAway, s.Portion.NameNow(key))
		}
	})
	all := troubles.Troubles()
	for _, t := range []*auth.Trouble{s.stranded.Load(), s.strays.Load()} {
		if t != nil && t.Accounts > 0 {
			all = append(all, *t)
		}
	}
	return all
}

// Reopen has an account's pair serve it, though that has given it away. It does nothing to any other account.
func Reopen(ctx context.Context, d *directory.Client, name, owner string) error {
	return update(ctx, d, name, func(a *directory.Account) error {
		switch {
		case a.Pair != owner:
			return fmt.Errorf("the directory has %s on pair %s; if that is wrong, use --assume first", a.Name, a.Pair)
		case a.In(directory.Reopening):
			return errNoChange
		case a.Move != nil:
			return fmt.Errorf("%s is in a move to pair %s; end that with --assume first", a.Name, a.Move.To)
		}
		a.Move = &directory.Move{From: owner, To: owner}
		enter(a, directory.Reopening)
		return nil
	})
}

func (t trip) reopen(ctx context.Context) error {
	if err := t.Replica.Install(ctx, t.Key(), func(a replica.Installer) error {
		liftSeal(a, t.Account) // such an account was never given away, and keeps its numbers
		a.Reopen()
		return nil
	}); err != nil {
		return err
	}
	_, err := t.advance(ctx, t.Account, directory.Ended)
	return err
}
