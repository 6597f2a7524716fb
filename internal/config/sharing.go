package config

import (
	"fmt"
	"strings"

	"twinbox.dev/twinbox/internal/support/domain"
)

// Sharing is the [sharing] table.
type Sharing struct {
	Between Between `toml:"between"`
	// Public names the account whose folders are under Public/. In it, %d stands for the user's domain.
	// With it a site has folders that belong to no user. The gain was not measured. It is off because the operator must make that
	// account. Set it where Dovecot had a public namespace. See journal/shared-folders.md.
	Public string `toml:"public"`
}

// Between says which accounts may share folders with each other.
type Between string

// Its values. The default is ShareDomain.
const (
	ShareAll    Between = "all"
	ShareDomain Between = "domain"
	ShareNone   Between = "none"
)

// UnmarshalText implements encoding.TextUnmarshaler.
func (b *Between) UnmarshalText(text []byte) error {
	if *b = Between(text); *b != ShareAll && *b != ShareDomain && *b != ShareNone {
		return fmt.Errorf("write %q, %q or %q", ShareAll, ShareDomain, ShareNone)
	}
	return nil
}

// Allows reports whether one account may share with another, by their names.
func (b Between) Allows(owner, guest string) bool {
	return b == ShareAll || b != ShareNone && domain.Of(owner) == domain.Of(guest)
}

// PublicOf returns the name of a user's public account, or "".
func (s Sharing) PublicOf(user string) string {
	return strings.ReplaceAll(strings.ToLower(s.Public), "%d", domain.Of(user))
}
