package node

import (
	"twinbox.dev/twinbox/internal/replication/deleted"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// newCrew lists the features that run beside the replica's engine.
func (n *Node) newCrew(engine replica.Inside, o Options) replica.Crew {
	n.bins = deleted.New(deleted.Options{Engine: engine, Store: n.store, Bodies: n.bodies, KeepDeleted: o.KeepDeleted, MaxHeld: o.MaxHeld, Log: o.Log})
	n.Repairer = repair.New(repair.Options{Engine: engine, Store: n.store, Bodies: n.bodies, Bins: n.bins, StandIns: n.StandIn(),
		Lease: o.Lease, ScrubInterval: o.ScrubInterval, Log: o.Log})
	return replica.Crew{All: []replica.Worker{n.Repairer, n.bins}, Losses: n.Repairer, Bins: n.bins}
}

// Bins returns the deleted mail.
func (n *Node) Bins() *deleted.Bins { return n.bins }
