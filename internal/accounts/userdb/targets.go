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

// Claims is an auth.Claimer's, for an address that the copy lacks. A question that fails is no denial. Beside a database that is
// away, or too slow for any question, its last word on the address stands. If it has had none, Claims fails with errNoWord.
func (db *DB) Claims(address string) (bool, error) {
	err := errNoWord
	select {
	case answer := <-db.claiming.DoChan(address, func() (any, error) { return nil, db.renewClaim(address) }):
		err = answer.Err
	case <-time.After(claimPatience):
		if _, failed := db.failing.Load(address); failed {
			err = auth.ErrBusy
		}
	}
	_, claimed := db.claimed.Load(address)
	if !errors.Is(err, errNoWord) {
		return claimed, err
	}
	if claimed || db.denied.Has(address) {
		return claimed, nil
	}
	db.denied.noteUnanswered(address)
	return false, err
}

// claimPatience is how long a known account's mail waits. It outlasts one question.
const claimPatience = patience * 5 / 4

// renewClaim returns nil if the database has answered.
func (db *DB) renewClaim(address string) error {
	defer db.failing.Delete(address)
	var failure error
	for range 2 { // the database may have returned between the question and the probe
		began := time.Now()
		claimed, err := db.hasAddress(address)
		onlySlow := time.Since(began) >= patience && (failure == nil || errors.Is(failure, errAway))
		switch {
		case claimed:
			db.claimed.Store(address, true)
			db.denied.Withdraw(address)
			return nil
		case err == nil, errors.Is(err, errReferred): // no listing follows a referral, so no account here comes from one
			db.denied.Add(address)
			db.claimed.Delete(address)
			return nil
		case onlySlow, db.foundAway(context.Background()):
			return errNoWord
		}
		failure = err
		if !errors.Is(err, errAway) {
			db.failing.Store(address, true)
		}
	}
	db.log.Warn("the database of accounts answers, but not about this address, so its mail is deferred", "address", address, "error", failure)
	return auth.ErrBusy
}

var errBehindAlias = errors.New("reading an alias's account")

// hasAddress asks one question at a time, as the database may have no second connection for us.
func (db *DB) hasAddress(address string) (bool, error) {
	_, err := db.Lookup(context.Background(), address)
	if !errors.Is(err, auth.ErrUnknown) {
		return err == nil || errors.Is(err, errBehindAlias), err
	}
	targets, err := db.withTargets(nil, address)
	return len(targets) > 0, err
}
