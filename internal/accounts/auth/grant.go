package auth

import (
	"cmp"
	"net"
	"net/netip"
	"slices"
	"strings"
)

// Grant is the account that a login has opened, with what that login rested on.
type Grant struct {
	Account
	user     string // canonical; of a shared mailbox, the member
	from     netip.Addr
	service  Services
	by       means
	app      string // the name of an app password
	password string // as stored; with a token, the one that the user had then
	changed  string // Rules.Changed, at that time
}

// means is how a user has shown who they are.
type means int

const (
	byPassword means = iota
	byApp
	byToken
	byMaster // with a master user's password
)

// User returns who has logged in: the account's owner, a member or a master user.
func (g Grant) User() string { return g.user }

// Follower is a Source whose accounts change while sessions are open.
type Follower interface {
	// Current is Find from what is known here and now. It doesn't wait, and goes by
	// the last sure answer if there is no fresh one: a broken file must end no session.
	Current(name string) (Record, error)
}

// Returner is a Source that may have missed changes while its server was down or paused.
type Returner interface {
	// AwaitMissed returns once it has missed nothing about a canonical name, or fails with ErrBusy.
	AwaitMissed(name string) error
}

// AwaitMissed comes before a session acts on what Here or WithKey says of an account. It fails with ErrBusy.
func (a *Accounts) AwaitMissed(name string) error {
	if source, returns := a.source.(Returner); returns {
		return source.AwaitMissed(Canonical(name))
	}
	return nil
}

// Confirm is Holds before each of a session's commands, which may have waited out a pause. It fails with ErrDenied or ErrBusy.
func (a *Accounts) Confirm(g Grant) error {
	err := a.AwaitMissed(g.Name)
	if err == nil && g.user != g.Name && g.by != byMaster {
		err = a.AwaitMissed(g.user)
	}
	if !a.Holds(g) {
		return ErrDenied
	}
	return err
}

// Holds reports whether a login would still succeed: the account is there under the
// same key, and the password, the membership and the allowed networks still let the user in.
func (a *Accounts) Holds(g Grant) bool {
	source, follows := a.source.(Follower)
	if !follows {
		return true
	}
	if g.by == byMaster {
		r, err := source.Current(g.Name)
		master, found := a.masters.master(g.user, g.from, g.service)
		return err == nil && r.Held == "" && r.Key() == g.Key() && found && master.Password == g.password
	}
	account, holder, err := admit(source.Current, g.Name, g.user, g.from, g.service)
	if err != nil || account.Key() != g.Key() {
		return false
	}
	if g.by == byApp {
		return holder.hasApp(g.password)
	}
	return holder.Password == g.password && keepsSessions(g.changed, holder.passwordChanged()) && (g.by == byToken || g.password != "")
}

// admit checks all of a login but the password. It returns the account, and the
// record whose password must be given: the account's own, or a member's.
func admit(find func(name string) (Record, error), name, user string, from netip.Addr, service Services) (_ Account, holder Record, err error) {
	r, err := find(name)
	if holder = r; err == nil && user != r.Name {
		holder, err = member(find, r, user)
	}
	if err == nil && (r.refuses(from, service) || holder.refuses(from, service) || holder.shutOut()) {
		err = ErrDenied
	}
	return r.Account, holder, err
}

func (r Record) refuses(from netip.Addr, service Services) bool {
	return r.Disabled || r.Held != "" || !r.allows(from) || r.bars(service)
}

func member(find func(name string) (Record, error), shared Record, name string) (Record, error) {
	if password, carried := shared.MemberPasswords[name]; carried {
		return Record{Account: Account{Name: name, AssignedKey: memberKey(shared, name)}, Password: password,
			Disabled: password == "" && !shared.MemberRules[name].NoPassword, Nets: shared.MemberNets[name], Rules: shared.MemberRules[name]}, nil
	} else if len(shared.Members) == 0 || len(shared.MemberPasswords) > 0 {
		return Record{}, ErrDenied
	}
	r, err := find(name)
	if err == nil && (r.Name != name || !slices.Contains(shared.Members, r.Key())) {
		return Record{}, ErrDenied // it goes by the key, as an earlier owner of the name may have been the member
	}
	return r, err
}

// shutOut reports whether a user can't log in by any means. A hash that no password can match counts as a lock,
// as directories lock an entry by spoiling its hash, each in its own way.
func (r Record) shutOut() bool {
	return r.Disabled || r.Locked || r.Password != "" && CheckHash(r.Password) != nil
}

// localNet stands for a client that has no address, as in Dovecot.
const localNet = "local"

// allows obeys allow_nets. An entry that can't be read lets nobody in.
func (r Record) allows(from netip.Addr) bool {
	return r.Nets == nil || slices.ContainsFunc(r.Nets, func(entry string) bool {
		network, _ := parseNet(entry)
		return network.Contains(from) || entry == localNet && !from.IsValid()
	})
}

func parseNet(entry string) (netip.Prefix, error) {
	if strings.Contains(entry, "/") {
		return netip.ParsePrefix(entry)
	}
	ip, err := netip.ParseAddr(entry)
	return netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen()), err
}

func addressOf(remote net.Addr) netip.Addr {
	tcp, _ := remote.(*net.TCPAddr)
	return tcp.AddrPort().Addr().Unmap().WithZone("")
}

// memberKey stands for a member whose own record may be on another pair, so that a password which is remembered
// under it is never another person's. It is the member's key, unless a rename has hidden which of them that is.
func memberKey(shared Record, name string) (latest string) {
	for _, key := range shared.Members {
		if NameOf(key) == name && Generation(key) >= Generation(latest) {
			latest = key
		}
	}
	return cmp.Or(latest, name+" among "+strings.Join(shared.Members, ","))
}
