package config

import (
	"cmp"
	"fmt"
	"net"
	"os"

	"github.com/pelletier/go-toml/v2"
)

// Mirror returns the text of a file for the other side, which reaches this one at a host. All else is as in this side's file, but for its comments.
// That side registers its addresses under newHost, unless that is "".
func Mirror(path, host, newHost string) ([]byte, error) {
	c, err := Load(path)
	if err != nil {
		return nil, err
	}
	text, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var keys map[string]any
	if err := toml.Unmarshal(text, &keys); err != nil {
		return nil, err
	}
	here := func(listen Addresses) string {
		_, port, _ := net.SplitHostPort(listen.Port())
		return net.JoinHostPort(host, port)
	}
	peer, _ := keys["peer"].(map[string]any)
	admin, _ := keys["admin"].(map[string]any)
	if peer == nil || admin == nil {
		return nil, fmt.Errorf("%s must spell the tables [peer] and [admin] in small letters", path)
	}
	keys["side"], peer["address"] = c.Side().Peer().String(), here(c.Peer.Listen)
	delete(keys, "host")
	delete(keys, "host_address")
	delete(peer, "advertise")
	if newHost != "" {
		keys["host"] = newHost
	}
	if c.Admin.Peer != "" {
		admin["peer"] = here(c.Admin.Listen)
	}
	if len(c.Admin.Hosts) > 0 {
		peerHost, _, _ := net.SplitHostPort(c.Peer.Address)
		admin["hosts"] = []string{cmp.Or(newHost, peerHost, "localhost")}
	}
	return toml.Marshal(keys)
}
