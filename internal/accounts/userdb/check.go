package userdb

import (
	"context"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// Verdict is what a server would make of the database now.
type Verdict struct {
	Accounts int
	Refusals []auth.Trouble // for which it would defer mail, or refuse logins
	Notes    []auth.Trouble
}

// Check runs every query, and works out what the answer would do to a copy of the accounts.
func (db *DB) Check(ctx context.Context, known Known) (Verdict, error) {
	answer, err := db.List(ctx)
	if err == nil {
		_, err = db.Lookup(ctx, answer.Accounts[0].Name) // that query is another
	}
	if err != nil {
		return Verdict{}, err
	}
	plan := Reconcile(known, answer.Accounts, time.Now(), answer.Leads...)
	after := map[string]auth.Record{}
	maps.Copy(after, known.Accounts)
	for _, r := range plan.Put {
		after[r.Name] = r
	}
	holds, notes := auth.Tally{}, auth.Tally{}
	for name, r := range after {
		holds.Count(r.Held.Advice(), name)
	}
	for _, r := range answer.Accounts {
		if r.MayBeAnothers && r.Held != auth.NoID {
			holds.Count("has no id, so each new password puts it on hold: add the column id to the query, or set names_never_reused", r.Name)
		}
		if db.config.LDAP.LoginByBind && r.Listed.Changed == "" {
			notes.Count("has no date of its password that bind_dn may read, so a new one ends no session: see docs/databases.md", r.Name)
		}
		if r.Listed.NoApps && len(after[r.Name].AllRules().Apps) > 0 {
			holds.Count(auth.ErrNoApps.Error(), r.Name)
		}
		if r.Held == auth.NoID {
			notes.Count("has no id, though the settings name one, so only its password tells it from the name's next owner", r.Name)
		} else if r.ID == "" && known.Accounts[r.Name].ID != "" {
			notes.Count("has had an id, but the settings ask for none, so only its password tells it from the name's next owner", r.Name)
		}
	}
	for _, alias := range plan.Contested {
		notes.Count("is an alias of several accounts, so your MTA must expand it: here its mail is deferred", alias)
	}
	if strings.Contains(strings.ToLower(db.config.LDAP.Disabled), "(pwdaccountlockedtime=*)") {
		notes.Count("also matches a lock for wrong passwords after it has run out, so a stranger can shut anybody out: use (pwdAccountLockedTime=000001010000Z)", "ldap.disabled")
	}
	return Verdict{len(answer.Accounts), slices.Concat(answer.Troubles, plan.Troubles, holds.Troubles()), notes.Troubles()}, nil
}
