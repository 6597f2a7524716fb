package auth

import (
	"context"
	"errors"
	"net/netip"
)

// Masters may open any account with their own password, as account*master or by SASL's authorization identity.
// They are in a passwd-file of their own, so that nobody becomes one by being given an address.
type Masters struct {
	File *File
	// Opened hears of each such login.
	Opened func(master string, account Account, from netip.Addr)
}

// SetMasters lets master users in. Call it before any login.
func (a *Accounts) SetMasters(m Masters) { a.masters = m }

// master returns the line of a master user who may log in from an address.
func (m Masters) master(user string, from netip.Addr, service Services) (Record, bool) {
	if m.File == nil {
		return Record{}, false
	}
	r, found := m.File.Present(user)
	return r, found && r.Password != "" && r.allows(from) && !r.bars(service)
}

// loginAsMaster opens an account even if its owner can't: that is what a master user is for.
func (a *Accounts) loginAsMaster(ctx context.Context, try *attempt, from netip.Addr, name, user, password string) (Grant, error) {
	master, found := a.masters.master(user, from, a.service)
	if !found && user != a.domain.Complete(user) {
		user = a.domain.Complete(user)
		master, found = a.masters.master(user, from, a.service)
	}
	if !found {
		return Grant{}, ErrDenied
	}
	grant := Grant{user: user, from: from, service: a.service, by: byMaster, password: master.Password}
	if err := a.verifier.verify(ctx, try, newClaim(grant, password)); err != nil {
		try.missed = try.missed || errors.Is(err, ErrDenied) // it counts even if the login goes on to be told to try again
		return Grant{}, err
	}
	r, err := a.find(name)
	if err != nil {
		return Grant{}, err
	}
	a.masters.Opened(user, r.Account, from)
	grant.Account = r.Account
	return grant, nil
}
