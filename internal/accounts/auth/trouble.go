package auth

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"twinbox.dev/twinbox/internal/support/amount"
)

// Trouble is something that is wrong with some accounts, for status to show.
type Trouble struct {
	What     string `json:"what"` // and what to do
	Accounts int    `json:"accounts"`
	Example  string `json:"example,omitempty"`  // the name of one
	Critical bool   `json:"critical,omitempty"` // otherwise it is a warning
	// Note says that a user or a panel can cause it on sound servers, so it leaves the level of status as it is.
	Note bool `json:"note,omitempty"`
}

func (t Trouble) String() string {
	switch {
	case t.Accounts == 0:
		return t.What
	case t.Example == "":
		return fmt.Sprintf("%s: %s", amount.Count(t.Accounts, "account"), t.What)
	case t.Accounts == 1:
		return fmt.Sprintf("%s: %s", t.Example, t.What)
	}
	return fmt.Sprintf("%s and %d more: %s", t.Example, t.Accounts-1, t.What)
}

// Count adds an account.
func (t *Trouble) Count(name string) {
	if t.Accounts++; t.Example == "" || name < t.Example {
		t.Example = name
	}
}

// Tally counts accounts by what is wrong with them.
type Tally map[string]Trouble

// Count adds an account, unless what is "".
func (t Tally) Count(what, name string) { t.count(what, name, false) }

// Note is Count, for what a user or a panel can cause.
func (t Tally) Note(what, name string) { t.count(what, name, true) }

func (t Tally) count(what, name string, note bool) {
	if trouble := t[what]; what != "" {
		trouble.What, trouble.Note = what, note
		trouble.Count(name)
		t[what] = trouble
	}
}

// Troubles returns them in a fixed order.
func (t Tally) Troubles() []Trouble {
	return slices.SortedFunc(maps.Values(t), func(x, y Trouble) int { return strings.Compare(x.What, y.What) })
}
