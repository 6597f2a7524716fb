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

// Here is Named from what is known here and now. It doesn't wait.
func (a *Accounts) Here(name string) (Account, bool) {
	r, err := a.current(name)
	r.Quota = a.quotaOf(r)
	return r.Account, err == nil && r.Held == "" && r.Name == Canonical(name)
}

// KeyOf returns the key of an account, even if it is on hold. It doesn't wait.
func (a *Accounts) KeyOf(name string) (string, error) {
	r, err := a.current(name)
	return r.Key(), err
}

func (a *Accounts) current(name string) (Record, error) {
	if source, follows := a.source.(Follower); follows {
		return source.Current(Canonical(name))
	}
	return a.source.Find(Canonical(name))
}

// WithKey is Here for the account that has a key now.
func (a *Accounts) WithKey(key string) (Account, bool) {
	account, here := a.Here(a.NameNow(key))
	return account, here && account.Key() == key
}

// NameNow is NameOf, but for any rename.
func (a *Accounts) NameNow(key string) string {
	if source, renames := a.source.(Renamer); renames {
		return source.NameNow(key)
	}
	return NameOf(key)
}
