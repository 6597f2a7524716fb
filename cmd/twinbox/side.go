package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

type sideCommand struct {
	Move    sideMoveCommand    `cmd:"" help:"Move one side of a pair to another host, with no change of UIDs."`
	Discard sideDiscardCommand `cmd:"" help:"Wipe a former machine that can't hand over its mail, as its disk has died; or a seed that is kept."`
}

type sideMoveCommand struct {
	directoryFlags
	waitFlag
	Pair   string `arg:"" help:"The pair."`
	Side   string `arg:"" enum:"a,b" help:"a or b."`
	To     string `xor:"to" placeholder:"HOST" help:"The new host, if not the best."`
	Cancel bool   `xor:"to" help:"Call the pair's move off, unless the side has retired."`
}

func (c sideMoveCommand) Run() error {
	side := mailbox.A
	if c.Side != side.String() {
		side = mailbox.B
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		move, err := c.move(v, side)
		if err == nil {
			err = v.WishMove(ctx, c.Pair, move)
		}
		if err != nil || c.NoWait || c.Cancel {
			return err
		}
		fmt.Println("The move goes on if you end this.")
		return awaitFleet(ctx, d, func(v directory.View) (bool, error) {
			p, state := v.Pairs[c.Pair], v.Plan(time.Now()).Pairs[c.Pair]
			switch moved := !p.Entry.Has(side, move.Machine); {
			case moved && (state == healing.Whole || state == healing.Moving):
				fmt.Printf("Side %v of pair %s is on %s.\n", side, c.Pair, p.Order.Hosts[side])
				return true, nil
			case !moved && p.Move != move:
				return false, errors.New("the move has been called off")
			case state == healing.Stuck:
				return false, fmt.Errorf("pair %s needs you: see `twinbox fleet plan`", c.Pair)
			}
			return false, nil
		})
	})
}

func (c sideMoveCommand) move(v directory.View, side mailbox.Side) (none healing.Move, _ error) {
	p, found := v.Pairs[c.Pair]
	switch {
	case !found:
		return none, fmt.Errorf("no pair %s runs on hosts; see `twinbox fleet plan`", c.Pair)
	case c.Cancel:
		return none, nil
	case p.Entry.Has(side.Peer(), p.Move.Machine):
		return none, fmt.Errorf("side %v of pair %s is being moved: wait for that, or give --cancel", side.Peer(), c.Pair)
	}
	if _, err := hostIn(v, c.To); c.To != "" && err != nil {
		return none, err
	}
	return healing.Move{Machine: p.Entry.Seats[side].Machine, To: c.To}, v.CheckMove(c.Pair, side, c.To, time.Now())
}

type sideDiscardCommand struct {
	directoryFlags
	riskFlag
	Pair string `arg:"" help:"The pair."`
	Host string `arg:"" help:"The host that has the former machine."`
}

func (c sideDiscardCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		h, err := hostIn(v, c.Host)
		if err != nil {
			return err
		}
		p, isHosted := v.Pairs[c.Pair]
		if _, has := h.Report.Copies[c.Pair]; !has || !isHosted || p.Order.Entrusts(c.Host) {
			return fmt.Errorf("%s has no former machine of a pair %s; see `twinbox host list`", c.Host, c.Pair)
		}
		fmt.Printf("This deletes what %s has of pair %s, once that is safe and has read the folder beside the witness. Any mail that only its data folder has is then lost.\n", c.Host, c.Pair)
		if err := c.ask(); err != nil {
			return err
		}
		return v.WishDiscard(ctx, c.Pair, healing.Discard{Host: c.Host, Term: p.Entry.Term})
	})
}
