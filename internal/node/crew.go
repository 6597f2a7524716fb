package node

import (
	"context"

	"twinbox.dev/twinbox/internal/replication/deleted"
	"twinbox.dev/twinbox/internal/replication/machines"
	"twinbox.dev/twinbox/internal/replication/repair"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// newCrew lists the features that run beside the replica's engine.
func (n *Node) newCrew(engine replica.Inside, o Options) replica.Crew {
	n.bins = deleted.New(deleted.Options{Engine: engine, Store: n.store, Bodies: n.bodies, KeepDeleted: o.KeepDeleted, MaxHeld: o.MaxHeld, Log: o.Log})
	n.Repairer = repair.New(repair.Options{Engine: engine, Store: n.store, Bodies: n.bodies, Loans: &n.followed.loans, Bins: n.bins, StandIns: n.StandIn(),
		Lease: o.Lease, ScrubInterval: o.ScrubInterval, Log: o.Log})
	var accounts machines.Accounts
	if o.Accounts != nil {
		accounts = accountsOf{o.Accounts, n.Replica}
	}
	n.Machines = machines.New(machines.Options{Engine: engine, Store: n.store, Bodies: n.bodies, Peer: n.peer, Bins: n.bins, Losses: n.Repairer,
		Accounts: accounts, StandIns: n.StandIn(), Lease: o.Lease, Log: o.Log})
	return replica.Crew{All: []replica.Worker{n.Repairer, n.bins, n.Machines}, Losses: n.Repairer, Bins: n.bins, Door: n.Machines}
}

// Bins returns the deleted mail.
func (n *Node) Bins() *deleted.Bins { return n.bins }

// Accounts is a lone pair's account files. They are made before the node, so each method of machines.Accounts is given the replica to talk through.
type Accounts interface {
	replica.Accounts
	WarnPeer(_ context.Context, _ *replica.Replica, keep bool) error
	CountCommands(context.Context, *replica.Replica) (int, error)
	TakePeers(context.Context, *replica.Replica) error
}

// accountsOf implements machines.Accounts.
type accountsOf struct {
	files Accounts
	side  *replica.Replica
}

func (a accountsOf) WarnPeer(ctx context.Context, keep bool) error {
	return a.files.WarnPeer(ctx, a.side, keep)
}

func (a accountsOf) CountCommands(ctx context.Context) (int, error) {
	return a.files.CountCommands(ctx, a.side)
}

func (a accountsOf) TakePeers(ctx context.Context) error { return a.files.TakePeers(ctx, a.side) }
