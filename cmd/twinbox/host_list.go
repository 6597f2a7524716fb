package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/amount"
)

type hostListCommand struct {
	directoryFlags
	JSON bool `name:"json" help:"Print a JSON object for each host, with all that it has reported."`
}

func (c hostListCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		unreported, err := v.Unreported(ctx)
		if err != nil && !directory.IsDenied(err) { // the healer's role reads no certificates
			return err
		}
		maps.Copy(v.Hosts, unreported)
		table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
		if !c.JSON {
			fmt.Fprintln(table, "HOST\tSITE\tSTATE\tSIDES\tSEEDS\tFORMER\tMAIL\tFREE\tVERSION")
		}
		var troubles []string
		for _, h := range hostsInOrder(v) {
			if !c.JSON {
				fmt.Fprintln(table, hostRow(v, h))
				troubles = append(troubles, v.Troubles(h)...)
			} else if err := printJSON(struct {
				Name  string       `json:"name"`
				Pulse string       `json:"pulse"`
				Wish  healing.Wish `json:"wish"`
				healing.Report
			}{h.Name, h.Pulse.String(), h.Wish, h.Report}); err != nil {
				return err
			}
		}
		if err := table.Flush(); err != nil {
			return err
		}
		for _, line := range troubles {
			fmt.Println(line)
		}
		return nil
	})
}

func hostsInOrder(v directory.View) []healing.Host {
	return slices.SortedFunc(maps.Values(v.Hosts), func(a, b healing.Host) int {
		return cmp.Or(cmp.Compare(a.Report.Site, b.Report.Site), cmp.Compare(a.Name, b.Name))
	})
}

func hostRow(v directory.View, h healing.Host) string {
	var sides, seeds, former int
	var mail, free int64
	for pair, c := range h.Report.Copies {
		switch mail += c.Bytes; {
		case v.Pairs[pair].Order.Hosts[c.Side] == h.Name:
			sides++
		case c.State.IsSeed():
			seeds++
		default:
			former++
		}
	}
	for _, volume := range h.Report.Volumes {
		if !volume.Dead {
			free += volume.Free
		}
	}
	state := []string{h.Pulse.String()}
	if h.Wish.Lost {
		state = []string{"lost"}
	}
	if h.Wish.Drain {
		state = append(state, "draining")
	}
	if h.IsStopping(time.Now()) {
		state = append(state, "stopped until "+h.Wish.StopUntil.Local().Format("Jan 2 15:04"))
	}
	return fmt.Sprintf("%s\t%s\t%s\t%d\t%d\t%d\t%s\t%s\t%s", h.Name, cmp.Or(h.Report.Site, "-"), strings.Join(state, ", "), sides, seeds, former, amount.Size(mail), amount.Size(free), h.Report.Version)
}

type fleetPlanCommand struct {
	directoryFlags
	JSON bool `name:"json" help:"Print a JSON object, with every pair."`
}

func (c fleetPlanCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		plan := v.Plan(time.Now())
		next := map[string]string{}
		for _, step := range plan.Steps {
			next[step.Pair] = step.What
		}
		if c.JSON {
			return printJSON(struct {
				Pairs map[string]healing.Condition `json:"pairs"`
				Next  map[string]string            `json:"next"`
				Pages []healing.Page               `json:"pages"`
			}{plan.Pairs, next, append([]healing.Page{}, plan.Pages...)})
		}
		return printHealing(v, plan, next)
	})
}

func printHealing(v directory.View, plan healing.Plan, next map[string]string) error {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(v.Pairs)), func(name string) bool { return plan.Pairs[name] == healing.Whole && next[name] == "" })
	fmt.Printf("%s on hosts, of which %d are safe and need nothing.\n", amount.Count(len(v.Pairs), "pair"), len(v.Pairs)-len(names))
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	if len(names) > 0 {
		fmt.Fprintln(table, "PAIR\tSTATE\tA\tB\tSEED\tNEXT STEP")
	}
	for _, name := range names {
		o, seed := v.Pairs[name].Order, "-"
		if o.Seed.Host != "" {
			seed = fmt.Sprintf("%v on %s, %s of %s", o.Seed.Side, o.Seed.Host,
				amount.Size(v.Hosts[o.Seed.Host].Report.Copies[name].Bytes), amount.Size(v.Hosts[o.Hosts[o.Seed.Side.Peer()]].Report.Copies[name].Bytes))
		}
		fmt.Fprintf(table, "%s\t%s\t%s\t%s\t%s\t%s\n", name, plan.Pairs[name], o.Hosts[0], o.Hosts[1], seed, cmp.Or(next[name], "-"))
	}
	if err := table.Flush(); err != nil {
		return err
	}
	for _, page := range plan.Pages {
		fmt.Printf("NEEDS YOU: %v\n", page)
	}
	return nil
}
