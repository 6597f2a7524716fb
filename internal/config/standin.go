package config

import (
	"fmt"
	"net"
	"slices"
)

// maxStandIns is small, as a pair's status is not OK after a loss until it has heard from them all.
const maxStandIns = 4

func (k *checker) standIns(c *Config) {
	k.want(len(c.StandIn) <= maxStandIns, "stand_in", fmt.Sprintf("may have %d addresses at most", maxStandIns))
	k.want(c.LastStandIn == "" || isHostAndPort(c.LastStandIn), "last_stand_in", "must be a host and a port")
	for i, address := range c.StandIn {
		host, port, _ := net.SplitHostPort(address)
		k.want(isHostAndPort(address) && host != "" && port != "0", "stand_in", `must list hosts and ports, as in ["mail-c.example.org:7072"]`)
		k.want(!slices.Contains(c.StandIn[:i], address), "stand_in", "has "+address+" twice")
		k.want(address != c.Peer.Address && !slices.Contains(c.Peer.Listen, address), "stand_in", "must name a `twinbox stand-in` on a third machine, not a side")
	}
}
