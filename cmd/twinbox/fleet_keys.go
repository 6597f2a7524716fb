package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// fleetRotateKeysCommand keeps each pair's step in the directory, until all have ended.
type fleetRotateKeysCommand struct {
	directoryFlags
	patienceFlag
	Pairs []string        `arg:"" optional:"" help:"Only these pairs."`
	Pause config.Duration `default:"10s" placeholder:"DURATION" help:"How long routers get to hear of a new key, before the old one goes (${default})."`
	Anew  bool            `help:"Also change those that an unfinished run has already changed."`
}

func (c fleetRotateKeysCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		root := directory.Root{Client: d}
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		steps, err := root.Rotations(ctx)
		if err != nil {
			return err
		}
		pairs := slices.Compact(slices.Sorted(slices.Values(c.Pairs)))
		if len(pairs) == 0 {
			pairs = slices.Sorted(maps.Keys(v.Pairs))
		}
		byHost := map[string][]string{} // of side a
		for _, pair := range pairs {
			p, hosted := v.Pairs[pair]
			if !hosted {
				return fmt.Errorf("no pair %s runs on hosts: see docs/runbook/keys.md for one that was set up by hand", pair)
			}
			for _, host := range p.Order.Former {
				if v.Hosts[host].Wish.Lost {
					fmt.Printf("%s is lost, and had a side of %s. Unless it is revoked or removed, it gets the new key if it comes back, to hand over its mail.\n", host, pair)
				}
			}
			if steps[pair].Done && c.Anew {
				if err := root.SetRotation(ctx, pair, steps[pair], healing.Rotation{}); err != nil {
					return err
				}
				delete(steps, pair)
			}
			if steps[pair].Done {
				fmt.Printf("An earlier run has changed the key of %s. To change it again, add --anew.\n", pair)
			} else {
				byHost[p.Order.Hosts[mailbox.A]] = append(byHost[p.Order.Hosts[mailbox.A]], pair)
			}
		}
		for _, host := range slices.Sorted(maps.Keys(byHost)) {
			var together errgroup.Group
			for _, pair := range byHost[host] {
				together.Go(func() error { return c.rotate(ctx, root, pair, steps[pair]) })
			}
			if err := together.Wait(); err != nil {
				return fmt.Errorf("stopped at %s: %w\nMend that, and run this again to go on", host, err)
			}
			fmt.Printf("%s: changed the key of %s.\n", host, amount.Count(len(byHost[host]), "pair"))
		}
		return root.EndRotations(ctx, pairs)
	})
}

func (c fleetRotateKeysCommand) rotate(ctx context.Context, root directory.Root, pair string, r healing.Rotation) error {
	for !r.Done {
		if r.To != "" && r.Dropped == 0 {
			if err := c.awaitRouters(ctx, root.Client, pair); err != nil {
				return fmt.Errorf("pair %s: %w", pair, err)
			}
		}
		var next healing.Rotation
		err := c.await(ctx, root.Client, func(v directory.View) (err error) {
			next, err = v.NextRotation(pair, r, time.Now())
			return err
		})
		if err == nil && next.Done {
			err = root.RevokePair(ctx, pair, next.To)
		}
		if err == nil {
			err = root.SetRotation(ctx, pair, r, next)
		}
		if err != nil {
			return fmt.Errorf("pair %s: %w", pair, err)
		}
		r = next
	}
	return nil
}

// awaitRouters returns once both sides have announced two keys, and the pause has passed.
func (c fleetRotateKeysCommand) awaitRouters(ctx context.Context, d *directory.Client, pair string) error {
	err := c.await(ctx, d, func(directory.View) error {
		keys, err := d.PublicKeys(ctx, pair)
		if err == nil && (len(keys) != 4 || !slices.Equal(keys[:2], keys[2:])) {
			err = errors.New("its sides have not both told the directory of the new key")
		}
		return err
	})
	if err == nil && !sleep.For(ctx, c.Pause.Duration) {
		return ctx.Err()
	}
	return err
}

type hostRevokeCommand struct{ hostArgument }

func (c hostRevokeCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		var pairs []string
		var hasReport bool
		err := wishFor(ctx, d, c.Name, func(v directory.View, w *healing.Wish) error {
			w.Lost, pairs, hasReport = true, nil, v.Hosts[c.Name].Report.Site != ""
			for _, name := range slices.Sorted(maps.Keys(v.Pairs)) {
				if v.Pairs[name].Order.Entrusts(c.Name) || v.Hosts[c.Name].Report.Copies[name].State != healing.None {
					pairs = append(pairs, name)
				}
			}
			return directory.Root{Client: d}.RevokeHost(ctx, c.Name)
		})
		if err != nil {
			return err
		}
		fmt.Printf("%s is shut out of the directory, and counts as lost. Cut it off the network: a side is not replaced while its peer hears it.\n"+
			"If it may have the token, run `twinbox fleet token`.\n", c.Name)
		if len(pairs) > 0 {
			fmt.Printf("It has the keys of these pairs, and may have had others. Once they are healed, run `twinbox fleet rotate-keys`: %v\n", pairs)
		} else if !hasReport {
			fmt.Println("It has no report, so nothing shows which keys it has had. If its agent has ever run, run `twinbox fleet rotate-keys`.")
		}
		return nil
	})
}
