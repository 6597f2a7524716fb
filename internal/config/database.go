package config

import (
	"bytes"
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/pelletier/go-toml/v2"
)

// Database is the file that says where the accounts are looked up. docs/databases.md describes the keys.
// It is a file of its own because it holds a password, and because a fleet's routers need it too.
type Database struct {
	Driver        string   `toml:"driver"`
	Connect       string   `toml:"connect"`
	DefaultScheme string   `toml:"default_scheme"`
	Refresh       Duration `toml:"refresh"`
	Timeout       Duration `toml:"timeout"`

	// Queries in SQL. For LDAP, Accounts is a filter.
	Accounts string `toml:"accounts"`
	Aliases  string `toml:"aliases"`

	// NamesNeverReused lets accounts do without ids. It is off because a row that is made again for somebody else then looks like
	// a new password, and opens the old owner's mail. Turn it on only if no name ever gets a second owner. See journal/rows-made-again.md.
	NamesNeverReused bool `toml:"names_never_reused"`

	LDAP LDAP `toml:"ldap"`
}

// LDAP is the [ldap] table of a Database.
type LDAP struct {
	BindDN       string `toml:"bind_dn"`
	BindPassword string `toml:"bind_password"`
	// StartTLS encrypts an ldap:// connection, which carries passwords. The gain was not measured. It is off because ldaps://, ldapi://
	// and loopback don't need it. Turn it on for ldap:// to another machine, which is refused without it. journal/databases.md has the
	// design; no entry weighs this key.
	StartTLS bool   `toml:"start_tls"`
	CAFile   string `toml:"ca_file"`
	Base     string `toml:"base"`
	Disabled string `toml:"disabled"` // a filter
	// Each of these, if it is given, is a filter for the accounts that may use a service.
	EnableIMAP  string `toml:"enable_imap"`
	EnablePOP3  string `toml:"enable_pop3"`
	EnableSieve string `toml:"enable_sieve"`
	EnableSMTP  string `toml:"enable_smtp"`
	// IgnoreReferrals lead to no account. While there is any other, no name is certainly unknown.
	IgnoreReferrals []string `toml:"ignore_referrals"`
	// LoginByBind has the server check passwords, in place of Attributes.Password.
	// Users can then log in though it shows no hashes. The gain was not measured. It is off because logins then depend on LDAP: in an
	// outage only a password that this server remembers will do. Turn it on for Active Directory and its like. See journal/databases.md.
	LoginByBind bool `toml:"login_by_bind"`

	Attributes struct {
		Name      string `toml:"name"`
		Password  string `toml:"password"`
		Quota     string `toml:"quota"`
		Messages  string `toml:"messages"`
		Aliases   string `toml:"aliases"`
		ID        string `toml:"id"`
		AllowNets string `toml:"allow_nets"`

		AppPasswords string `toml:"app_passwords"`
	} `toml:"attributes"`
}

// BindFolder is where a server remembers the passwords that an LDAP server has accepted.
func (c *Config) BindFolder() string { return c.Witness + ".binds" }

// DenialsFile has hashes of the addresses with a "+" of which the database has said that they are no account's.
func (c *Config) DenialsFile() string { return c.Witness + ".details" }

// LoadDatabase reads and checks a file, as Load does.
func LoadDatabase(path string) (Database, error) {
	decode := func(text []byte) (Database, error) {
		d := Database{DefaultScheme: "CRYPT", Refresh: Duration{10 * time.Second}, Timeout: Duration{30 * time.Second}}
		d.LDAP.Attributes.Name, d.LDAP.Attributes.Password = "mail", "userPassword"
		err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(&d)
		return d, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return Database{}, fmt.Errorf("reading the settings of the database: %w", err)
	}
	d, err := decode(text)
	if err != nil {
		return d, explain(path, text, err, decode)
	}
	if d.LDAP.CAFile != "" && !filepath.IsAbs(d.LDAP.CAFile) {
		d.LDAP.CAFile = filepath.Join(filepath.Dir(path), d.LDAP.CAFile)
	}
	k := checker{path: path, lines: keyLines(text)}
	k.want(slices.Contains([]string{"postgres", "mysql", "ldap"}, d.Driver), "driver", `must be "postgres", "mysql" or "ldap"`)
	k.required("connect", d.Connect)
	k.required("accounts", d.Accounts)
	k.want(d.Refresh.Duration > 0, "refresh", "must be above 0")
	k.want(d.Timeout.Duration > 0, "timeout", "must be above 0")
	if d.Driver == "ldap" {
		k.ldap(d)
	}
	return d, errors.Join(k.problems...)
}

func (k *checker) ldap(d Database) {
	k.required("ldap.base", d.LDAP.Base)
	k.want(d.LDAP.Attributes.ID != "" || d.NamesNeverReused, "ldap.attributes.id",
		`is required, or a name's next owner could open its mail: name "entryUUID" or "objectGUID", or set names_never_reused`)
	k.want(d.Aliases == "", "aliases", "is for SQL; name an attribute as ldap.attributes.aliases")
	u, err := url.Parse(d.Connect)
	if k.want(err == nil && slices.Contains([]string{"ldap", "ldaps", "ldapi"}, u.Scheme), "connect", `must be like "ldaps://ldap.example.org"`) {
		k.want(u.Scheme != "ldap" || d.LDAP.StartTLS || IsLoopback(u.Hostname()), "connect",
			`would send passwords in clear text: use "ldaps://", or set ldap.start_tls`)
	}
}
