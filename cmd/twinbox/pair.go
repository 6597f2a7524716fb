package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"text/tabwriter"

	"twinbox.dev/twinbox/internal/fleet/directory"
)

type pairCommand struct {
	Add     pairAddCommand     `cmd:"" help:"Start a pair on the fleet's hosts, or tell the directory of one that you run yourself."`
	List    pairListCommand    `cmd:"" help:"List the pairs."`
	Show    pairShowCommand    `cmd:"" help:"Show which machines are a pair's sides, and which have been."`
	Vacate  pairVacateCommand  `cmd:"" help:"Take a side's machine out of its pair for good, so that a new one can have its seat."`
	Drain   pairDrainCommand   `cmd:"" help:"Give a pair no new accounts, and move those that it has to the others."`
	Remove  pairRemoveCommand  `cmd:"" help:"Remove a pair that holds no accounts and no mail."`
	Reclaim pairReclaimCommand `cmd:"" help:"Give a pair the accounts whose mail it has, and that the directory put elsewhere before it joined, or by a restore."`
	Excuse  pairExcuseCommand  `cmd:"" help:"After a restore of the directory, stop waiting for a pair that is down to say which accounts it had."`
	Adopt   pairAdoptCommand   `cmd:"" help:"Have a pair healed from now on, once two hosts have adopted its sides."`
	Clerk   pairClerkCommand   `cmd:"" help:"Record the steps of moves for the pairs, whose roles in etcd keep them from it. Keep this running."`
}

type pairAddCommand struct {
	directoryFlags
	Name  string   `arg:"" help:"The pair's name. With nothing more, the fleet's hosts run it."`
	HostA string   `arg:"" optional:"" help:"For a pair that you run yourself: the name or address by which MTAs, proxies and routers reach side a."`
	HostB string   `arg:"" optional:"" help:"The same for side b."`
	IMAP  []string `name:"imap" placeholder:"PORT" help:"The IMAP port of both sides (143), or of each, as A,B."`
	LMTP  []string `name:"lmtp" placeholder:"PORT" help:"The same for LMTP (24)."`
	POP3  []string `name:"pop3" placeholder:"PORT" help:"The same for POP3 (110), if the pair serves it."`
	Sieve []string `placeholder:"PORT" help:"The same for ManageSieve (4190), likewise."`
	SASL  []string `name:"sasl" placeholder:"PORT" help:"The same for sasl.listen, if routers are to pass senders' logins on; none takes it out."`
	Admin []string `placeholder:"PORT" help:"The same for the admin port (7080)."`
	// Replace points the fleet at a pair's new machines. The gain was not measured. It is off so that a mistyped name can't redirect a
	// pair that is in use. Use it when an address changes. journal/fleet.md has the directory; no entry weighs this flag.
	Replace bool `help:"Change the hosts of a pair that exists, and the ports that are named. All else stays. A running server that has \"host\" set registers its own again."`
	waitFlag
}

// usualPorts stands in for the record of a pair that is new.
var usualPorts = directory.Side{IMAP: ":143", LMTP: ":24", POP3: ":110", Sieve: ":4190", Admin: ":7080"}

func (c pairAddCommand) Run() error {
	switch {
	case c.HostA == "":
		return c.found()
	case c.HostB == "":
		return errors.New("name the hosts of both sides, or of neither")
	}
	for _, ports := range [][]string{c.IMAP, c.LMTP, c.POP3, c.Sieve, c.SASL, c.Admin} {
		if len(ports) > 2 {
			return errors.New("give one port for both sides, or two")
		}
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		old, err := d.Pair(ctx, c.Name)
		if errors.Is(err, directory.ErrNoPair) {
			old = directory.Pair{Sides: [2]directory.Side{usualPorts, usualPorts}}
		} else if err != nil {
			return err
		}
		return d.AddPair(ctx, c.changed(old), c.Replace)
	})
}

