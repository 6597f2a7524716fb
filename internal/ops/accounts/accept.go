package accounts

import (
	"context"
	"errors"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
)

// Accept takes a database's word that a name has a new owner, who gets an empty mailbox, and removes the old one.
// With keepMail it is the same person, and only the id or the password has changed.
func (c Commands) Accept(ctx context.Context, name string, keepMail bool) (result Result, err error) {
	if !keepMail { // or the old owner would be removed, and the new one refused
		if err := c.Store.Hear(ctx, name, roster.Reusing); err != nil {
			return result, err
		}
	}
	now, hadOwner, err := c.Store.Owner(ctx, name)
	if err == nil {
		err = checkAccept(name, now, hadOwner, keepMail)
	}
	switch {
	case err != nil:
		return result, err
	case keepMail:
		return c.change(ctx, "accept", name, func(e Editor) error { return e.ForgetID(name) })
	case now.Name != "":
		if result, err = c.Remove(ctx, name); err != nil {
			return result, err
		}
	}
	// The command only gives the name a key. The database's next answer fills in the rest.
	r := auth.Record{Account: auth.Account{Name: name}, FromDatabase: true, Held: auth.Unlisted, Claimant: auth.Anybody}
	warnings, err := c.Store.Change(ctx, "accept", name, func(e Editor) error {
		_, err := e.Add(r, Password{}, "")
		return err
	})
	result.Warnings = append(result.Warnings, warnings...)
	if _, apart := errors.AsType[roster.NeedsPeer](err); apart && now.Name != "" {
		err = refuse(ErrUnfinished, "the last owner of %s is removed, but the link broke before the new one was added. "+
			"Its mail is deferred until you repeat this command on the linked pair", name)
	}
	return result, err
}

func checkAccept(name string, now auth.Record, hadOwner, keepMail bool) error {
	switch {
	case now.Name == "" && keepMail:
		return refuse(auth.ErrUnknown, "%s is no account; `twinbox account restore` brings a removed one back with its mail", name)
	case now.Name == "" && !hadOwner: // an empty account would keep a renamed one from that name for good
		return refuse(ErrNothingToAccept, "there is nothing to accept, as %s has had no owner here; if it is an account's new name, run `twinbox account rename`", name)
	case now.Held == auth.FormerID && !keepMail, now.Held == auth.Renaming, now.Held == auth.OthersID:
		return refuse(ErrNothingToAccept, "%s %s", now.Name, now.Held.Advice())
	case now.Name != "" && !now.Held.AwaitsAccept():
		return refuse(ErrNothingToAccept, "there is nothing to accept, as the database has given no other id for %s", now.Name)
	}
	return nil
}
