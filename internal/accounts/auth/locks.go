package auth

import "strings"

// An account is locked by its name, or with its whole domain, and unlocking a domain lifts only the second kind.
// Both are the one field "lock", so a server with 1.1.0 obeys either.

// The parts of RuleChanges for locks. The last two only date the commands, for sides that were each given one.
const (
	LockPart       = lockKey
	NameLockPart   = "lock/name"
	DomainLockPart = "lock/domain"
)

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