// changed returns a record with what the command names. A drain ends only if no address changes, as that is then all that it can be for.
func (c pairAddCommand) changed(old directory.Pair) directory.Pair {
	p := directory.Pair{Name: c.Name}
	for i, host := range []string{c.HostA, c.HostB} {
		at := func(ports []string, was string) string {
			_, port, _ := net.SplitHostPort(was)
			if len(ports) > 0 {
				port = ports[i%len(ports)]
			}
			if port == "" || port == "none" {
				return ""
			}
			return net.JoinHostPort(host, port)
		}
		was := old.Sides[i]
		p.Sides[i] = directory.Side{IMAP: at(c.IMAP, was.IMAP), LMTP: at(c.LMTP, was.LMTP), Admin: at(c.Admin, was.Admin),
			POP3: at(c.POP3, was.POP3), Sieve: at(c.Sieve, was.Sieve), SASL: at(c.SASL, was.SASL)}
	}
	p.Draining = old.Draining && p.Sides != old.Sides
	return p
}

type pairListCommand struct {
	directoryFlags
	JSON bool `name:"json" help:"Print a JSON object for each pair."`
}

func (c pairListCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		pairs, err := d.Pairs(ctx)
		if err != nil {
			return err
		}
		counts, err := d.Counts(ctx, pairs)
		if err != nil {
			return err
		}
		if c.JSON {
			return printPairsJSON(pairs, counts)
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "PAIR\tACCOUNTS\tSTATE\tIMAP A\tIMAP B")
		for i, p := range pairs {
			state := "open"
			if p.Draining {
				state = "draining"
			}
			at := func(side int) string {
				if p.Vacant[side] {
					return "vacant"
				}
				return p.Sides[side].IMAP
			}
			fmt.Fprintf(table, "%s\t%d\t%s\t%s\t%s\n", p.Name, counts[i], state, at(0), at(1))
		}
		return table.Flush()
	})
}

func printPairsJSON(pairs []directory.Pair, counts []int) error {
	for i, p := range pairs {
		err := printJSON(struct {
			directory.Pair
			Accounts int `json:"accounts"`
		}{p, counts[i]})
		if err != nil {
			return err
		}
	}
	return nil
}

type pairDrainCommand struct {
	directoryFlags
	planFlags
	Name string `arg:"" help:"The pair."`
}

func (c pairDrainCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if !c.DryRun {
			if err := d.DrainPair(ctx, c.Name); err != nil {
				return err
			}
		}
		return c.rebalance(ctx, d, c.Name)
	})
}

type pairRemoveCommand struct {
	directoryFlags
	Name string `arg:"" help:"The pair."`
	Gone bool   `help:"Remove it though it doesn't answer, and give up any mail that it holds."`
}

func (c pairRemoveCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if c.Gone {
			return d.RemoveLostPair(ctx, c.Name)
		}
		return d.RemovePair(ctx, c.Name)
	})
}

type pairReclaimCommand struct {
	directoryFlags
	Name   string `arg:"" help:"The pair."`
	DryRun bool   `help:"Print the accounts, and change nothing."`
}

func (pairReclaimCommand) Help() string {
	return "It is `account move --assume` for each of them, and moves no mail. A pair that took mail for one meanwhile keeps that, and says so in its status."
}

func (c pairReclaimCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		var n int
		err := d.Reclaim(ctx, c.Name, c.DryRun, func(a directory.Account) {
			n++
			if c.DryRun {
				fmt.Printf("%s would be on pair %s, and not on %s\n", a.Name, c.Name, a.Pair)
			} else {
				sayOwner(a.Name, c.Name)
			}
		})
		if n == 0 && err == nil {
			fmt.Printf("no account waits because of pair %s; for one that its status names, use `twinbox account move --assume`\n", c.Name)
		}
		return err
	})
}

type pairExcuseCommand struct {
	directoryFlags
	Name string `arg:"" help:"The pair."`
}

func (pairExcuseCommand) Help() string {
	return "First run `account move --assume` for each account that came to that pair after the snapshot, or its old pair may serve an outdated copy. " +
		"For an hour it also lets `--assume` and `pair reclaim` take accounts from it without their legal holds."
}

func (c pairExcuseCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error { return d.Excuse(ctx, c.Name) })
}
