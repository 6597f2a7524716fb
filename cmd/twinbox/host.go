package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/amount"
)

// hostOperations are what an operator asks of the healer. They work from anywhere that reaches the directory.
type hostOperations struct {
	List     hostListCommand     `cmd:"" help:"List the hosts, with their sides and their room."`
	OkToStop hostOkToStopCommand `cmd:"" name:"ok-to-stop" help:"Exit with 0 only if every pair can do without a host now."`
	Stop     hostStopCommand     `cmd:"" help:"Check that, and say that the host will be away, so that its sides are not replaced meanwhile."`
	Drain    hostDrainCommand    `cmd:"" help:"Move all of a host's sides to others, with no change of UIDs, and give it no more."`
	Lost     hostLostCommand     `cmd:"" help:"Say that silent hosts are gone for good, so that their sides are replaced at once."`
	Resume   hostResumeCommand   `cmd:"" help:"Take back a stop, a drain or a loss."`
	Revoke   hostRevokeCommand   `cmd:"" help:"Shut a stolen host out of the directory, and take it for lost."`
	Remove   hostRemoveCommand   `cmd:"" help:"Forget a host that has been drained or lost, and switched off."`
}

type hostArgument struct {
	directoryFlags
	Name string `arg:"" help:"The host."`
}

func hostIn(v directory.View, name string) (healing.Host, error) {
	h, found := v.Hosts[name]
	if !found {
		return h, fmt.Errorf("%s: no such host; see `twinbox host list`", name)
	}
	return h, nil
}

// joinedHost also finds one that has never reported, or has deleted its report.
func joinedHost(ctx context.Context, v directory.View, name string) (healing.Host, error) {
	h, unknown := hostIn(v, name)
	if unknown == nil {
		return h, nil
	}
	others, err := v.Unreported(ctx)
	if h, found := others[name]; found {
		return h, nil
	}
	return h, cmp.Or(err, unknown)
}

// wishFor changes the operator's wish for a host, unless change fails. That may be called again.
func wishFor(ctx context.Context, d *directory.Client, name string, change func(directory.View, *healing.Wish) error) error {
	return changeFleet(ctx, d, func(v directory.View) error {
		h, err := joinedHost(ctx, v, name)
		if err != nil {
			return err
		}
		if err := change(v, &h.Wish); err != nil {
			return err
		}
		return v.Wish(ctx, map[string]healing.Wish{name: h.Wish})
	})
}

var errNeeded = errors.New("must not be stopped now")

func checkStop(v directory.View, name string) error {
	if _, err := hostIn(v, name); err != nil {
		return err
	}
	if reasons := v.AgainstStop(name, time.Now()); len(reasons) > 0 {
		return fmt.Errorf("%s %w:\n%s", name, errNeeded, strings.Join(reasons, "\n"))
	}
	return nil
}

type hostOkToStopCommand struct{ hostArgument }

func (c hostOkToStopCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		v, err := d.ReadFleet(ctx)
		if err != nil {
			return err
		}
		if err := checkStop(v, c.Name); err != nil {
			return err
		}
		fmt.Printf("Every pair can do without %s now.\n", c.Name)
		return nil
	})
}

type hostStopCommand struct {
	hostArgument
	For config.Duration `required:"" placeholder:"DURATION" help:"How long it may be away, such as 2h. Its pairs' new mail has one disk and a stand-in meanwhile."`
}

func (c hostStopCommand) Run() error {
	if c.For.Duration <= 0 {
		return errors.New("--for must be more than 0; to end a stop, run `twinbox host resume`")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		until := time.Now().Add(c.For.Duration)
		err := wishFor(ctx, d, c.Name, func(v directory.View, w *healing.Wish) error {
			*w = w.WithStop(until, time.Now())
			return checkStop(v, c.Name)
		})
		if err == nil {
			fmt.Printf("You can stop %s now. If it is still away at %s, its sides are replaced.\n", c.Name, until.Format(time.RFC3339))
		}
		return err
	})
}

type hostDrainCommand struct {
	hostArgument
	waitFlag
}

func (c hostDrainCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		err := wishFor(ctx, d, c.Name, func(v directory.View, w *healing.Wish) error {
			w.Drain = true
			for _, name := range slices.Sorted(maps.Keys(v.Pairs)) {
				if p := v.Pairs[name]; slices.Contains(p.Order.Hosts[:], c.Name) && !p.Entry.Awaits(mailbox.A) && !p.Entry.Awaits(mailbox.B) {
					if err := v.CheckMove(name, mailbox.Side(slices.Index(p.Order.Hosts[:], c.Name)), "", time.Now()); err != nil {
						return err
					}
				}
			}
			return nil
		})
		if err != nil || c.NoWait {
			return err
		}
		return awaitFleet(ctx, d, c.progress())
	})
}

