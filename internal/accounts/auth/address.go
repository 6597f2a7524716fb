package auth

import (
	"errors"
	"slices"
	"strings"
)

// Claimer is a Source whose names may have a "+". Its Find can't be asked about those, as it may wait, or be in doubt, for any that it lacks.
type Claimer interface {
	// Claims reports whether a canonical address is known to be an account's name or alias, here or elsewhere, or to have been one's name.
	// It fails with ErrBusy if it can neither ask, nor has ever been told that the address is nobody's.
	Claims(address string) (bool, error)
}

// reading is one way to split an address into a name and the detail of RFC 5233.
type reading struct{ name, detail string }

// readingsOf returns the one that ends the name at the first "+", and those whose name has a "+", the longest first.
func readingsOf(address string) (plain reading, plussed []reading) {
	local, domain := splitAddress(address)
	for end := len(local); ; {
		r := reading{local[:end] + domain, local[min(end+1, len(local)):]}
		if end = strings.LastIndexByte(local[:end], '+'); end < 0 {
			return r, plussed
		}
		if len(r.name) <= maxName {
			plussed = append(plussed, r)
		}
	}
}

// splitAddress leaves the "@" with the domain.
func splitAddress(address string) (local, domain string) {
	if at := strings.LastIndexByte(address, '@'); at >= 0 {
		return address[:at], address[at:]
	}
	return address, ""
}

// Addressee returns the name or alias in a recipient's address, given the detail that Lookup has found in it.
func Addressee(address, detail string) string {
	local, domain := splitAddress(address)
	if detail != "" {
		local = strings.TrimSuffix(local, "+"+detail)
	}
	return Canonical(local + domain)
}

// Lookup returns the account that takes mail for an address, and the detail of
// user+detail@domain as it was spelled. It fails with ErrUnknown or ErrBusy.
//
// A "+" may be part of a name or alias, and the longest one counts. It must be found even while no name can be
// called unknown, and hold up no other account's mail. Mail for one that has been removed or renamed is nobody else's.
// No address is unknown before the other form of its domain has been tried.
func (a *Accounts) Lookup(address string) (_ Account, detail string, _ error) {
	account, detail, err := a.lookUpAsSpelled(address)
	if err == nil {
		return account, detail, nil
	}
	switch other := OtherForm(address); {
	case other == "":
	case errors.Is(err, ErrUnknown):
		return a.lookUpAsSpelled(other)
	case !a.knowsOf(address): // the doubt is only that no name can be called unknown now
		if account, detail, err := a.lookUpAsSpelled(other); err == nil {
			return account, detail, nil
		}
	}
	return Account{}, "", err
}

// knowsOf reports whether any reading of an address is, or was, an account's name or alias, as far as is known here.
func (a *Accounts) knowsOf(address string) bool {
	plain, plussed := readingsOf(address)
	return slices.ContainsFunc(append(plussed, plain), func(r reading) bool {
		_, err := a.current(r.name)
		claimed, _ := a.claimed(r.name) // in doubt it is false
		return err == nil || claimed
	})
}

func (a *Accounts) lookUpAsSpelled(address string) (_ Account, detail string, _ error) {
	plain, plussed := readingsOf(address)
	for _, r := range plussed {
		if claimed, err := a.claimed(r.name); err != nil {
			return Account{}, "", err
		} else if claimed {
			return a.read(r)
		}
	}
	account, detail, err := a.read(plain)
	if err == nil {
		return account, detail, err
	}
	for _, r := range plussed { // Find may know of a name that is a moment old
		if account, detail, err := a.read(r); !errors.Is(err, ErrUnknown) {
			return account, detail, err
		}
	}
	return Account{}, "", err
}

func (a *Accounts) read(r reading) (_ Account, detail string, _ error) {
	record, err := a.find(r.name)
	if err != nil {
		return Account{}, "", err
	}
	return record.Account, r.detail, nil
}

func (a *Accounts) claimed(name string) (bool, error) {
	if source, knows := a.source.(Claimer); knows {
		return source.Claims(Canonical(name))
	}
	return false, nil
}
