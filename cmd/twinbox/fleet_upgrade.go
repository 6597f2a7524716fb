package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/support/amount"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// fleetUpgradeCommand keeps no state: a host is done when it runs what is installed on it, and can be done without.
type fleetUpgradeCommand struct {
	directoryFlags
	patienceFlag
	Hosts []string `arg:"" optional:"" help:"Only these hosts."`
}

type patienceFlag struct {
	Patience config.Duration `default:"10m" placeholder:"DURATION" help:"How long to wait for each host's pairs to be safe, before and after (${default})."`
}

// noticeTime is several times what an agent takes to report a program that has just been installed.
const noticeTime = 3 * time.Second

func (c fleetUpgradeCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		sleep.For(ctx, noticeTime)
		for {
			v, err := d.ReadFleet(ctx)
			if err != nil {
				return err
			}
			hosts, err := c.outdated(v)
			if err != nil {
				return err
			}
			if len(hosts) == 0 {
				fmt.Printf("Each of the hosts runs what is installed on it, with the latest settings: %s.\n", versionsOf(v))
				return nil
			}
			h := hosts[0]
			if err := c.upgrade(ctx, d, h.Name, h.Report.Installed); err != nil {
				return fmt.Errorf("stopped at %s: %w\nMend that, and run this again to go on", h.Name, err)
			}
			fmt.Printf("%s runs %s, and its pairs are safe.\n", h.Name, h.Report.Installed)
		}
	})
}

func versionsOf(v directory.View) string {
	hosts := map[string]int{}
	for _, h := range v.Hosts {
		if h.Pulse == healing.Alive {
			hosts[h.Report.Version]++
		}
	}
	var all []string
	for _, version := range slices.Sorted(maps.Keys(hosts)) {
		all = append(all, version+" on "+amount.Count(hosts[version], "host"))
	}
	return strings.Join(all, ", ")
}

// outdated goes site by site, but begins with any host at which the last run stopped.
func (c fleetUpgradeCommand) outdated(v directory.View) (hosts []healing.Host, _ error) {
	named := map[string]bool{}
	for _, name := range c.Hosts {
		if _, err := hostIn(v, name); err != nil {
			return nil, err
		}
		named[name] = true
	}
	for _, h := range hostsInOrder(v) {
		switch {
		case len(named) > 0 && !named[h.Name], h.Pulse != healing.Alive && (h.Wish.Lost || v.Duties(h.Name) == 0):
		case h.Pulse == healing.Alive && slices.ContainsFunc(slices.Collect(maps.Values(h.Report.Copies)), func(c healing.Copy) bool { return c.Refuses.Why != "" }):
			return nil, fmt.Errorf("a side on %s could not start with the latest settings: see `twinbox host list`, and mend that first", h.Name)
		case h.Wish.Upgrade != "":
			hosts = append([]healing.Host{h}, hosts...)
		case h.Pulse != healing.Alive:
			return nil, fmt.Errorf("%s is %v: bring it back, or wait until its sides have been replaced", h.Name, h.Pulse)
		case h.Report.Installed == "":
			return nil, fmt.Errorf("%s can't tell which version is installed on it: see its agent's log", h.Name)
		case !h.Runs(h.Report.Installed):
			hosts = append(hosts, h)
		}
	}
	return hosts, nil
}

func (c fleetUpgradeCommand) upgrade(ctx context.Context, d *directory.Client, name, version string) error {
	for begun := false; !begun; {
		err := c.await(ctx, d, func(v directory.View) error {
			if v.Hosts[name].Wish.Upgrade == version {
				return nil
			}
			return checkStop(v, name)
		})
		if err != nil {
			return err
		}
		err = wishFor(ctx, d, name, func(v directory.View, w *healing.Wish) error {
			now := time.Now()
			resumed := w.Upgrade == version
			if *w = v.Hosts[name].WithUpgrade(version, now.Add(c.Patience.Duration), now); resumed {
				return nil
			}
			return checkStop(v, name)
		})
		if begun = err == nil; !begun && !errors.Is(err, errNeeded) {
			return err
		}
	}
	if err := c.await(ctx, d, func(v directory.View) error { return checkUpgraded(v, name, version) }); err != nil {
		return err
	}
	return wishFor(ctx, d, name, func(_ directory.View, w *healing.Wish) error {
		*w = w.WithoutUpgrade()
		return nil
	})
}

func checkUpgraded(v directory.View, name, version string) error {
	if !v.Hosts[name].Runs(version) {
		return fmt.Errorf("its agent and its sides don't all run %s, with the latest settings", version)
	}
	for pair, state := range v.Plan(time.Now()).Pairs {
		if hosts := v.Pairs[pair].Order.Hosts; (hosts[0] == name || hosts[1] == name) && state != healing.Whole && state != healing.Moving &&
			!(state == healing.Stuck && v.IsSafe(pair)) { // the next host's restart may be the cure
			return fmt.Errorf("pair %s is %s", pair, state)
		}
	}
	return nil
}

// await returns the last objection when its patience ends.
func (c patienceFlag) await(ctx context.Context, d *directory.Client, check func(directory.View) error) error {
	patient, cancel := context.WithTimeout(ctx, c.Patience.Duration)
	defer cancel()
	objection := errors.New("the directory does not answer")
	err := awaitFleet(patient, d, func(v directory.View) (bool, error) {
		objection = check(v)
		return objection == nil, nil
	})
	if err != nil && ctx.Err() == nil {
		return fmt.Errorf("after %v, %w", c.Patience.Duration, objection)
	}
	return err
}
