package auth

import (
	"fmt"
	"slices"
	"strings"
)

// Services is a set of the ways in which an account is used.
type Services uint8

// SMTP is sending, for which the MTA asks.
const (
	IMAP Services = 1 << iota
	POP3
	Sieve
	SMTP

	everyService = IMAP | POP3 | Sieve | SMTP
)

// ServiceNames is in the order of their bits.
var ServiceNames = [...]string{"imap", "pop3", "sieve", "smtp"}

// Names returns those in the set.
func (s Services) Names() (names []string) {
	for i, name := range ServiceNames {
		if s&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	return names
}

func (s Services) String() string { return strings.Join(s.Names(), ",") }

// MarshalText implements encoding.TextMarshaler.
func (s Services) MarshalText() ([]byte, error) { return []byte(s.String()), nil }

// UnmarshalText adds the services in a list, so that a field or a flag may be repeated.
func (s *Services) UnmarshalText(list []byte) error {
	for name := range strings.SplitSeq(string(list), ",") {
		i := slices.Index(ServiceNames[:], strings.ToLower(name))
		if i < 0 {
			return fmt.Errorf("%q is no service: want some of %v", name, everyService)
		}
		*s |= 1 << i
	}
	return nil
}

// For returns the accounts as one service logs in to them. Call it once they are set up.
// A login that names no service is refused if any is denied.
func (a *Accounts) For(service Services) *Accounts {
	one := *a
	one.service = service
	return &one
}
