package config

import (
	"fmt"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/support/trust"
)

// Withdrawn names each way in that the configuration has, and the next one has not.
func (c *Config) Withdrawn(next *Config) (gone []string) {
	networks := next.networks()
	for key, all := range c.networks() {
		for _, n := range all {
			if !slices.ContainsFunc(networks[key], func(wider Network) bool { return wider.Bits() <= n.Bits() && wider.Contains(n.Addr()) }) {
				gone = append(gone, fmt.Sprintf("%v in %s", n, key))
			}
		}
	}
	holders := next.holders()
	for key, all := range c.holders() {
		for name, public := range all {
			if !slices.Contains(slices.Collect(maps.Values(holders[key])), public) {
				gone = append(gone, fmt.Sprintf("%s.%s = %q", key, name, public))
			}
		}
	}
	listeners := next.listeners()
	for table, l := range c.listeners() {
		if len(l.Listen) > 0 && len(listeners[table].Listen) == 0 {
			gone = append(gone, "the service "+table)
		}
	}
	if c.TLS.CertFile != "" && next.TLS.CertFile == "" {
		gone = append(gone, fmt.Sprintf("tls.cert_file = %q", c.TLS.CertFile))
	}
	slices.Sort(gone)
	return gone
}

func (c *Config) listeners() map[string]Listener {
	return map[string]Listener{"imap": c.IMAP.Listener, "pop3": c.POP3.Listener, "sieve": c.Sieve.Listener, "lmtp": c.LMTP.Listener,
		"sasl": c.SASL.Listener, "quota": c.Quota.Listener, "admin": c.Admin.Listener}
}

func (c *Config) networks() map[string]Networks {
	all := map[string]Networks{"imap.plain_from": c.IMAP.PlainFrom, "pop3.plain_from": c.POP3.PlainFrom, "sieve.plain_from": c.Sieve.PlainFrom}
	for table, l := range c.listeners() {
		all[table+".allow"], all[table+".proxy_from"] = l.Allow, l.ProxyFrom
	}
	return all
}

func (c *Config) holders() map[string]map[string]trust.PublicKey {
	return map[string]map[string]trust.PublicKey{"admin.operators": c.Admin.Operators, "admin.monitors": c.Admin.Monitors, "admin.backups": c.Admin.Backups}
}
