package accounts

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// Fleet is the Store of a fleet: its directory, which every server follows.
// Commands that run at once on one Directory may get each other's Unheard warnings.
type Fleet struct {
	Directory *directory.Client
	Servers   Servers
}

// Change implements Store.
func (f Fleet) Change(ctx context.Context, verb, name string, edit func(Editor) error) ([]Warning, error) {
	e := &fleetEditor{Fleet: f, ctx: ctx, pattern: name}
	if err := onceHeard(ctx, func() error { return edit(e) }); err != nil {
		return nil, err
	}
	if verb == verbAdd { // a side that has not heard of a name asks the directory, or defers
		return e.warnings, nil
	}
	if sides := f.Directory.Unheard(ctx); len(sides) > 0 {
		e.warnings = append(e.warnings, warn(Unheard, "Changed the directory, but there is no word from %s.\n"+
			"A side that can't follow the directory lets clients in as before, until it can. One that is down, or runs 1.1.0, gives no word either: "+
			"see `twinbox status --fleet`.", strings.Join(sides, ", ")))
	}
	return e.warnings, nil
}

// Hear implements Store. The directory has every command.
func (Fleet) Hear(context.Context, string, roster.NeedsPeer) error { return nil }

// Tell implements Store. The servers watch the directory.
func (Fleet) Tell(context.Context, string, string) error { return nil }

// Try implements Store.
func (f Fleet) Try(ctx context.Context, pattern string, names []string, s auth.Settings) (all []Account, _ error) {
	for _, name := range names {
		a, err := f.Directory.Set(ctx, name, s, true)
		if err != nil && isDomain(pattern) {
			return nil, fmt.Errorf("nothing was changed: %s: %w", name, err)
		} else if err != nil {
			return nil, err
		}
		all = append(all, placed(a))
	}
	return all, nil
}

func placed(a directory.Account) Account { return Account{a.Record(), a.Pair} }

// MayErase implements Store.
func (f Fleet) MayErase(ctx context.Context, key string) error {
	err := f.Servers.MayErase(ctx, key)
	if err == nil || errors.Is(err, merge.ErrHeld) {
		return err
	}
	return f.Directory.AskToErase(ctx, key) // a pair's key opens no other pair
}

// Erase implements Store.
func (f Fleet) Erase(ctx context.Context, r auth.Removed) error { return f.Directory.Erase(ctx, r) }

// Accounts implements Store.
func (f Fleet) Accounts(ctx context.Context, name, pair string, visit func(Account) error) error {
	if name != "" {
		a, err := f.Directory.Account(ctx, name)
		if err != nil {
			return err
		}
		return visit(placed(a))
	}
	return f.eachPair(ctx, pair, func(pair string) error {
		return f.Directory.Accounts(ctx, pair, func(a directory.Account) error {
			if a.Pair != pair { // it is moving, and listed under its owner
				return nil
			}
			return visit(placed(a))
		})
	})
}

// eachPair visits one pair, which must exist, or with "" all.
func (f Fleet) eachPair(ctx context.Context, only string, visit func(pair string) error) error {
	pairs, err := f.Directory.PairsOrOnly(ctx, only)
	for i := 0; err == nil && i < len(pairs); i++ {
		err = visit(pairs[i].Name)
	}
	return err
}

// Removed implements Store.
func (f Fleet) Removed(ctx context.Context, name, pair string) (all []auth.Removed, _ error) {
	if name != "" {
		return f.Directory.Removed(ctx, name)
	}
	err := f.eachPair(ctx, pair, func(pair string) error {
		more, err := f.Directory.RemovedFrom(ctx, pair)
		all = append(all, more...)
		return err
	})
	return all, err
}

// Places implements Store.
func (f Fleet) Places(ctx context.Context, visit func(name, pair string)) error {
	return f.Directory.Places(ctx, visit)
}

// Owner implements Store.
func (f Fleet) Owner(ctx context.Context, name string) (_ auth.Record, hadOwner bool, _ error) {
	if err := f.Directory.RecallOwners(ctx); err != nil {
		return auth.Record{}, false, err
	}
	a, err := f.Directory.Account(ctx, name)
	if errors.Is(err, auth.ErrUnknown) {
		hadOwner, err = f.Directory.HadOwner(ctx, name)
	}
	return a.Record(), hadOwner, err
}

// LastKeys implements Store.
func (f Fleet) LastKeys(ctx context.Context, names []string) (keys []string, _ error) {
	for _, name := range names {
		key, err := f.Directory.LastKey(ctx, name)
		if err != nil {
			return nil, err
		}
		keys = append(keys, key)
	}
	return keys, nil
}

// OwnForm implements Store.
func (f Fleet) OwnForm(ctx context.Context, name string) (string, error) {
	return f.Directory.OwnForm(ctx, name)
}

// Pairs implements Store.
func (f Fleet) Pairs(ctx context.Context) (names []string, _ error) {
	pairs, err := f.Directory.Pairs(ctx)
	for _, p := range pairs {
		names = append(names, p.Name)
	}
	return names, err
}

// fleetEditor lasts for one Change.
type fleetEditor struct {
	Fleet
	ctx      context.Context
	pattern  string
	warnings []Warning
}

func (e *fleetEditor) Add(r auth.Record, p Password, pair string) (string, error) {
	r.Password = p.stored
	return e.Directory.Add(e.ctx, r, pair)
}

func (e *fleetEditor) SetPassword(name string, p Password, enable bool) error {
	if enable {
		return e.Directory.Enable(e.ctx, name, p.stored)
	}
	return e.Directory.SetPassword(e.ctx, name, p.stored)
}

func (e *fleetEditor) Set(names []string, s auth.Settings) (changed []Account, _ error) {
	whole := isDomain(e.pattern)
	if whole {
		if _, err := e.Try(e.ctx, e.pattern, names, s); err != nil {
			return nil, err
		}
	}
	for _, name := range names {
		a, err := e.Directory.Set(e.ctx, name, s, false)
		if err != nil && whole {
			return changed, refuse(ErrUnfinished, "stopped at %s: %w", name, err)
		} else if err != nil {
			return nil, err
		}
		changed = append(changed, placed(a))
	}
	return changed, nil
}

// removePatience is how long a command waits for a pair to note that it has seen a removal.
const removePatience = 5 * time.Second

func (e *fleetEditor) Remove(name string) error {
	a, _ := e.Directory.Account(e.ctx, name) // Remove has the same errors
	if err := e.Directory.Remove(e.ctx, name); err != nil {
		return err
	}
	list := func() ([]auth.Removed, error) { return e.Directory.Removed(e.ctx, name) }
	if !awaitRemoved(e.ctx, removePatience, list, func(r auth.Removed) bool { return r.Key != a.Key() || r.Next > 0 }) {
		e.warnings = append(e.warnings, warn(Unheard, "Removed %s from the directory, but pair %s has not confirmed it: a side is down, apart or catching up. "+
			"One that can't reach the directory serves the account until it can.", a.Name, a.Pair))
	}
	return nil
}

func (e *fleetEditor) Restore(r auth.Removed, by string) error {
	return e.Directory.Restore(e.ctx, r, by)
}

func (e *fleetEditor) Rename(from, to string) error { return e.Directory.Rename(e.ctx, from, to) }
func (e *fleetEditor) ForgetID(name string) error   { return e.Directory.ForgetID(e.ctx, name) }
