package healing

import (
	"slices"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A machine that has lost its seat hands over with the pair's key, which may have changed while its host was away. See journal/last-copies.md.

// mayHaveSide reports whether a host's disks may still have one of a pair.
func (f Fleet) mayHaveSide(host, pair string) bool {
	h, found := f.Hosts[host]
	left := h.Report.Copies[pair].State
	return found && (h.Pulse != Alive || left != None && !left.IsSeed())
}

// formerHosts returns Former for the pair's next order. An order of 1.3.0 has none. The pair can write its record, so a host
// that only that names counts if it had reported a side before the operator called it lost.
func (c *patient) formerHosts(next Order) []string {
	hosts := slices.Concat(c.Order.Former, c.Order.Hosts[:])
	for _, former := range c.Entry.Former {
		if h := c.p.Hosts[former.Host]; h.isLost() && h.Report.Copies[c.Name].State > Seeded {
			hosts = append(hosts, former.Host)
		}
	}
	hosts = slices.DeleteFunc(hosts, func(host string) bool {
		return slices.Contains(next.Hosts[:], host) || !c.p.mayHaveSide(host, c.Name)
	})
	return slices.Compact(slices.Sorted(slices.Values(hosts)))
}

// KeyOf returns the ID of the key that both of a pair's sides use, or "".
func (f Fleet) KeyOf(pair string) string {
	hosts := f.Pairs[pair].Order.Hosts
	if key := f.Hosts[hosts[mailbox.A]].Report.Copies[pair].Key; key == f.Hosts[hosts[mailbox.B]].Report.Copies[pair].Key {
		return key
	}
	return ""
}
