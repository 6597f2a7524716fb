package auth

import (
	"strings"

	"twinbox.dev/twinbox/internal/support/domain"
)

// DefaultDomain completes the names that users log in with, as Dovecot's auth_default_realm does. "" is none.
type DefaultDomain string

// Complete returns a name in its canonical form, with the domain if it has none.
func (d DefaultDomain) Complete(name string) string {
	if d != "" && name != "" && !strings.Contains(name, "@") {
		name += "@" + string(d)
	}
	return Canonical(name)
}

// complete is Complete, with the form of the domain that the account has here.
func (a *Accounts) complete(name string) string {
	name = a.domain.Complete(name)
	if other := OtherForm(name); other != "" && !a.Exists(name) && a.Exists(other) {
		return other
	}
	return name
}

// OtherForm returns an address with the other form of its domain, or "" if that has only one.
func OtherForm(address string) string {
	other := domain.OtherForm(domain.Of(Canonical(address)))
	if other == "" {
		return ""
	}
	local, _ := splitAddress(address)
	return local + "@" + other
}

// OwnForm is for commands. It returns a name's other form if only that has ever been an account's,
// so that no command which is repeated hits a second account.
func OwnForm(name string, everHad func(name string) (bool, error)) (string, error) {
	other := Canonical(OtherForm(name))
	if had, err := everHad(Canonical(name)); err != nil || had || other == "" {
		return name, err
	}
	if had, err := everHad(other); err != nil || !had {
		return name, err
	}
	return other, nil
}

// Covers reports whether a name, or a pattern such as *@example.org, stands for an account.
func Covers(pattern, name string) bool { return pattern == name || pattern == "*@"+domain.Of(name) }

// SetDefaultDomain lets users log in with bare names. Call it before any login.
func (a *Accounts) SetDefaultDomain(d DefaultDomain) { a.domain = d }
