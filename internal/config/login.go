package config

import (
	"fmt"
	"regexp"
)

// Domain is what follows the @ of an address, or "".
type Domain string

var domainSyntax = regexp.MustCompile(`^([\pL\pM\pN_-]+(\.[\pL\pM\pN_-]+)*)?$`)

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
func (d Domain) Valid() bool { return domainSyntax.MatchString(string(d)) }

// LoginsFile is where a server keeps the time of each account's last logins.
func (c *Config) LoginsFile() string { return c.Witness + ".logins" }
