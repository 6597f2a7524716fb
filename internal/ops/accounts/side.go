package accounts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/transfer"
)

// Side is the Store of a lone pair: one side's files, which its peer follows.
type Side struct {
	Files   roster.Files
	Config  *config.Config // nil for a bare file, which has no peer
	Servers Servers
}

// Change implements Store.
func (s Side) Change(ctx context.Context, verb, name string, edit func(Editor) error) ([]Warning, error) {
	e := &sideEditor{Side: s}
	e.Files.Apart = true // most changes need not wait to find out
	err := edit(e)
	if why, refused := errors.AsType[roster.NeedsPeer](err); refused {
		if err := s.Hear(ctx, name, why); err != nil {
			return nil, err
		}
		e.Files.Apart = false
		err = onceHeard(ctx, func() error { return edit(e) })
	}
	if err != nil {
		return nil, err
	}
	if err := s.Tell(ctx, verb, name); err != nil {
		advice := "The other side makes the same change when the two are next linked."
		if e.Files.Apart && verb != verbAddApp && verb != verbAdd { // which may make another password
			advice += " If it takes mail before then, run this command there too."
		}
		e.warnings = append(e.warnings, warn(Unheard, "Changed %s, but %v.\n%s", s.Files.Accounts, err, advice))
	}
	return e.warnings, nil
}

// Hear implements Store. It also returns nil if the operator has said that the peer is gone.
func (s Side) Hear(ctx context.Context, name string, why roster.NeedsPeer) error {
	if s.Config == nil {
		return nil
	}
	err := s.Tell(ctx, "sync", name)
	if err == nil || errors.Is(err, transfer.ErrPeerGone) {
		return nil
	}
	return fmt.Errorf("%s is unchanged, as %w.\nTry again when the sides are linked. If side %v is lost for good, "+
		"first run `twinbox declare-gone` here, or `twinbox resume` if status asks for that.\nThis command %w", name, why, s.Config.Side().Peer(), err)
}

// tellPatience is longer than any lease that a frozen peer may hold.
const tellPatience = 90 * time.Second

// Tell implements Store. Its error says which side didn't follow.
func (s Side) Tell(ctx context.Context, verb, name string) error {
	if s.Config == nil {
		return errors.New("with --file no server is told")
	}
	ctx, cancel := context.WithTimeout(ctx, tellPatience)
	defer cancel()
	own := s.Config.Side()
	switch peer, err := s.Servers.Sync(ctx, verb, auth.Canonical(name)); {
	case peer != nil:
		return fmt.Errorf("could not reach or change side %v: %w", own.Peer(), peer)
	case err != nil:
		return fmt.Errorf("could not reach side %v's server, nor through it side %v: %w", own, own.Peer(), err)
	}
	return nil
}

// Try implements Store.
func (s Side) Try(_ context.Context, _ string, names []string, settings auth.Settings) ([]Account, error) {
	return s.set(names, settings, true)
}

// set makes one edit, as each costs both servers a review of all accounts.
func (s Side) set(names []string, settings auth.Settings, dryRun bool) (all []Account, _ error) {
	records, err := s.Files.Set(names, settings, dryRun)
	if err != nil {
		return nil, err
	}
	for _, r := range records {
		all = append(all, Account{Record: r})
	}
	return all, nil
}

// errCannotAsk is no reason to refuse a dry run, for which a side's files are enough.
var errCannotAsk = errors.New("no side has answered")

// MayErase implements Store.
func (s Side) MayErase(ctx context.Context, key string) error {
	err := s.Servers.MayErase(ctx, key)
	if err == nil || errors.Is(err, merge.ErrHeld) {
		return err
	}
	return refusal{err, errCannotAsk}
}

// Erase implements Store.
func (s Side) Erase(_ context.Context, r auth.Removed) error { return s.Files.Erase(r) }

// Accounts implements Store.
func (s Side) Accounts(_ context.Context, name, _ string, visit func(Account) error) error {
	records, err := auth.List(s.Files.Accounts)
	if err == nil && name != "" {
		records = slices.DeleteFunc(records, func(r auth.Record) bool { return r.Name != auth.Canonical(name) })
		if len(records) == 0 {
			return fmt.Errorf("%s: %w in %s", name, auth.ErrUnknown, s.Files.Accounts)
		}
	}
	for i := 0; err == nil && i < len(records); i++ {
		err = visit(Account{Record: records[i]})
	}
	return err
}

// Removed implements Store.
func (s Side) Removed(_ context.Context, name, _ string) ([]auth.Removed, error) {
	all, err := s.Files.Removed()
	return slices.DeleteFunc(all, func(r auth.Removed) bool { return name != "" && r.Name != auth.Canonical(name) }), err
}

// Places implements Store.
func (s Side) Places(ctx context.Context, visit func(name, pair string)) error {
	return s.Accounts(ctx, "", "", func(a Account) error {
		visit(a.Name, "")
		return nil
	})
}

// Owner implements Store.
func (s Side) Owner(_ context.Context, name string) (now auth.Record, hadOwner bool, _ error) {
	former, err := s.Files.FormerOwners()
	if err != nil {
		return now, false, err
	}
	err = auth.Edit(s.Files.Accounts, func(e *auth.Editor) error {
		now, _ = e.Find(name)
		return nil
	})
	return now, slices.ContainsFunc(former, func(r auth.Removed) bool { return r.Name == auth.Canonical(name) }), err
}

// LastKeys implements Store. It asks a server, as whoever has a token may not be able to read the files.
func (s Side) LastKeys(ctx context.Context, names []string) ([]string, error) {
	return s.Servers.Keys(ctx, names)
}

// OwnForm implements Store.
func (s Side) OwnForm(_ context.Context, name string) (string, error) { return s.Files.OwnForm(name) }

// Pairs implements Store.
func (Side) Pairs(context.Context) ([]string, error) { return []string{""}, nil }

type sideEditor struct {
	Side
	warnings []Warning
}

func (e *sideEditor) Add(r auth.Record, p Password, _ string) (_ string, err error) {
	if r.Password, err = e.alike(r.Name, p); err != nil {
		return "", err
	}
	return "", e.Files.Add(r, p.typed)
}

// alike salts a password as the other side would, if this user may read the pair's key.
func (e *sideEditor) alike(name string, p Password) (string, error) {
	if e.Config != nil && p.typed != "" {
		if keys, unreadable := e.Config.Peer.Keys(); unreadable == nil {
			return auth.HashAlike(p.scheme, p.typed, []byte(keys[0]), name)
		}
	}
	return p.stored, nil
}

func (e *sideEditor) SetPassword(name string, p Password, enable bool) error {
	if enable {
		return refuse(ErrInvalid, "--enable is for a fleet: on a lone pair, take nologin out of the account's line on both sides")
	}
	alike, err := e.alike(name, p)
	if err != nil {
		return err
	}
	return e.Files.SetPasswordAlike(name, p.stored, alike)
}

func (e *sideEditor) Set(names []string, s auth.Settings) ([]Account, error) {
	return e.set(names, s, false)
}

func (e *sideEditor) Restore(r auth.Removed, _ string) error {
	whole, err := e.Files.Restore(r)
	if err == nil && !whole {
		e.warnings = append(e.warnings, warn(NoPassword,
			"The line of %s had gone missing before it was removed, so give it a password with `twinbox account passwd`.", r.Name))
	}
	return err
}

func (e *sideEditor) Rename(from, to string) error { return e.Files.Rename(from, to) }
func (e *sideEditor) Remove(name string) error     { return e.Files.Remove(name) }
func (e *sideEditor) ForgetID(name string) error   { return e.Files.ForgetID(name) }
