package config

import (
	"fmt"

	"twinbox.dev/twinbox/internal/support/domain"
)

// Domain is what follows the @ of an address, or "".
type Domain string

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *Domain) UnmarshalText(text []byte) error {
	*d = Domain(text)
	if !d.Valid() {
		return fmt.Errorf("%q is no domain: it %s", text, domainRule)
	}
	return nil
}

const domainRule = `must be like "example.org", with no @`

// Valid is true of "" too.
func (d Domain) Valid() bool {
	_, err := domain.Parse(string(d))
	return d == "" || err == nil
}

// LoginsFile is where a server keeps the time of each account's last logins.
func (c *Config) LoginsFile() string { return c.Witness + ".logins" }
