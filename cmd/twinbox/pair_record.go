package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
)

// locatePeer returns the other side's addresses for the link and for commands. In a fleet, those that it has registered come first.
func locatePeer(ctx context.Context, c *config.Config) (link, admin string) {
	link, admin = c.Peer.Address, c.AdminAddresses()[c.Side().Peer()]
	if !c.InFleet() {
		return link, admin
	}
	d, err := directory.Open(c.Directory)
	if err != nil {
		return link, admin // these commands need no directory
	}
	defer d.Close()
	ctx, cancel := context.WithTimeout(ctx, locatePatience)
	defer cancel()
	r, _ := directory.Seats{Client: d, Pair: c.Pair}.Read(ctx) // likewise
	seat := r.Seats[c.Side().Peer()]
	return cmp.Or(seat.Link, link), cmp.Or(seat.Services.Admin, admin)
}

const locatePatience = 2 * time.Second

type pairShowCommand struct {
	directoryFlags
	Name string `arg:"" help:"The pair."`
	JSON bool   `name:"json" help:"Print a JSON object."`
}

func (c pairShowCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		p, err := d.Pair(ctx, c.Name)
		if err != nil {
			return err
		}
		r, err := directory.Seats{Client: d, Pair: c.Name}.Read(ctx)
		switch {
		case err != nil:
			return err
		case c.JSON:
			return printJSON(struct {
				seating.Record
				Settled bool              `json:"settled"`
				Reports [2]seating.Report `json:"reports"`
			}{r.Record, r.Settled(), r.Reports})
		case r.Term == 0:
			fmt.Println(seating.ErrNoRecord)
			return nil
		}
		fmt.Printf("pair %s, term %d\n", c.Name, r.Term)
		if !r.Settled() {
			fmt.Println(seating.ErrDoubted)
		}
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "SEAT\tHOST\tIMAP\tLAST REPORT")
		for side := range mailbox.Side(2) {
			imap, state := p.Sides[side].IMAP, "none in this term"
			switch {
			case r.Awaits(side):
				imap, state = "-", "vacant"
			case r.Reported(side) && r.Reports[side].Sound:
				state = "has every account"
			case r.Reported(side):
				state = "needs its peer"
			}
			fmt.Fprintf(table, "%v\t%s\t%s\t%s\n", side, cmp.Or(r.Seats[side].Host, "-"), imap, state)
		}
		for _, f := range r.Former {
			fmt.Fprintf(table, "former\t%s\t-\t-\n", cmp.Or(f.Host, "-"))
		}
		return table.Flush()
	})
}

type pairVacateCommand struct {
	directoryFlags
	Name  string   `arg:"" help:"The pair."`
	Sides []string `arg:"" placeholder:"SIDE" help:"a or b, or with --force both. As b=HOST, it keeps the seat for the server that has that \"host\"."`
	// Force goes on without the other side's word. The gain was not measured. It is off because the machine that it unseats may be the only
	// one with the pair's mail. Use it when both machines are gone, or after a restore of the directory. See journal/pair-record.md.
	Force bool `help:"Don't ask the other side whether it runs and has every account."`
}

func (pairVacateCommand) Help() string {
	return "A machine that is dead needs no command: its successor is seated when it meets the other side. " +
		"One that still runs stops serving, and hands over what only it has. Keep its disk until its status says that it has."
}

func (c pairVacateCommand) Run() error {
	hosts := map[mailbox.Side]string{}
	for _, word := range c.Sides {
		name, host, named := strings.Cut(word, "=")
		side, known := map[string]mailbox.Side{"a": mailbox.A, "b": mailbox.B}[name]
		if _, twice := hosts[side]; !known || twice || named && !config.IsHost(host) {
			return fmt.Errorf("%q: name each side once, as a, b, a=HOST or b=HOST", word)
		}
		hosts[side] = host
	}
	if len(hosts) > 1 && !c.Force {
		return errors.New("no machine would be left; if both are gone for good, add --force")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if _, err := d.Pair(ctx, c.Name); err != nil {
			return err
		}
		err := c.vacate(ctx, directory.Seats{Client: d, Pair: c.Name}, hosts)
		if errors.Is(err, seating.ErrDoubted) || errors.Is(err, seating.ErrUnsound) {
			return fmt.Errorf("%w. Nothing was changed; if you know better, add --force", err)
		} else if err == nil {
			fmt.Printf("pair %s waits for a new machine: start it, and follow `twinbox status --watch`\n", c.Name)
		}
		return err
	})
}

func (c pairVacateCommand) vacate(ctx context.Context, seats directory.Seats, hosts map[mailbox.Side]string) error {
	if c.Force {
		return seats.Overrule(ctx, hosts)
	}
	if host, named := hosts[mailbox.A]; named {
		return seats.Vacate(ctx, mailbox.A, host)
	}
	return seats.Vacate(ctx, mailbox.B, hosts[mailbox.B])
}
