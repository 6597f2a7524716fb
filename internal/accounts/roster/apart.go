package roster

import (
	"errors"
	"io/fs"
	"os"
	"strings"
)

// A side that is apart runs only the commands that merge with whatever its peer may do meanwhile: a fresh name,
// a password, settings, a removal, and the undoing of its own removal. See journal/account-commands-apart.md.

// NeedsPeer is the error of a command that Files.Apart has refused. It says what could go wrong.
type NeedsPeer string

func (why NeedsPeer) Error() string { return string(why) }

// The commands that need the peer.
const (
	Renaming      NeedsPeer = "the other side could give the new name to somebody else"
	Restoring     NeedsPeer = "the other side may have erased the account, or given its name to somebody else"
	Erasing       NeedsPeer = "the other side may still be serving the account"
	Reusing       NeedsPeer = "the name has had another owner, and a side that has not heard of the new one would mix up their mail"
	AddingPlus    NeedsPeer = "a side that has not heard of the name would give its mail to the name before the +"
	RemovingUnmet NeedsPeer = "this machine has never been linked, so it can't tell whose account that is"
)

// refuseApart returns why, unless the peer is known to have had its say.
func (f Files) refuseApart(why NeedsPeer) error {
	if f.Apart {
		return why
	}
	return nil
}

// checkFresh comes before `account add` gives out a name that no account has.
func (b book) checkFresh(name string) error {
	switch {
	case len(b.formerOwners(name)) > 0, b.isAlias(name):
		return b.refuseApart(Reusing)
	case strings.Contains(name, "+") && b.hasRun():
		return b.refuseApart(AddingPlus)
	}
	return nil
}

func (f Files) isAlias(name string) bool {
	if f.Memory == "" {
		return false
	}
	aliases, _ := readNames(f.aliasesPath()) // only the server's user may be able to
	for alias := range aliases.all {
		if alias == name {
			return true
		}
	}
	return false
}

// hasRun reports whether there is a witness. A bare file has none.
func (f Files) hasRun() bool {
	_, err := os.Stat(f.Memory)
	return !errors.Is(err, fs.ErrNotExist)
}

// removedOnlyHere reports whether e is a removal by a command on this side, which the peer is not known to have.
// If the peer has it after all, it has not acted on it: to erase the account or give its name out, it needs this side.
func (e entry) removedOnlyHere() bool {
	byOwnCommand := e.State == removed && e.Turn > 0 && !e.Heard
	return byOwnCommand && e.Seen == 0 && e.Rivals == ""
}
