package main

import (
	"context"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/fleet/directory"
	hostagent "twinbox.dev/twinbox/internal/ops/agent"
)

type hostAdoptCommand struct {
	stateFlag
	configFlag
	Force bool `help:"Go on though the fleet's settings differ from the side's."`
}

func (c hostAdoptCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	program, err := installedProgram()
	if err != nil {
		return err
	}
	pair, err := hostagent.Adopt(ctx, hostagent.Options{State: c.State, Program: program}, c.Config, c.Force)
	if err == nil {
		fmt.Printf("The agent now runs this side of %s, with its mail where it was: start the agent. Once status says OK, adopt the other side, and then run `twinbox pair adopt`.\n", pair)
	}
	return err
}

type pairAdoptCommand struct {
	directoryFlags
	Name string `arg:"" help:"The pair."`
	A    string `arg:"" name:"host-a" help:"The host that has adopted side a."`
	B    string `arg:"" name:"host-b" help:"And side b."`
}

func (c pairAdoptCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		err := changeFleet(ctx, d, func(v directory.View) error {
			seats := directory.Seats{Client: d, Pair: c.Name}
			r, err := seats.Read(ctx)
			if err != nil {
				return err
			}
			order, err := v.Adopt(c.Name, r.Entry, [2]string{c.A, c.B}, time.Now())
			if err != nil {
				return err
			}
			return seats.Entrust(ctx, r, order)
		})
		if err == nil {
			fmt.Printf("Pair %s runs on hosts, and is healed from now on. To end its old credential for etcd, run `twinbox fleet rotate-keys %[1]s`.\n", c.Name)
		}
		return err
	})
}
