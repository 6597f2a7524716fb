package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// How long a command waits for a pair to note that it has seen a removal, and that it has erased the mail.
const (
	removePatience = 5 * time.Second
	erasePatience  = 30 * time.Second
)

type accountRemoveCommand struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account."`
}

func (c accountRemoveCommand) Run() error {
	return c.edit("remove", c.Name, func(s side) error { return s.Remove(c.Name) }, func(ctx context.Context, d *directory.Client) error {
		a, _ := d.Account(ctx, c.Name) // Remove has the same errors
		if err := d.Remove(ctx, c.Name); err != nil {
			return err
		}
		list := func() ([]auth.Removed, error) { return d.Removed(ctx, c.Name) }
		if !awaitRemoved(ctx, removePatience, list, func(r auth.Removed) bool { return r.Key != a.Key() || r.Next > 0 }) {
			fmt.Fprintf(os.Stderr, "Removed %s from the directory, but pair %s has not confirmed it: a side is down, apart or catching up. "+
				"One that can't reach the directory serves the account until it can.\n", a.Name, a.Pair)
		}
		return nil
	})
}

// awaitRemoved reports whether done comes to hold for all that list returns.
func awaitRemoved(ctx context.Context, patience time.Duration, list func() ([]auth.Removed, error), done func(auth.Removed) bool) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	for {
		if all, err := list(); err == nil && !slices.ContainsFunc(all, func(r auth.Removed) bool { return !done(r) }) {
			return true
		}
		if !sleep.For(ctx, 50*time.Millisecond) {
			return false
		}
	}
}

// removed returns the removed owners of a name, or with "" all, the latest last.
func (s side) removed(name string) ([]auth.Removed, error) {
	all, err := s.Removed()
	return slices.DeleteFunc(all, func(r auth.Removed) bool { return name != "" && r.Name != auth.Canonical(name) }), err
}

// removedFlags names one or all of a name's removed owners.
type removedFlags struct {
	accountFlags
	Name string `arg:"" account:"" help:"The account."`
	Key  string `placeholder:"KEY" help:"Which of the name's owners, if it has had several; see account list --removed."`
}

func (f removedFlags) pick(all []auth.Removed, err error) ([]auth.Removed, error) {
	all = slices.DeleteFunc(all, func(r auth.Removed) bool { return f.Key != "" && r.Key != f.Key })
	if err == nil && len(all) == 0 {
		err = fmt.Errorf("%s: no such removed account; see `twinbox account list --removed` and `twinbox account remove`", f.Name)
	}
	return all, err
}

type accountRestoreCommand struct{ removedFlags }

func (c accountRestoreCommand) Run() error {
	latest := func(all []auth.Removed, err error) (auth.Removed, error) {
		if all, err = c.pick(all, err); err != nil {
			return auth.Removed{}, err
		}
		if all = slices.DeleteFunc(all, func(r auth.Removed) bool { return r.Erased }); len(all) == 0 {
			return auth.Removed{}, fmt.Errorf("%s has been erased, and that is final", c.Name)
		}
		return all[len(all)-1], nil
	}
	return c.edit("restore", c.Name, func(s side) error {
		r, err := latest(s.removed(c.Name))
		if err != nil {
			return err
		}
		whole, err := s.Restore(r)
		if err == nil && !whole {
			fmt.Fprintf(os.Stderr, "The line of %s had gone missing before it was removed, so give it a password with `twinbox account passwd`.\n", r.Name)
		}
		return err
	}, func(ctx context.Context, d *directory.Client) error {
		r, err := latest(d.Removed(ctx, c.Name))
		if err != nil {
			return err
		}
		return d.Restore(ctx, r, agent())
	})
}

type accountEraseCommand struct {
	removedFlags
	DryRun bool `help:"Say whose mail would be erased, and change nothing."`
}

func (accountEraseCommand) Help() string {
	return "It erases the mail of every removed owner of the name, and never the present owner's. " +
		"The sides of a lone pair must be linked. Exits with 0 once both have erased it. Backups are not touched."
}

func (c accountEraseCommand) Run() error {
	return c.with(func(s side) error {
		if _, err := c.pick(s.removed(c.Name)); err != nil {
			return err
		}
		if !c.DryRun { // this also has the sides look for mail that may be the name's next owner's
			if err := c.hearPeer(s, c.Name, roster.Erasing); err != nil {
				return err
			}
		}
		ctx, stop := untilSignal()
		defer stop()
		return c.erase(ctx, nil, func() ([]auth.Removed, error) { return s.removed(c.Name) }, s.Erase, func() error { return c.spread(s, "erase", c.Name) })
	}, func(ctx context.Context, d *directory.Client) error {
		return c.erase(ctx, d, func() ([]auth.Removed, error) { return d.Removed(ctx, c.Name) },
			func(r auth.Removed) error { return d.Erase(ctx, r) }, func() error { return nil })
	})
}

func (c accountEraseCommand) erase(ctx context.Context, d *directory.Client, list func() ([]auth.Removed, error), erase func(auth.Removed) error, spread func() error) error {
	picked := func() ([]auth.Removed, error) { return c.pick(list()) }
	all, err := picked()
	if err == nil {
		err = c.mail().refuseIfHeld(ctx, d, all)
		if err != nil && c.DryRun && d == nil && !errors.Is(err, merge.ErrHeld) {
			fmt.Fprintln(os.Stderr, "For now it would refuse:", err)
			err = nil
		}
	}
	for i := 0; err == nil && i < len(all); i++ {
		if all[i].Stray != 0 && !all[i].Emptied {
			fmt.Fprintf(os.Stderr, "The mail of key %s includes some that may have come after %s had been removed, or had gone to another owner.\n", all[i].Key, all[i].Name)
		}
		if c.DryRun {
			fmt.Printf("Would erase %s (key %s).\n", all[i].Name, all[i].Key)
		} else {
			all[i].ErasedBy = agent()
			err = erase(all[i])
		}
	}
	if err != nil || c.DryRun {
		return err
	}
	var kept string
	if err = spread(); err == nil && !awaitRemoved(ctx, erasePatience, picked, func(r auth.Removed) bool {
		if !r.Emptied && r.Stray != 0 && r.Warned == r.At.UnixNano() { // found only now, so this command was no consent
			kept = r.Key
		}
		return r.Emptied || kept == r.Key
	}) {
		err = errors.New("its pair has not confirmed that; see `twinbox status`")
	}
	if kept != "" {
		return fmt.Errorf("%s can no longer be restored, but the mail of key %s is kept, as some came after the removal, or may be the next owner's: "+
			"save it with `twinbox export --key`, and run this again", c.Name, kept)
	}
	if err != nil {
		return fmt.Errorf("%s can no longer be restored, and its mail is erased as soon as the sides are linked and have caught up; but for now %w", c.Name, err)
	}
	fmt.Printf("Erased the mail of %s on both sides.\n", c.Name)
	return nil
}
