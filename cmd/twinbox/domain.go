package main

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/domain"
)

type domainCommand struct {
	Keep    domainKeepCommand    `cmd:"" help:"Move a domain's accounts to one pair, and put its new ones there. Run it again to resume."`
	Release domainReleaseCommand `cmd:"" help:"Let a domain's accounts be on any pair again. It moves none."`
	List    domainListCommand    `cmd:"" help:"List the domains that are kept on one pair."`
}

type domainKeepCommand struct {
	directoryFlags
	planFlags
	Domain string `arg:"" help:"Such as example.org. It need have no accounts yet."`
	Pair   string `arg:"" help:"The pair that is to have it."`
}

func (c domainKeepCommand) Run() error {
	name, err := domain.Parse(c.Domain)
	if err != nil {
		return err
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if err := move.CheckTakes(ctx, d, c.Pair); err != nil {
			return err
		}
		return c.whenStill(ctx, d, func() error {
			_, err := c.gather(ctx, d, directory.Kept{name: c.Pair})
			if err == nil && !c.DryRun {
				fmt.Printf("%s is kept on pair %s\n", name, c.Pair)
			}
			return err
		})
	})
}

// gather records where domains are kept, and then moves their accounts there. It returns those moves.
func (f planFlags) gather(ctx context.Context, d *directory.Client, kept directory.Kept) ([]move.Planned, error) {
	if !f.DryRun {
		if err := d.Keep(ctx, kept); err != nil {
			return nil, err
		}
	}
	plan, err := move.Gathering(ctx, d, kept)
	if err != nil || f.DryRun {
		printPlan(plan)
		return plan, err
	}
	tied, err := f.moveEach(ctx, d, plan)
	for i := 0; err == nil && i < len(tied); i++ {
		_, err = moveAccount(ctx, d, tied[i].Account, tied[i].To, false, false)
	}
	if err != nil {
		return nil, fmt.Errorf("%w; run the command again for the rest", err)
	}
	return plan, nil
}

type domainReleaseCommand struct {
	directoryFlags
	Domain string `arg:"" help:"The domain."`
}

func (c domainReleaseCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error { return d.Release(ctx, auth.Canonical(c.Domain)) })
}

type domainListCommand struct {
	directoryFlags
	JSON bool `help:"Print a JSON object for each."`
}

func (c domainListCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		kept, err := d.Kept(ctx)
		if err != nil {
			return err
		}
		plan, err := move.Gathering(ctx, d, kept)
		if err != nil {
			return err
		}
		elsewhere := map[string]int{}
		for _, p := range plan {
			elsewhere[domain.Of(p.Account)]++
		}
		for _, name := range slices.Sorted(maps.Keys(kept)) {
			switch pair, n := kept[name], elsewhere[name]; {
			case c.JSON:
				err = printJSON(map[string]any{"domain": name, "pair": pair, "elsewhere": n})
			case n > 0:
				fmt.Printf("%s  on %s  %s elsewhere: run `twinbox domain keep %[1]s %[2]s`\n", name, pair, amount.Count(n, "account"))
			default:
				fmt.Printf("%s  on %s\n", name, pair)
			}
		}
		return err
	})
}
