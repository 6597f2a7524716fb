package roster

import (
	"maps"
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
	owners, err := f.Owners() // a line may have gone missing
	if err != nil {
		return "", err
	}
	names := slices.Collect(maps.Keys(owners))
	for _, r := range records {
		names = append(names, r.Name)
	}
	for _, r := range former {
		names = append(names, r.Name)
	}
	return auth.OwnForm(name, func(pattern string) (bool, error) {
		return slices.ContainsFunc(names, func(name string) bool { return auth.Covers(pattern, name) }), nil
	})
}
