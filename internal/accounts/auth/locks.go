package auth

import (
	"maps"
	"strings"
)

// An account is locked by its name, or with its whole domain, and unlocking a domain lifts only the second kind.
// Both are the one field "lock", so a server with 1.1.0 obeys either.

// The parts of RuleChanges for locks. The last two only date the commands, for sides that were each given one.
const (
	LockPart       = lockKey
	NameLockPart   = "lock/name"
	DomainLockPart = "lock/domain"
)

// forwardsPart is Rules.NoForwards. Only a command that locks sets it, so it goes with whichever lock wins.
const forwardsPart = "lock/forwards"

// WithForwards returns the changes of a lock, which is to let the account's own redirects go on, or not.
func (changes RuleChanges) WithForwards(keep bool) RuleChanges {
	changes = maps.Clone(changes)
	changes[forwardsPart] = onOrOff[!keep]
	return changes
}

// StopsForwards reports whether an account's lock stops the redirects of its own scripts.
func (a *Accounts) StopsForwards(key string) (bool, error) {
	r, err := a.find(a.NameNow(key))
	if err != nil || r.Key() != key {
		return false, ErrBusy
	}
	return r.Rules.Lock && r.Rules.NoForwards, nil
}

// byDomain is the value of a lock that only its domain's has set.
const byDomain = "domain"

// ChangeLock locks an account by its name, or lifts whichever lock it has.
func ChangeLock(lock bool) RuleChanges {
	return RuleChanges{LockPart: onOrOff[lock], NameLockPart: onOrOff[lock]}
}

// ChangeDomainLock is ChangeLock for each account of a domain. It passes over one that is locked by its name.
func ChangeDomainLock(lock bool) RuleChanges {
	if lock {
		return RuleChanges{LockPart: byDomain, DomainLockPart: onOrOff[lock]}
	}
	return RuleChanges{LockPart: "", DomainLockPart: ""}
}

// For returns the changes that apply to an account.
func (changes RuleChanges) For(r Record) RuleChanges {
	if _, ofDomain := changes[DomainLockPart]; ofDomain && r.Rules.Lock && !r.Rules.ByDomain {
		return nil
	}
	return changes
}

// Restrictions returns those that only shut somebody out.
func (changes RuleChanges) Restrictions() RuleChanges {
	kept := RuleChanges{}
	for part, value := range changes {
		shuts := value != "" && (strings.HasPrefix(part, lockKey) || strings.HasPrefix(part, denyPart))
		if shuts || value == "" && strings.HasPrefix(part, appPart) {
			kept[part] = value
		}
	}
	return kept
}
