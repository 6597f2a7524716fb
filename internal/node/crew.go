package node

import (
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// newCrew lists the features that run beside the replica's engine.
func (n *Node) newCrew(engine replica.Inside, o Options) replica.Crew {
	n.Repairer = repair.New(repair.Options{Engine: engine, Store: n.store, Bodies: n.bodies, Bins: n.Bins(), StandIns: n.StandIn(),
		Lease: o.Lease, ScrubInterval: o.ScrubInterval, Log: o.Log})
	return replica.Crew{All: []replica.Worker{n.Repairer}, Losses: n.Repairer}
}
