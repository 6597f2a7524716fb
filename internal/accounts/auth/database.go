package auth

import (
	"context"
	"errors"
	"slices"
	"strconv"
	"strings"
)

// What package userdb adds to a Record. A database's accounts are kept wherever the others are.

// Hold is why it is in doubt whose mail a name's is. Its mail is then deferred, and its logins are told to try again.
type Hold string

// The holds, as a passwd-file has them.
const (
	UnreadableKey Hold = "bad-key"
	Unlisted      Hold = "not-in-database"
	OtherID       Hold = "other-id"
	Ambiguous     Hold = "listed-twice"
	Renaming      Hold = "renamed"
	OthersID      Hold = "others-id"
	NoID          Hold = "no-id"
	FormerID      Hold = "former-id"
	OtherPassword Hold = "other-password"
)

// Advice says what a hold means and what to do, in the words of status. It is "" if a bad line says so already.
func (h Hold) Advice() string {
	switch h {
	case Unlisted:
		return "no longer in the database, so mail is deferred: put it back, or run `twinbox account rename` if it has a new name there; " +
			"`twinbox account remove` is only for an account whose mail is to go"
	case OtherID:
		return "has another id in the database than before, so mail is deferred: " +
			"run `twinbox account accept` for a new owner, and add --keep-mail if it is the same person"
	case OtherPassword:
		return "is back in the database, but without the password that it had, so mail is deferred (with no id, a new password looks the same): " +
			"run `twinbox account accept` for a new owner, and add --keep-mail if it is the same person"
	case Renaming:
		return "has another id in the database, and its owner another name, so mail is deferred: " +
			"first run `twinbox account rename` for that owner; if that refuses the name, put the old names back in the database"
	case OthersID:
		return "has another account's id in the database, so mail is deferred: wait for the database's replica to catch up, or put the old names back there"
	case NoID:
		return "has no id in the database, so it may have a new owner, and mail is deferred: give it its id"
	case FormerID:
		return "has an earlier owner's id in the database, so mail is deferred: wait for the database's replica to catch up, " +
			"or run `twinbox account accept --keep-mail` if that id now is this account's"
	case Ambiguous:
		return "on hold until the database lists its name and id only once"
	}
	return ""
}

// OwnersIDs returns the ids of the account's owner and of its name's earlier ones, as far as they are known.
func (r Record) OwnersIDs() []string {
	ids := append([]string{r.ID, IDIn(r.Key())}, r.FormerIDs...)
	return slices.DeleteFunc(ids, func(id string) bool { return id == "" })
}

// Succeed tells a new account the ids of its name's earlier owners.
func (r *Record) Succeed(ids []string) {
	r.FormerIDs = slices.Compact(slices.Sorted(slices.Values(ids)))
}

// Alias is one more address at which an account takes mail. Nobody logs in with it.
type Alias struct {
	Name string `json:"name"`
	Lost int64  `json:"lost,omitempty"` // when the database stopped listing it, in Unix time
	// Indirect says that the database leads it to another alias, or to an account that is not the database's.
	Indirect bool `json:"indirect,omitempty"`
}

const lostMark = "*" // no name has one

func parseAlias(text string, indirect bool) Alias {
	name, lost, _ := strings.Cut(Canonical(text), lostMark)
	at, _ := strconv.ParseInt(lost, 10, 64)
	return Alias{name, at, indirect}
}

func (a Alias) String() string {
	if a.Lost == 0 {
		return a.Name
	}
	return a.Name + lostMark + strconv.FormatInt(a.Lost, 10)
}

// aliasField returns the extra field for the aliases of one kind, if there are any.
func (r Record) aliasField(key string) []string {
	var aliases []string
	for _, alias := range r.Aliases {
		if alias.Indirect == (key == indirectKey) {
			aliases = append(aliases, alias.String())
		}
	}
	if len(aliases) == 0 {
		return nil
	}
	return []string{key + "=" + strings.Join(aliases, ",")}
}

// WithIndirectAliases returns a line with those of a record, and the rest as it was.
func WithIndirectAliases(line string, from Record) string {
	return replaceFields(line, from.aliasField(indirectKey), func(pair string) bool { return strings.HasPrefix(pair, indirectKey+"=") })
}

// DirectAliases returns all the others.
func (r Record) DirectAliases() []Alias {
	return slices.DeleteFunc(slices.Clone(r.Aliases), func(a Alias) bool { return a.Indirect })
}

// HasAlias reports whether the account has an alias, or has lately lost it.
func (r Record) HasAlias(name string) bool {
	return slices.ContainsFunc(r.Aliases, func(a Alias) bool { return a.Name == name })
}

// At returns the record as it answers for one of its names: at an alias that it has lost, it is on hold.
func (r Record) At(name string) Record {
	if name != r.Name && !slices.ContainsFunc(r.Aliases, func(a Alias) bool { return a.Name == name && a.Lost == 0 }) {
		r.Held = Unlisted
	}
	return r
}

// Refresher is a Source that is a copy, and so may not have a password that was set a moment ago.
type Refresher interface {
	Follower
	// Refresh waits a while for the copy, if that is behind on an account.
	Refresh(ctx context.Context, name string)
}

// withFreshCopy tries a login once more that is denied or shows a new password, if the user's record has changed since it began.
func (a *Accounts) withFreshCopy(ctx context.Context, try *attempt, user string, login func() (Grant, error)) (Grant, error) {
	source, isCopy := a.source.(Refresher)
	if !isCopy {
		return login()
	}
	before, _ := source.Current(user) // one that is absent is as good as any other record here
	grant, err := login()
	if !errors.Is(err, ErrDenied) && !try.newPassword {
		return grant, err
	}
	source.Refresh(ctx, user)
	now, _ := source.Current(user)
	if err != nil { // LDAP would only refuse the password again, and count a second failure
		now.Listed.Changed = before.Listed.Changed
	}
	if now.Line() != before.Line() {
		return login()
	}
	return grant, err
}

// ErrFromDatabase refuses a change that the database's next answer would undo.
var ErrFromDatabase = errors.New("the account comes from the database, so change it there")
