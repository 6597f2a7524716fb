package healing

import "slices"

// A host's report is its own word, so a thief could claim to be empty, and be given every new side with its key.
// What a host gets is therefore bounded by facts that it can't write: the orders, and its Terms. See journal/hosts-keys.md.

// Terms are what a host has joined with. Only the token changes them.
type Terms struct {
	Site string `json:"site"`
	Size int64  `json:"size"` // of its volumes
}

// mostTold is how many hosts an order remembers.
const mostTold = 3

// told returns Told for the pair's next order.
func (c *patient) told(next Order) []string {
	hosts := slices.DeleteFunc(slices.Concat(c.Order.Told, c.Order.Hosts[:], []string{c.Order.Seed.Host}), func(host string) bool {
		return host == "" || next.Entrusts(host)
	})
	return hosts[max(0, len(hosts)-mostTold):]
}

func (l *load) joinedSize() float64 {
	if l.Terms.Size > 0 {
		return float64(l.Terms.Size)
	}
	return float64(l.size)
}

// withinShares leaves out the candidates that have been given over twice their share of their site's keys, unless that is all of them.
func (ls loads) withinShares(candidates []*load) []*load {
	const slack = 2
	keys, sizes := map[string]float64{}, map[string]float64{}
	for _, l := range ls.all {
		if l.welcomes() {
			keys[l.Report.Site] += float64(l.keys)
			sizes[l.Report.Site] += l.joinedSize()
		}
	}
	modest := slices.DeleteFunc(slices.Clone(candidates), func(l *load) bool {
		othersKeys, othersSize := keys[l.Report.Site]-float64(l.keys), sizes[l.Report.Site]-l.joinedSize()
		return float64(l.keys-slack)*othersSize > 2*othersKeys*l.joinedSize()
	})
	if len(modest) == 0 {
		return candidates
	}
	return modest
}
