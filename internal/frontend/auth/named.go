package auth

import "fmt"

// Named returns the account that has just this name. Unlike Lookup it follows no "+" and no alias, so a command can't hit another.
func (a *Accounts) Named(name string) (Account, error) {
	r, err := a.find(name)
	if err == nil && r.Name != Canonical(name) {
		return Account{}, fmt.Errorf("that is another name for %s", r.Name)
	}
	return r.Account, err
}
