package config

import (
	"crypto/rand"
	"encoding/base64"
	"fmt"
	"maps"
	"slices"
	"strings"
)

// Minimal returns the text of a file with only the keys that have no default, and a certificate and stand-ins if there are any.
func (c *Config) Minimal() []byte {
	accounts := fmt.Sprintf("accounts = %q", c.Accounts)
	if c.InFleet() {
		accounts = fmt.Sprintf("pair = %q\n\n[directory]\nendpoints = [\"%s\"]", c.Pair, strings.Join(c.Directory.Endpoints, `", "`))
	}
	if len(c.StandIn) > 0 {
		accounts = fmt.Sprintf("stand_in = [\"%s\"]\n%s", strings.Join(c.StandIn, `", "`), accounts)
	}
	var secure string // the end of [imap], and the table after it
	if c.TLS.CertFile != "" {
		secure = fmt.Sprintf("listen_tls = %q\n\n[tls]\ncert_file = %q\nkey_file = %q\n", c.IMAP.ListenTLS.Port(), c.TLS.CertFile, c.TLS.KeyFile)
	}
	var admin string
	if c.Admin.Peer != "" {
		admin += fmt.Sprintf("peer = %q\n", c.Admin.Peer)
	}
	if len(c.Admin.Hosts) > 0 {
		admin += fmt.Sprintf("hosts = [\"%s\"]\n", strings.Join(c.Admin.Hosts, `", "`))
	}
	for _, name := range slices.Sorted(maps.Keys(c.Admin.Operators)) {
		admin += fmt.Sprintf("operators.%q = %q\n", name, c.Admin.Operators[name])
	}
	return fmt.Appendf(nil, `# docs/configuration.md describes these keys, and those that have defaults.
side = %q
data = %q
witness = %q
%s

[imap]
listen = %q
%s
[lmtp]
listen = %q

[peer]
listen = %q
address = %q
key_file = %q

[admin]
listen = %q
%s`, c.SideName, c.Data, c.Witness, accounts, c.IMAP.Listen.Port(), secure, c.LMTP.Listen.Port(),
		c.Peer.Listen.Port(), c.Peer.Address, c.Peer.KeyFile, c.Admin.Listen.Port(), admin)
}

// NewKey returns the text of a key file for a new pair.
func NewKey() []byte {
	var key [32]byte
	rand.Read(key[:])
	return append(base64.StdEncoding.AppendEncode(nil, key[:]), '\n')
}
