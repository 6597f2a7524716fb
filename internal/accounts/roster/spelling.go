package roster

import (
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
)

// OwnForm is package auth's.
func (f Files) OwnForm(name string) (string, error) {
	records, err := auth.List(f.Accounts)
	if err != nil {
		return "", err
	}
	former, err := f.FormerOwners()
	if err != nil {
		return "", err
	}
	return auth.OwnForm(name, func(name string) (bool, error) {
		has := slices.ContainsFunc(records, func(r auth.Record) bool { return auth.Covers(name, r.Name) })
		return has || slices.ContainsFunc(former, func(r auth.Removed) bool { return auth.Covers(name, r.Name) }), nil
	})
}
