package config

import (
	"net/url"
	"slices"
	"strings"
)

// Directory is the [directory] table: how to reach a fleet's etcd cluster.
// With it many pairs share one list of accounts, and can move them. journal/fleet.md has the figures for 600 pairs. It is off
// because a lone pair needs no etcd. Set it when one pair is not enough.
type Directory struct {
	Endpoints []string `toml:"endpoints"`
	CAFile    string   `toml:"ca_file"`
	CertFile  string   `toml:"cert_file"`
	KeyFile   string   `toml:"key_file"`
}

// IsLocal reports whether all of it is on loopback, as in a trial. Any other must have TLS and roles.
func (d Directory) IsLocal() bool {
	return !slices.ContainsFunc(d.Endpoints, func(endpoint string) bool { return !isOnLoopback(endpoint) })
}

func isOnLoopback(endpoint string) bool {
	if !strings.Contains(endpoint, "://") {
		endpoint = "//" + endpoint
	}
	u, err := url.Parse(endpoint)
	return err == nil && (u.Scheme == "unix" || IsLoopback(u.Hostname()))
}

// InFleet reports whether the accounts come from a directory, and not from a file.
func (c *Config) InFleet() bool { return len(c.Directory.Endpoints) > 0 }

// PortionFile is where a server keeps its copy of the directory. Like the witness
// it lies outside the data folder, so that restoring that doesn't roll it back.
func (c *Config) PortionFile() string { return c.Witness + ".share" }

// Unused returns a sentence for each key that is set, and has no effect.
func (c *Config) Unused() (notes []string) {
	d := c.Directory
	for _, key := range [][2]string{{"pair", c.Pair}, {"directory.ca_file", d.CAFile}, {"directory.cert_file", d.CertFile}, {"directory.key_file", d.KeyFile}} {
		if key[1] != "" && !c.InFleet() {
			notes = append(notes, key[0]+" has no effect without directory.endpoints")
		}
	}
	return notes
}

// PairNameRule says what IsPairName accepts.
const PairNameRule = `has 1 to 63 small letters, digits, "." and "-", and doesn't begin with "-"`

// IsPairName reports whether a pair can have this name.
func IsPairName(name string) bool {
	return name != "" && len(name) < 64 && name[0] != '-' && strings.Trim(name, "abcdefghijklmnopqrstuvwxyz0123456789.-") == ""
}

func (k *checker) fleet(c *Config) {
	k.want(c.Accounts == "", "accounts", "can't be used with a directory; load the file with `twinbox account import`")
	if k.required("pair", c.Pair) {
		k.want(IsPairName(c.Pair), "pair", PairNameRule)
	}
	d := c.Directory
	k.want((d.CertFile == "") == (d.KeyFile == ""), "directory.cert_file", "and directory.key_file go together")
	for _, endpoint := range d.Endpoints {
		plain := strings.HasPrefix(endpoint, "http://") && d.CAFile == "" && d.CertFile == "" && isOnLoopback(endpoint)
		k.want(plain || strings.HasPrefix(endpoint, "https://"), "directory.endpoints",
			`must be like "https://etcd1.example.org:2379"; "http://" will do only on loopback, and if no certificates are named`)
	}
}
