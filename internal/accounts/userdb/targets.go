package userdb

import (
	"context"
	"errors"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// maxTargets bounds the names that one alias leads to, by way of any others.
const maxTargets = 100

// Find is an auth.Source's, for the names and aliases in the copy.
type Find func(name string) (auth.Record, error)

// Resolve is find, and also follows the aliases that the copy has yet to get: those that lead to another alias, or to
// an account that a command has added. A nil DB has none.
func (db *DB) Resolve(name string, find Find) (auth.Record, error) {
	var owner auth.Record
	for names, i := []string{name}, 0; i < len(names); i++ {
		r, err := find(names[i])
		if errors.Is(err, auth.ErrUnknown) {
			if names, err = db.withTargets(names, names[i]); err == nil {
				continue
			}
		}
		if i == 0 && err == nil {
			return r, nil
		}
		if err != nil || owner.Name != "" && owner.Key() != r.Key() { // a list is for the MTA to expand
			return auth.Record{}, auth.ErrBusy
		}
		owner = r
	}
	if owner.Name == "" {
		return owner, auth.ErrUnknown
	}
	return owner, nil
}

// withTargets adds what the query for aliases gives for one. An LDAP entry's aliases are its own.
func (db *DB) withTargets(names []string, alias string) ([]string, error) {
	if db == nil || !isName(alias) {
		return names, nil
	}
	d, isSQL := db.driver.(*sqlDriver)
	if !isSQL || d.aliases == "" {
		return names, nil
	}
	err := db.ask(context.Background(), func(ctx context.Context) error {
		return d.aliasRows(ctx, alias, func(given, target string) {
			if auth.Canonical(given) == alias && isName(target) && !slices.Contains(names, target) {
				names = append(names, target)
			}
		})
	})
	if len(names) > maxTargets {
		return nil, auth.ErrBusy
	}
	return names, err
}

// Claims is an auth.Claimer's, for an address that the copy lacks. A question that fails is no denial.
// But known accounts take mail, with any detail, beside a database that is away or slow, or that can deny no name.
func (db *DB) Claims(address string) (bool, error) {
	ask := func() (any, error) {
		if claimed, err := db.claims(address); err == nil {
			return claimed, nil
		}
		return db.claims(address) // the database may have returned between the question and the probe
	}
	select {
	case answer := <-db.claiming.DoChan(address, ask):
		return answer.Val.(bool), answer.Err
	case <-time.After(claimPatience):
		return false, nil
	}
}

// claimPatience is how long a known account's mail waits for the database. The last listing then stands.
const claimPatience = patience * 3 / 4

func (db *DB) claims(address string) (bool, error) {
	ctx := context.Background()
	_, err := db.Lookup(ctx, address)
	if errors.Is(err, auth.ErrUnknown) {
		var targets []string
		if targets, err = db.withTargets(nil, address); err == nil {
			return len(targets) > 0, nil
		}
	}
	switch {
	case err == nil:
		return true, nil
	case errors.Is(err, errReferred), db.foundAway(ctx):
		return false, nil
	}
	return false, auth.ErrBusy
}
