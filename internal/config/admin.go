package config

import (
	"maps"
	"net"
	"slices"

	"twinbox.dev/twinbox/internal/support/trust"
)

// Admin is the [admin] table.
type Admin struct {
	Listener
	TokenFile string   `toml:"token_file"`
	Peer      string   `toml:"peer"`
	Hosts     []string `toml:"hosts"`
	// These have tokens of their own, which the server never stores.
	// They last through a change of the pair's key, and put a name in the audit log. The gain was not measured. There are none by
	// default, as the pair's own tokens serve one pair. List them if several people or pairs are involved. See journal/admin-trust.md.
	Operators map[string]trust.PublicKey `toml:"operators"`
	Monitors  map[string]trust.PublicKey `toml:"monitors"`
	Backups   map[string]trust.PublicKey `toml:"backups"`
}

// AdminAddresses returns where this machine reaches the admin ports of side a and side b.
func (c *Config) AdminAddresses() (addresses [2]string) {
	host, port, _ := net.SplitHostPort(c.Admin.Listen.Port())
	if host == "" || net.ParseIP(host).IsUnspecified() {
		host = "localhost"
	}
	peer := c.Admin.Peer
	if peer == "" {
		peerHost, _, _ := net.SplitHostPort(c.Peer.Address)
		peer = net.JoinHostPort(peerHost, port)
	}
	addresses[c.Side()], addresses[c.Side().Peer()] = net.JoinHostPort(host, port), peer
	return addresses
}

// IsLoopback reports whether traffic to a host stays on this machine.
func IsLoopback(host string) bool { return host == "localhost" || net.ParseIP(host).IsLoopback() }

func (k *checker) admin(a Admin) {
	k.listens("admin.listen", a.Listen)
	k.want(len(a.Listen) == 0 || a.Listen.Port() != "", "admin.listen", "must have a host and a port besides its sockets, as commands and the peer use that")
	if a.Peer != "" {
		k.address("admin.peer", a.Peer)
	}
	k.publicKeys("admin.operators", a.Operators)
	k.publicKeys("admin.monitors", a.Monitors)
	k.publicKeys("admin.backups", a.Backups)
}

func (k *checker) publicKeys(table string, keys map[string]trust.PublicKey) {
	for _, name := range slices.Sorted(maps.Keys(keys)) {
		k.want(keys[name].Valid(), table+"."+name, "must be a public key, as `twinbox config public-key` prints, and not the token itself")
	}
}
