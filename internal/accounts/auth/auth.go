// Package auth knows which accounts exist, and who may open them.
package auth

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"
)

var (
	// ErrDenied means a wrong name or password, or a shared mailbox that the user is no member of.
	ErrDenied = errors.New("authentication failed")
	// ErrBusy means that there is no sure answer now; the client should try again.
	ErrBusy = errors.New("the account can't be checked now; try again")
	// ErrUnknown means that the account certainly doesn't exist.
	ErrUnknown = errors.New("no such account")
)

// Account is a mailbox that may be opened or delivered to.
type Account struct {
	Name         string // canonical
	Quota        int64  // bytes; 0 is no limit, but in a Source's Record it is as for MessageQuota
	MessageQuota int64  // 0 is the server's default, and Unlimited is none
	// AssignedKey is "" for a name's first owner. Use Key.
	AssignedKey string
}

// Record is all that a Source knows of an account.
type Record struct {
	Account
	Password string   // as Dovecot stores it; "" if nobody can log in with this name
	Members  []string // the keys of those who may open it with their own password
	Nets     []string // where logins may come from, as in allow_nets; nil is anywhere
	Disabled bool     // nobody logs in but a master user: not with a token, nor as a member
	Locked   bool     // not even a token lets its owner in, but its members may open it
	Held     Hold     // "" unless its mail is deferred
	Aliases  []Alias
	Rules    Rules // its own
	Listed   Rules // its database's
	// FromDatabase says that a database has the last word on all of this but the key, the members and Rules.
	FromDatabase bool
	ID           string // HashID of the database's stable id, if it has one
	// FormerIDs are those of the name's earlier owners, which a replica that is behind may still give.
	FormerIDs []string
	// LastPassword stands in for an id that the account or its row lacks, while it is on hold: the PasswordDigest that it had before.
	LastPassword string
	// Claimant says which row it is on hold for, so that a command vouches for that one alone.
	Claimant string
	// OtherNames are those of its Aliases that the database gives as names too, in no order. Only an answer has them.
	OtherNames []string
	// MayBeAnothers says that a row has no id, though its name may have had another owner. Only an answer has it.
	MayBeAnothers bool
	// These have the members' passwords, networks and AllRules by name, if the members may be unknown to the source.
	MemberPasswords map[string]string
	MemberNets      map[string][]string
	MemberRules     map[string]Rules
	// Named is when a fleet's account got a name that another has had, in Unix time. No line has it.
	Named int64
}

// Checked returns the record with its names canonical, or says which can't be an account's.
func (r Record) Checked() (Record, error) {
	if err := cmp.Or(checkName(Canonical(r.Name)), checkSpelling(Canonical(r.Name))); err != nil {
		return r, fmt.Errorf("%q: %w", r.Name, err)
	}
	r.Name, r.Members = Canonical(r.Name), slices.Clone(r.Members)
	for i, member := range r.Members {
		r.Members[i] = Canonical(member)
		if err := checkKey(r.Members[i]); err != nil {
			return r, fmt.Errorf("%q: %w", member, err)
		}
	}
	return r, nil
}

// Source holds the accounts. It is safe for concurrent use.
type Source interface {
	// Find returns an account by its canonical name. As ErrUnknown makes mail
	// bounce, a source that is in any doubt returns another error.
	Find(name string) (Record, error)
}

// Canonical returns the one spelling of an account's name.
func Canonical(name string) string { return strings.ToLower(name) }

// Accounts answers logins and recipients from a Source. It is safe for concurrent use.
type Accounts struct {
	source   Source
	verifier *verifier
	throttle *throttle
	quota    int64    // of accounts that have none of their own
	service  Services // that logins are for
	domain   DefaultDomain
	noted    func(key string, service Services) // may be nil
	binds    Binds
	masters  Masters
	tokens   Tokens // nil if none are taken
}

// New returns the accounts of a source.
func New(source Source) *Accounts {
	return &Accounts{source: source, service: everyService, verifier: newVerifier(), throttle: newThrottle(FailureLimits{})}
}

