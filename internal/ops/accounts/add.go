package accounts

import (
	"context"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Password is a new one. The zero value is none, as a shared mailbox has.
type Password struct{ scheme, typed, stored string }

// NewPassword hashes one in a scheme.
func NewPassword(scheme, typed string) (Password, error) {
	stored, err := auth.Hash(scheme, typed)
	if err != nil {
		return Password{}, refuse(ErrInvalid, "%w", err)
	}
	return Password{scheme, typed, stored}, nil
}

// New is an account to add.
type New struct {
	auth.Account
	Password Password
	Members  []string // the names of those who open it with their own passwords
	Pair     string   // in a fleet; "" is the one with the fewest accounts
}

const verbAdd = "add"

// Add gives a name that has had an owner none of that owner's mail.
func (c Commands) Add(ctx context.Context, n New) (Result, error) {
	added := Account{Record: auth.Record{Account: n.Account, Members: n.Members}}
	result, err := c.change(ctx, verbAdd, n.Name, func(e Editor) (err error) {
		added.Pair, err = e.Add(added.Record, n.Password, n.Pair)
		return err
	})
	if err == nil {
		result.Accounts = []Account{added}
	}
	return result, err
}

// SetPassword ends the account's sessions. With enable it also lifts nologin, in a fleet.
func (c Commands) SetPassword(ctx context.Context, name string, p Password, enable bool) (Result, error) {
	return c.change(ctx, "passwd", name, func(e Editor) error { return e.SetPassword(name, p, enable) })
}

// Rename keeps the account's mail, its UIDs and its memberships.
func (c Commands) Rename(ctx context.Context, from, to string) (Result, error) {
	return c.change(ctx, "rename", from, func(e Editor) error { return e.Rename(from, to) })
}
