package config

import (
	"cmp"
	"net"
	"regexp"
	"slices"

	"twinbox.dev/twinbox/internal/core/seating"
)

var hostName = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,253}$`)

// IsHost reports whether a text is a machine's name or address, with no port.
func IsHost(host string) bool { return hostName.MatchString(host) || net.ParseIP(host) != nil }

// IsHostName reports whether a host of a fleet can have this name, which is also that of keys and users in etcd.
func IsHostName(name string) bool { return IsPairName(name) && name[0] != '.' }

// Seat returns what the server registers in its pair's record: nothing, unless it has a Host. Routers speak no implicit TLS.
func (c *Config) Seat() seating.Seat {
	if c.Host == "" {
		return seating.Seat{}
	}
	at := func(listen Addresses) string {
		if _, port, _ := net.SplitHostPort(listen.Port()); port != "" && port != "0" {
			return net.JoinHostPort(cmp.Or(c.HostAddress, c.Host), port)
		}
		return ""
	}
	seat := seating.Seat{Host: c.Host, Link: c.Peer.Advertise, Services: seating.Services{IMAP: at(c.IMAP.Listen), LMTP: at(c.LMTP.Listen),
		Admin: at(c.Admin.Listen), POP3: at(c.POP3.Listen), Sieve: at(c.Sieve.Listen), SASL: at(c.SASL.Listen)}}
	if seat.Link == "" {
		seat.Link = at(c.Peer.Listen)
	}
	return seat
}

// host checks how the sides find each other.
func (k *checker) host(c *Config) {
	if (c.Host == "" || c.Peer.Address != "") && k.address("peer.address", c.Peer.Address) {
		k.want(!slices.Contains(c.Peer.Listen, c.Peer.Address), "peer.address", "must be the other side's address, not this side's own")
	}
	if c.Peer.Advertise != "" && k.address("peer.advertise", c.Peer.Advertise) {
		host, _, _ := net.SplitHostPort(c.Peer.Advertise)
		k.want(IsHost(host) && c.Host != "", "peer.advertise", "must have a name or an address, and needs `host`")
	}
	k.want(c.HostAddress == "" || c.Host != "" && IsHost(c.HostAddress), "host_address", "must be a name or an address, with no port, and needs `host`")
	if c.Host == "" {
		return
	}
	k.want(c.InFleet(), "host", "is only for a server of a fleet")
	k.want(IsHost(c.Host) && !net.ParseIP(c.Host).IsUnspecified(), "host", "must be this machine's name or address, with no port")
	seat := c.Seat()
	needed := []string{seat.Link, seat.Services.IMAP, seat.Services.LMTP, seat.Services.Admin}
	k.want(!slices.Contains(needed, ""), "host", "needs a fixed port in each of imap.listen, lmtp.listen, admin.listen and peer.listen, which it registers")
}
