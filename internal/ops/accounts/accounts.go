// Package accounts has the commands on accounts, each written once over a Store: a lone pair's files, or a fleet's directory.
// They return results and errors that errors.Is can tell apart, and print nothing. See journal/account-commands-once.md.
package accounts

import (
	"context"
	"errors"
	"fmt"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
)

// Commands may be copied.
type Commands struct {
	Store Store
	// Agent is who runs them, for the audit log.
	Agent string
}

// Account is one as a command shows it.
type Account struct {
	auth.Record
	Pair string // "" in a lone pair
}

// Result is what a command has done. It counts beside an error too, as a command may have got part of the way.
type Result struct {
	Accounts []Account      // as they now are, or would be, from Add and the commands that change settings
	Removed  []auth.Removed // those that Erase has picked
	Warnings []Warning
}

// Warning is for the operator, and no failure.
type Warning struct {
	Kind WarningKind
	Text string
}

// WarningKind lets a program tell them apart.
type WarningKind string

// The kinds.
const (
	Unheard     WarningKind = "unheard"      // the change is stored, but a server has yet to follow it
	NoPassword  WarningKind = "no-password"  // a restored account needs one
	StrayMail   WarningKind = "stray-mail"   // some of the mail to erase may be another person's
	WouldRefuse WarningKind = "would-refuse" // a dry run has found that the pair can't answer now
)

func warn(kind WarningKind, format string, args ...any) Warning {
	return Warning{kind, fmt.Sprintf(format, args...)}
}

// A command may also fail with auth's ErrUnknown, ErrExists, ErrNameInUse, ErrFromDatabase, ErrRenameUnheard, ErrNoMember
// and ErrNoApp, with merge.ErrHeld, or with a roster.NeedsPeer.
var (
	// ErrInvalid is for a request that makes no sense, or none for this store.
	ErrInvalid = errors.New("the request is invalid")
	// ErrNotRemoved means that the name has no such removed owner.
	ErrNotRemoved = errors.New("no such removed account")
	// ErrErased means that it can't be restored.
	ErrErased = errors.New("the account has been erased")
	// ErrNothingToAccept means that the account is not on a hold that Accept settles.
	ErrNothingToAccept = errors.New("there is nothing to accept")
	// ErrUnfinished means that a part has been done. The error's text says what is left.
	ErrUnfinished = errors.New("the command is not finished")
	// ErrMailKept means that an erasure has found mail which may be another person's, and needs the command again.
	ErrMailKept = errors.New("the mail is kept")
)

// refusal is one of those, in the words for the case.
type refusal struct {
	error
	kind error
}

func (r refusal) Unwrap() []error { return []error{r.kind, r.error} }

func refuse(kind error, format string, args ...any) error {
	return refusal{fmt.Errorf(format, args...), kind}
}

// Store is where the accounts are. It is a Side or a Fleet.
type Store interface {
	// Change runs edit, again if it has to wait for a server's word, and then has the servers follow. verb and name are for the audit log.
	Change(ctx context.Context, verb, name string, edit func(Editor) error) ([]Warning, error)
	// Hear returns nil once no server has a command that the store lacks. why is what could go wrong otherwise.
	Hear(ctx context.Context, name string, why roster.NeedsPeer) error
	// Try is Editor.Set for the names of a pattern, and changes nothing.
	Try(ctx context.Context, pattern string, names []string, s auth.Settings) ([]Account, error)

	// MayErase returns nil once the servers have said that a key is under no legal hold.
	MayErase(ctx context.Context, key string) error
	// Erase makes a removal final. After Tell, the servers delete the mail.
	Erase(context.Context, auth.Removed) error
	Tell(ctx context.Context, verb, name string) error

	// Accounts visits the account of a name or, if that is "", those of a pair, or all.
	Accounts(ctx context.Context, name, pair string, visit func(Account) error) error
	// Removed is the same for removed accounts. Those of a name come with the latest last.
	Removed(ctx context.Context, name, pair string) ([]auth.Removed, error)
	// Places visits every account's name, with its pair, as they all were at one moment.
	Places(ctx context.Context, visit func(name, pair string)) error
	// Owner returns a name's account or, if it has none, whether it has had one.
	Owner(ctx context.Context, name string) (_ auth.Record, hadOwner bool, _ error)
	// LastKeys returns the key of each name's owner, or of its last one. A name that never had one gets its first key.
	LastKeys(ctx context.Context, names []string) ([]string, error)
	// OwnForm returns a name in the form of its international domain that its account has.
	OwnForm(ctx context.Context, name string) (string, error)
	// Pairs returns their names. A lone pair's is "".
	Pairs(context.Context) ([]string, error)
}

// Editor is a Store as Change lends it.
type Editor interface {
	// Add returns the account's pair, which may be another than was asked for.
	Add(r auth.Record, p Password, pair string) (string, error)
	// SetPassword with enable also lifts nologin.
	SetPassword(name string, p Password, enable bool) error
	// Set changes none of the accounts unless a trial has succeeded for all.
	Set(names []string, s auth.Settings) ([]Account, error)
	Rename(from, to string) error
	Remove(name string) error
	Restore(r auth.Removed, by string) error
	// ForgetID is auth.Record's.
	ForgetID(name string) error
}

// Servers is the way to the servers' admin ports, with the caller's own rights.
type Servers interface {
	// Sync has a lone pair's sides follow their files. peer says why the other side may not have.
	Sync(ctx context.Context, verb, name string) (peer, err error)
	// Keys is Store.LastKeys, as a lone pair's servers answer it.
	Keys(ctx context.Context, names []string) ([]string, error)
	// MayErase is Store's. It fails with merge.ErrHeld on a side's word.
	MayErase(ctx context.Context, key string) error
}

func (c Commands) change(ctx context.Context, verb, name string, edit func(Editor) error) (Result, error) {
	warnings, err := c.Store.Change(ctx, verb, name, edit)
	return Result{Warnings: warnings}, err
}
