// Package registrar carries a side's petitions to the third party that takes its raises while the sides are apart: the
// fleet's directory, or a stand-in on another machine. Package protocol has the rules. See journal/the-registrar.md.
package registrar

import (
	"context"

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
	Registrar
}
