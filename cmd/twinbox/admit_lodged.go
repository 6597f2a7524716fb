package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

const (
	admitLodgedRisks = `This takes over the mail that machine %s had lodged with a stand-in, and its locks, legal holds and revoked rights.
All else that was done there is dropped: deletions, moves, flags, Sieve scripts, granted rights and other account commands.
`
	keepLodgedRisks = `This takes over all that machine %s had lodged with a stand-in, in that run and in those before it: mail, deletions, moves,
flags, Sieve scripts, rights and account commands, even an erasure. Mail that it has deleted waits in quarantine.
`
	discardLodgedRisks = "This drops all that machine %s had lodged with a stand-in. Mail that only it had taken is lost for good.\n"
)

// lodgedMachines returns those whose streams a side keeps for the operator: all of them, or the one that is named.
func (c admitCommand) lodgedMachines(here status.Side) (machines []string) {
	if here.StandIn == nil {
		return nil
	}
	for _, k := range here.StandIn.Kept {
		if (c.Machine == k.Machine || c.Machine == "" && k.Why != lodging.WhyLocked) && !slices.Contains(machines, k.Machine) {
			machines = append(machines, k.Machine)
		}
	}
	return machines
}

func (c admitCommand) admitLodged(ctx context.Context, server admin.Client, machines []string) error {
	if len(machines) != 1 {
		return fmt.Errorf("a stand-in keeps the mail of %d such machines: name one of those in `twinbox status`", len(machines))
	}
	risks, send := admitLodgedRisks, func(ctx context.Context, machine string) error { return server.Admit(ctx, machine, c.changes()) }
	switch {
	case c.Discard:
		risks, send = discardLodgedRisks, server.Discard
	case c.KeepChanges:
		risks = keepLodgedRisks
	case !c.DropChanges:
		return errors.New("nothing is taken: add --keep-changes if that machine's changes are its users' and yours, or --drop-changes if they were a test")
	}
	fmt.Printf(risks, machines[0])
	if err := c.ask(); err != nil {
		return err
	}
	if err := send(ctx, machines[0]); err != nil {
		return err
	}
	fmt.Println("That has begun. Follow it with `twinbox status --watch`.")
	return nil
}
