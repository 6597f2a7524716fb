// Package registrar carries a side's petitions to the third party that takes its raises while the sides are apart: the
// fleet's directory, or a stand-in on another machine. Package protocol has the rules. See journal/the-registrar.md.
package registrar

import (
	"context"
	"slices"

	"twinbox.dev/twinbox/internal/core/protocol"
)

// Registrar keeps a pair's protocol.Register. It serves one petition at a time, and replies only once the outcome is durable.
// If it can tell that it has been restored from a copy, it has no register from before that.
type Registrar interface {
	Ask(context.Context, protocol.Petition) (protocol.Reply, error)
}

// Offer is a registrar that a side's configuration has, under the name by which both disks would record it.
type Offer struct {
	Name string
	// NameNow, if set, is for one whose address can be reloaded. It returns "" once that is not to be offered.
	NameNow func() string
	Registrar
}

// Names returns those that are offered now.
func Names(offers []Offer) (names []string) {
	for _, o := range offers {
		if name := o.name(); name != "" {
			names = append(names, name)
		}
	}
	return names
}

func (o Offer) name() string {
	if o.NameNow != nil {
		return o.NameNow()
	}
	return o.Name
}

// Find returns the registrar that a disk records, or nil. One that has a new address is asked under its first name too, as it
// may be the same machine, and any other has forgotten the pair. But no term begins there, or the sides might use two under one name.
func Find(offers []Offer, name string, errand protocol.Errand) Registrar {
	i := slices.IndexFunc(offers, func(o Offer) bool { return o.name() == name })
	if i < 0 && errand != protocol.ToRenew {
		i = slices.IndexFunc(offers, func(o Offer) bool { return o.Name == name })
	}
	if i < 0 {
		return nil
	}
	return offers[i].Registrar
}
