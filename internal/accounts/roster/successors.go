package roster

import (
	"context"
	"errors"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// A pair that is set up again from a backup and an old account file has no record of a name's later owners but in the store.
// The database's row is then likely the last one's, so it doesn't take the file's account over.

// laterOwners returns, by name, the highest generation that has records and no line. It looks only if the answer takes an account over.
func (r *Roster) laterOwners(ctx context.Context, v *view, answer []auth.Record) (map[string]int, error) {
	takesOver := func(row auth.Record) bool {
		line, found := v.contents.Find(row.Name)
		return found && !line.FromDatabase
	}
	side := r.link.Replica
	if side == nil || !slices.ContainsFunc(answer, takesOver) {
		return nil, nil
	}
	if err := r.awaitAllMail(ctx); err != nil {
		return nil, err
	}
	keys, err := side.AccountsWithRecords(func(key string) bool { return auth.Generation(key) == 0 || v.contents.Renamed(key) })
	latest := map[string]int{}
	for _, key := range keys {
		latest[auth.NameOf(key)] = max(latest[auth.NameOf(key)], auth.Generation(key))
	}
	return latest, err
}

// markSuccessors gives each later owner of a name a record in the store, so that a backup tells of one that has had no mail.
// It follows each listing, and so each command.
func (r *Roster) markSuccessors(ctx context.Context, v *view) {
	if r.link.Replica == nil {
		return
	}
	s := r.status()
	if !s.Linked || !s.Current || s.Rebuilding {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, patience) // the next listing goes on
	defer cancel()
	for key, e := range v.history {
		if e.State == active && auth.Generation(key) > 0 && !r.marked[key] && mailbox.Home(key) == s.Side && ctx.Err() == nil {
			r.marked[key] = r.markSuccessor(ctx, key) == nil
		}
	}
}

func (r *Roster) markSuccessor(ctx context.Context, key string) error {
	return r.link.Replica.ChangeUngated(ctx, key, func(a replica.Editor) error {
		if a.Bare() && a.Sealed() == "" {
			a.OutrankSeals() // the one change that no client sees
		}
		return nil
	})
}

var errUnfilled = errors.New("this side's disk has yet to be rebuilt from its peer, whose mail may show whose the names are")

// awaitAllMail returns once this disk knows of every account that has mail. It waits only while there is a link.
func (r *Roster) awaitAllMail(ctx context.Context) error {
	for {
		switch s := r.status(); {
		case !s.Linked && r.link.Unfilled() && !r.link.PeerGone():
			return errUnfilled
		case !s.Linked, !s.Rebuilding, s.Current:
			return nil
		case !sleep.For(ctx, lookEvery/10):
			return ctx.Err()
		}
	}
}

// holdSucceeded puts the file's accounts on hold whose names have had such an owner, unless a command knows of them.
func (h history) holdSucceeded(accounts map[string]auth.Record, answer []auth.Record, latest map[string]int) {
	for _, row := range answer {
		old, found := accounts[row.Name]
		if found && !old.FromDatabase && old.ID == "" && h[old.Key()].Key == "" && latest[row.Name] > auth.Generation(old.Key()) {
			old.Held = auth.Unlisted // and nothing tells its owner, so no row is recognised
			accounts[row.Name] = old
		}
	}
}
