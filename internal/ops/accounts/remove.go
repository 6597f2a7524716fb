package accounts

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// erasePatience is how long a command waits for a pair to note that it has erased the mail.
const erasePatience = 30 * time.Second

// Remove stops an account's logins and deliveries. Its mail stays until it is erased.
func (c Commands) Remove(ctx context.Context, name string) (Result, error) {
	return c.change(ctx, "remove", name, func(e Editor) error { return e.Remove(name) })
}

// removed returns a name's removed owners, or the one with a key. There must be some.
func (c Commands) removed(ctx context.Context, name, key string) ([]auth.Removed, error) {
	all, err := c.Store.Removed(ctx, name, "")
	all = slices.DeleteFunc(all, func(r auth.Removed) bool { return name == "" || key != "" && r.Key != key })
	if err == nil && len(all) == 0 {
		err = fmt.Errorf("%s: %w; see `twinbox account list --removed` and `twinbox account remove`", name, ErrNotRemoved)
	}
	return all, err
}

// Restore undoes the removal of a name's last owner, or of the one with a key.
func (c Commands) Restore(ctx context.Context, name, key string) (Result, error) {
	return c.change(ctx, "restore", name, func(e Editor) error {
		all, err := c.removed(ctx, name, key)
		if err != nil {
			return err
		}
		if all = slices.DeleteFunc(all, func(r auth.Removed) bool { return r.Erased }); len(all) == 0 {
			return refuse(ErrErased, "%s has been erased, and that is final", name)
		}
		return e.Restore(all[len(all)-1], c.Agent)
	})
}

// Erase deletes the mail of every removed owner of a name, or of the one with a key. It returns nil once both sides have.
func (c Commands) Erase(ctx context.Context, name, key string, dryRun bool) (result Result, err error) {
	all, err := c.removed(ctx, name, key)
	if err == nil && !dryRun { // this also has the sides look for mail that may be the name's next owner's
		if err = c.Store.Hear(ctx, name, roster.Erasing); err == nil {
			all, err = c.removed(ctx, name, key)
		}
	}
	if err != nil {
		return result, err
	}
	err = c.refuseIfHeld(ctx, all)
	if dryRun && errors.Is(err, errCannotAsk) {
		result.Warnings = append(result.Warnings, warn(WouldRefuse, "For now it would refuse: %v", err))
	} else if err != nil {
		return result, err
	}
	for _, r := range all {
		if r.Stray != 0 && !r.Emptied {
			result.Warnings = append(result.Warnings, warn(StrayMail,
				"The mail of key %s includes some that may have come after %s had been removed, or had gone to another owner.", r.Key, r.Name))
		}
		if !dryRun {
			r.ErasedBy = c.Agent
			if err := c.Store.Erase(ctx, r); err != nil {
				return result, err
			}
		}
		result.Removed = append(result.Removed, r)
	}
	if dryRun {
		return result, nil
	}
	return result, c.awaitErasure(ctx, name, key)
}

// refuseIfHeld takes a legal hold that can't be asked about for a hold.
func (c Commands) refuseIfHeld(ctx context.Context, all []auth.Removed) error {
	for _, r := range all {
		if err := c.Store.MayErase(ctx, r.Key); err != nil {
			return fmt.Errorf("%s (key %s) is unchanged: %w", r.Name, r.Key, err)
		}
	}
	return nil
}

func (c Commands) awaitErasure(ctx context.Context, name, key string) error {
	var kept string
	settled := func(r auth.Removed) bool {
		if !r.Emptied && r.Stray != 0 && r.Warned == r.At.UnixNano() { // found only now, so this command was no consent
			kept = r.Key
		}
		return r.Emptied || kept == r.Key
	}
	err := c.Store.Tell(ctx, "erase", name)
	if err == nil && !awaitRemoved(ctx, erasePatience, func() ([]auth.Removed, error) { return c.removed(ctx, name, key) }, settled) {
		err = errors.New("its pair has not confirmed that; see `twinbox status`")
	}
	switch {
	case kept != "":
		return refuse(ErrMailKept, "%s can no longer be restored, but the mail of key %s is kept, as some came after the removal, or may be the next owner's: "+
			"save it with `twinbox export --key`, and run this again", name, kept)
	case err != nil:
		return refuse(ErrUnfinished, "%s can no longer be restored, and its mail is erased as soon as the sides are linked and have caught up; but for now %w", name, err)
	}
	return nil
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

// renamePatience is how long a command waits for a pair to confirm the rename or removal that has freed a name.
const renamePatience = 15 * time.Second

func onceHeard(ctx context.Context, change func() error) error {
	for began := time.Now(); ; {
		err := change()
		if !errors.Is(err, auth.ErrRenameUnheard) || time.Since(began) > renamePatience || !sleep.For(ctx, 100*time.Millisecond) {
			return err
		}
	}
}