// SetFailureLimits replaces the defaults. Call it before any Login.
func (a *Accounts) SetFailureLimits(l FailureLimits) { a.throttle = newThrottle(l) }

// RememberLogins has a good login count without being hashed again, for so long after its last use. Call it before any Login.
func (a *Accounts) RememberLogins(d time.Duration) { a.verifier.proofs.keep = d }

// NoteLogins has note hear of each login but a master user's. It must not wait. Call this before any login.
func (a *Accounts) NoteLogins(note func(key string, service Services)) { a.noted = note }

// SetDefaultQuota gives so many bytes to each account that has no quota. Call it before any Lookup or Login.
func (a *Accounts) SetDefaultQuota(bytes int64) { a.quota = bytes }

// Has reports whether an account with this key takes mail here.
func (a *Accounts) Has(key string) bool {
	r, err := a.find(a.NameNow(key))
	return err == nil && r.Key() == key
}

// Login checks a user's password and returns the account to open: the user's own, or
// for a member or a master user the one named by authzid, or by a user of the form account*user.
// It fails with ErrBusy or, after a delay, with ErrDenied. See throttle.go for the delays.
func (a *Accounts) Login(ctx context.Context, remote net.Addr, user, authzid, password string) (Grant, error) {
	user, authzid = splitLogin(user, authzid)
	given, from := Canonical(user), addressOf(remote)
	user, authzid = a.complete(user), a.complete(authzid)
	return a.throttled(ctx, remote, user, func(try *attempt) (Grant, error) {
		if authzid != "" {
			if grant, err := a.loginAsMaster(ctx, try, from, authzid, given, password); !errors.Is(err, ErrDenied) {
				return grant, err
			}
		}
		return a.withFreshCopy(ctx, try, user, func() (Grant, error) { return a.login(ctx, try, from, cmp.Or(authzid, user), user, password) })
	})
}

// splitLogin returns the name whose password a login gives, and the account to open if that is another.
func splitLogin(user, authzid string) (holder, account string) {
	if shared, member, ok := strings.Cut(user, "*"); ok && (authzid == "" || authzid == user) {
		return member, shared
	}
	return user, authzid
}

func (a *Accounts) throttled(ctx context.Context, remote net.Addr, user string, login func(try *attempt) (Grant, error)) (grant Grant, _ error) {
	err := a.throttle.run(ctx, remote, user, func(try *attempt) (err error) {
		grant, err = login(try)
		return err
	})
	if err != nil {
		return Grant{}, err
	}
	if grant.by != byMaster && a.noted != nil {
		a.noted(grant.Key(), a.service)
	}
	return grant, nil
}

func (a *Accounts) login(ctx context.Context, try *attempt, from netip.Addr, name, user, password string) (Grant, error) {
	account, holder, err := admit(a.find, name, user, from, a.service)
	if err != nil {
		return Grant{}, err
	}
	grant := Grant{Account: account, user: user, from: from, service: a.service, by: byApp}
	grant.app, grant.password = holder.findApp(func(stored string) bool {
		try.missed = true // as after a proof, a guesser needn't wait for the slow hash to know
		return a.verifier.verify(ctx, try, claim{whose: whose{user: user}, hash: stored, password: password}) == nil
	})
	if grant.app != "" {
		return grant, nil
	}
	grant.by, grant.password, grant.changed = byPassword, holder.Password, holder.passwordChanged()
	if err := a.check(ctx, try, holder, newClaim(grant, password)); err != nil {
		return Grant{}, err
	}
	return grant, nil
}

// Exists reports whether a name is known here and now to be an account's. It doesn't wait.
func (a *Accounts) Exists(name string) bool {
	source, follows := a.source.(Follower)
	if follows {
		_, err := source.Current(Canonical(name))
		return err == nil
	}
	return false
}

func (a *Accounts) find(name string) (Record, error) {
	r, err := a.source.Find(Canonical(name))
	if r.Held != "" || err != nil && !errors.Is(err, ErrUnknown) {
		return Record{}, ErrBusy
	}
	r.Quota = a.quotaOf(r)
	return r, err
}
