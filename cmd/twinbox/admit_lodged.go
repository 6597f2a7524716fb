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
All else that was done there is dropped: deletions, moves, flags, Sieve scripts and granted rights.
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
	if !c.Discard && !c.DropChanges {
		return errors.New("only its mail can be taken from a stand-in: add --drop-changes, or start that machine and admit it with --keep-changes")
	}
	risks, send := admitLodgedRisks, func(ctx context.Context, machine string) error { return server.Admit(ctx, machine, c.changes()) }
	if c.Discard {
		risks, send = discardLodgedRisks, server.Discard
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
