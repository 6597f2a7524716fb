package main

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"twinbox.dev/twinbox/internal/replication/machines"
	"twinbox.dev/twinbox/internal/replication/replica"
)

const declareGoneRisks = `This tells side %s that its peer's machine is lost, witness and all.

  - Mail that has been shown here since the sides last agreed gets new UIDs now, once. Mail that comes from now on
    keeps its UIDs when the new machine is rebuilt, however long that takes.
  - If the peer comes back with its disk after all, the sides merge as after any outage. But if this is run on both
    sides, and one is lost before they have merged, its clients may miss mail that the other has shown meanwhile.
  - Don't do this on a machine that was itself replaced, or has gone back to a snapshot: UIDs would be used again.
  - An account whose import has not ended still waits for a peer. Status names any.

If only the peer's disk is lost, don't do this: replace the disk, and leave the witness as it is.
`

type declareGoneCommand struct {
	adminFlags
	riskFlag
}

func (c declareGoneCommand) Run() error {
	ctx := context.Background()
	server, p, err := c.running(ctx)
	if err != nil {
		return err
	}
	side := server.config.Side()
	if p.Sides[side].Linked {
		return replica.ErrLinked
	}
	fmt.Printf(declareGoneRisks, side)
	if err := c.confirm(p.Sides[side.Peer()]); err != nil {
		return err
	}
	if err := server.DeclareGone(ctx); err != nil {
		return err
	}
	fmt.Printf("Side %s has noted that. Its mail is on one disk until it has a peer: see docs/runbook/replace-a-disk.md.\n", side)
	return nil
}

type reinstateCommand struct{ adminFlags }

func (c reinstateCommand) Run() error {
	server, err := c.local()
	if err != nil {
		return err
	}
	if err := server.Reinstate(context.Background()); err != nil {
		return err
	}
	fmt.Printf("This machine is side %s again. It is rebuilt from its peer as soon as the machine that replaced it has stopped.\n", server.config.Side())
	return nil
}

const (
	admitRisks = `This takes over the mail that only %v has.

  - Its locks, denied services, legal holds, and revoked rights and app passwords are kept too.
`
	admitToLinked = "  - The pair is linked, and stays as it is. Switch that machine off when its status says so.\n"
	admitToAlone  = "  - That machine becomes side %s, and is rebuilt from this one. If the side's present machine comes back, it is told that it was replaced.\n"
)

// admitChanges says what becomes of the rest, by admitCommand.changes.
var admitChanges = map[string]string{
	"":     "  - It is not admitted if it has other changes, such as deletions, flags or new passwords.\n",
	"keep": "  - So is all else that was done there, and account commands too, even an erasure. Mail that it has deleted waits in quarantine.\n",
	"drop": "  - All else that was done there is dropped: deletions, moves, flags, Sieve scripts, granted rights, new passwords and other account commands.\n" +
		"    Its log will count each account's dropped changes.\n",
}

type admitCommand struct {
	adminFlags
	riskFlag
	Machine string `arg:"" optional:"" help:"The machine, as status names it. Needed only if there are several."`
	Discard bool   `xor:"changes" help:"Drop what that machine has lodged with a stand-in, instead of taking its mail."`
	// Neither is the default: a drill's changes would harm production, and a rolled-back side's were acknowledged. See journal/admitting-changes.md.
	KeepChanges bool `xor:"changes" help:"Take over its deletions, moves, flags, scripts, rights and account commands too. For a machine that has served your users."`
	DropChanges bool `xor:"changes" help:"Drop those. For a machine that has been used for tests."`
}

func (c admitCommand) changes() string {
	switch {
	case c.KeepChanges:
		return "keep"
	case c.DropChanges:
		return "drop"
	}
	return ""
}

func (c admitCommand) Run() error {
	ctx := context.Background()
	server, p, err := c.running(ctx)
	if err != nil {
		return err
	}
	side := server.config.Side()
	here := p.Sides[side]
	named := slices.DeleteFunc(here.Refused, func(m machines.Refused) bool { return c.Machine != "" && m.Machine != c.Machine })
	switch {
	case here.StandingBy:
		return errors.New("this is the machine that stands by: run `twinbox admit` on the other side")
	case c.Discard, len(named) == 0 && len(c.lodgedMachines(here)) > 0:
		return c.admitLodged(ctx, server.Client, c.lodgedMachines(here))
	case len(named) == 0:
		return machines.ErrNotRefused
	case len(named) > 1:
		return fmt.Errorf("side %s refuses %d machines: name one of those in `twinbox status`", side, len(named))
	}
	fmt.Printf(admitRisks, named[0])
	fmt.Print(admitChanges[c.changes()])
	if here.Linked || here.CopyOnly {
		fmt.Print(admitToLinked)
	} else {
		fmt.Printf(admitToAlone, side.Peer())
	}
	if err := c.ask(); err != nil {
		return err
	}
	if err := server.Admit(ctx, named[0].Machine, c.changes()); err != nil {
		return err
	}
	fmt.Printf("Machine %s is admitted. Follow it with `twinbox status --watch`.\n", named[0].Machine)
	return nil
}
