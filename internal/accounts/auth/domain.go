package auth

import "strings"

// DefaultDomain completes the names that users log in with, as Dovecot's auth_default_realm does. "" is none.
type DefaultDomain string

// Complete returns a name in its canonical form, with the domain if it has none.
func (d DefaultDomain) Complete(name string) string {
	if d != "" && name != "" && !strings.Contains(name, "@") {
		name += "@" + string(d)
	}
	return Canonical(name)
}

// SetDefaultDomain lets users log in with bare names. Call it before any login.
func (a *Accounts) SetDefaultDomain(d DefaultDomain) { a.domain = d }