// progress says what is left whenever that changes. A stand-in stays if no other host can be one.
func (c hostDrainCommand) progress() func(directory.View) (bool, error) {
	told, toldOf := -1, ""
	return func(v directory.View) (bool, error) {
		h, err := hostIn(v, c.Name)
		if err != nil {
			return false, err
		}
		left, pending := maps.Clone(h.Report.Copies), false
		plan := v.Plan(time.Now())
		for name, p := range v.Pairs {
			_, has := left[name]
			pending = pending || p.Order.Entrusts(c.Name)
			if (has || p.Order.Entrusts(c.Name)) && plan.Pairs[name] == healing.Stuck {
				return false, fmt.Errorf("pair %s needs you: see `twinbox fleet plan`. The drain goes on", name)
			}
		}
		for _, step := range plan.Steps {
			pending = pending || v.Pairs[step.Pair].Order.LodgesAt(c.Name)
		}
		guest := v.CountsOn(c.Name, time.Now())
		switch {
		case len(left) == 0 && !pending && guest == "":
			fmt.Printf("%s has no mail left, and can be switched off.\n", c.Name)
			return true, nil
		case !h.Wish.Drain:
			return false, errors.New("the drain has been called off")
		case h.Pulse == healing.Silent:
			return false, fmt.Errorf("%s is silent, so its sides are replaced, and not moved: keep its disks until `twinbox host list` shows them empty", c.Name)
		case len(left) == 0 && !pending:
			if guest != toldOf {
				toldOf = guest
				fmt.Printf("%s stands in for pair %s, until that is safe and has read it, and any former machine is quiet or `lost`. The drain goes on if you end this.\n", c.Name, guest)
			}
		case len(left) != told:
			told = len(left)
			fmt.Printf("%s has %s left. The drain goes on if you end this.\n", c.Name, amount.Count(told, "side"))
		}
		return false, nil
	}
}

type hostLostCommand struct {
	directoryFlags
	riskFlag
	Names []string `arg:"" optional:"" help:"The hosts."`
	Site  string   `help:"All of this site's hosts, none of which may be alive."`
	// Force has pairs healed whose record their lost side can't confirm. It is off because a machine that was replaced since the
	// directory's backup could pass for a survivor. Use it once every host that is left is alive. See journal/healer.md.
	Force bool `help:"After a restore of the directory: go on from the other sides, with no word from these."`
}

const lostRisks = `This gives up %s. UIDs jump in their pairs, and each gets a new side, in its survivor's site if no other has room.
If a host comes back after all, it hands over the mail that only it has, which clients then fetch again.
`

func (c hostLostCommand) Run() error {
	if (len(c.Names) == 0) == (c.Site == "") {
		return errors.New("name some hosts, or a site with --site")
	}
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		asked := false
		err := changeFleet(ctx, d, func(v directory.View) error {
			wishes, err := c.wishes(ctx, v)
			if err != nil {
				return err
			}
			if !asked {
				fmt.Printf(lostRisks, strings.Join(slices.Sorted(maps.Keys(wishes)), ", "))
				if err := c.ask(); err != nil {
					return err
				}
				asked = true
				return directory.ErrConflict // one may have come back meanwhile
			}
			return v.Wish(ctx, wishes)
		})
		if err != nil {
			return err
		}
		return c.overrule(ctx, d)
	})
}

// overrule is `pair vacate --force` for each pair that needs it. A host that is away may know of a later record.
func (c hostLostCommand) overrule(ctx context.Context, d *directory.Client) error {
	v, err := d.ReadFleet(ctx)
	if err != nil {
		return err
	}
	sides := v.Unconfirmed(time.Now())
	if len(sides) > 0 && !c.Force {
		return fmt.Errorf("the hosts are marked as lost, but the directory was restored, and %s can't be healed without their word: add --force", amount.Count(len(sides), "pair"))
	}
	for _, h := range hostsInOrder(v) {
		if len(sides) > 0 && h.Pulse != healing.Alive && !h.Wish.Lost {
			return fmt.Errorf("%s is %v, and may have a later machine of some pair than the restored directory knows: bring it back, or name it too", h.Name, h.Pulse)
		}
	}
	for pair, side := range sides {
		if err := v.Overrule(ctx, pair, side); err != nil {
			return fmt.Errorf("pair %s: %w; run this again", pair, err)
		}
	}
	return nil
}

func (c hostLostCommand) wishes(ctx context.Context, v directory.View) (map[string]healing.Wish, error) {
	names, wishes := slices.Clone(c.Names), map[string]healing.Wish{}
	for name, h := range v.Hosts {
		if c.Site != "" && h.Report.Site == c.Site {
			names = append(names, name)
		}
	}
	if len(names) == 0 {
		return nil, fmt.Errorf("no host is in site %s; see `twinbox host list`", c.Site)
	}
	for _, name := range names {
		h, err := joinedHost(ctx, v, name)
		if err != nil {
			return nil, err
		}
		if h.Pulse == healing.Alive {
			return nil, fmt.Errorf("%s has been heard within the last few seconds: drain it instead, or switch it off and try again", name)
		}
		wishes[name] = healing.Wish{Lost: true, Drain: h.Wish.Drain}
	}
	return wishes, nil
}

type hostResumeCommand struct{ hostArgument }

func (c hostResumeCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		return wishFor(ctx, d, c.Name, func(_ directory.View, w *healing.Wish) error {
			*w = healing.Wish{}
			return nil
		})
	})
}

type hostRemoveCommand struct{ hostArgument }

func (c hostRemoveCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		return changeFleet(ctx, d, func(v directory.View) error {
			h, err := joinedHost(ctx, v, c.Name)
			switch {
			case err != nil:
				return err
			case v.Duties(c.Name) > 0:
				return fmt.Errorf("%s still has a part in %s: run `twinbox host drain` or `twinbox host lost`, and wait", c.Name, amount.Count(v.Duties(c.Name), "pair"))
			case h.Pulse == healing.Alive:
				return fmt.Errorf("%s is alive: stop its agent first", c.Name)
			case len(h.Report.Copies) > 0 && !h.Wish.Lost:
				return fmt.Errorf("%s may have mail that it has yet to hand over: bring it back, or run `twinbox host lost`", c.Name)
			}
			if err := (directory.Root{Client: d}).RevokeHost(ctx, c.Name); err != nil {
				return err
			}
			return v.ForgetHost(ctx, c.Name)
		})
	})
}
