package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/fleet/directory"
	hostagent "twinbox.dev/twinbox/internal/ops/agent"
	"twinbox.dev/twinbox/internal/support/amount"
)

type fleetSettingsCommand struct {
	directoryFlags
	riskFlag
	Pair string `placeholder:"PAIR" help:"One pair's own, which override the fleet's."`
	File string `arg:"" optional:"" help:"The new ones, or - for standard input."`
}

// allSettings has each pair's own, and under "" the fleet's.
type allSettings map[string]string

func (c fleetSettingsCommand) Run() error {
	return c.withDirectory(func(ctx context.Context, d *directory.Client) error {
		if c.Pair != "" && !config.IsPairName(c.Pair) {
			return fmt.Errorf("%q: a pair's name %s", c.Pair, config.PairNameRule)
		}
		last, err := directory.ReadSettings(ctx, d)
		if err != nil {
			return err
		}
		read := os.ReadFile
		switch c.File {
		case "":
			fmt.Print(last[c.Pair])
			return nil
		case "-":
			read = func(string) ([]byte, error) { return io.ReadAll(os.Stdin) }
		}
		text, err := read(c.File)
		if err != nil {
			return err
		}
		next := maps.Clone(last)
		next[c.Pair] = string(text)
		if err := c.checkOwn(ctx, d, next[c.Pair]); err != nil {
			return err
		}
		if err := c.checkChange(last, next); err != nil {
			return err
		}
		return c.replace(ctx, d, last, next)
	})
}

// checkOwn refuses a pair's settings that nobody would read.
func (c fleetSettingsCommand) checkOwn(ctx context.Context, d *directory.Client, text string) error {
	if c.Pair == "" || text == "" {
		return nil
	}
	if _, err := d.Pair(ctx, c.Pair); err != nil {
		return err
	}
	return config.CheckOwnSettings(text)
}

// checkChange asks before anybody is shut out, as every side takes such keys at once.
func (c fleetSettingsCommand) checkChange(last, next allSettings) error {
	if strings.TrimSpace(next[""]) == "" && c.Pair == "" {
		return errors.New("the new settings are empty, and would shut out the MTAs, the routers and you: nothing was changed")
	}
	var gone []string
	for _, pair := range slices.Sorted(maps.Keys(next)) {
		if c.Pair != "" && pair != c.Pair {
			continue
		}
		own := func(all allSettings) string {
			if pair == "" {
				return ""
			}
			return all[pair]
		}
		after, err := hostagent.Sample(next[""], own(next))
		if err != nil && pair != "" {
			return fmt.Errorf("for pair %s: %w", pair, err)
		} else if err != nil {
			return err
		}
		if before, err := hostagent.Sample(last[""], own(last)); err == nil {
			gone = append(gone, before.Withdrawn(after)...)
		}
	}
	if slices.Sort(gone); len(gone) == 0 {
		return nil
	}
	fmt.Printf("These would go, and whoever needs one is shut out:\n  %s\n", strings.Join(slices.Compact(gone), "\n  "))
	return c.ask()
}

// replace puts the last settings back if a host refuses the next, or no healing could start a new side there.
func (c fleetSettingsCommand) replace(ctx context.Context, d *directory.Client, last, next allSettings) error {
	root := directory.Root{Client: d}
	before, err := d.ReadFleet(ctx)
	if err != nil {
		return err
	}
	if err := root.SetSettings(ctx, c.Pair, last[c.Pair], next[c.Pair]); err != nil {
		return fmt.Errorf("storing the settings: %w", err)
	}
	stale, refusal, err := c.await(ctx, d, next, before)
	for _, h := range hostsInOrder(before) {
		if h.Report.Refuses.Why != "" && h.Pulse == healing.Alive {
			fmt.Fprintf(os.Stderr, "Warning: %s could not take the last settings, and gets no new sides until it can take these: see `twinbox host list`.\n", h.Name)
		}
	}
	switch {
	case refusal != nil && last[c.Pair] == next[c.Pair]:
		return refusal
	case refusal != nil:
		if err := root.SetSettings(ctx, c.Pair, next[c.Pair], last[c.Pair]); err != nil {
			return fmt.Errorf("%w\nThe last settings could not be put back: %w", refusal, err)
		}
		_, _, _ = c.await(ctx, d, last, before) // so that another try doesn't hear this refusal
		return fmt.Errorf("%w\nThe last settings have been put back", refusal)
	case err != nil:
		return fmt.Errorf("the settings are stored, but %w", err)
	case stale > 0:
		fmt.Printf("Some of them need a restart of %s: run `twinbox fleet restart`.\n", amount.Count(stale, "side"))
	default:
		fmt.Println("The settings are in force.")
	}
	return nil
}

// await returns once each host has tried them and each side that runs has read them, so that `fleet restart` can follow at once.
// A host that refused the last ones in the same words is no reason to go back to those.
func (c fleetSettingsCommand) await(ctx context.Context, d *directory.Client, all allSettings, before directory.View) (stale int, refusal, err error) {
	err = patienceFlag{config.Duration{Duration: time.Minute}}.await(ctx, d, func(v directory.View) (awaited error) {
		stale = 0
		for _, h := range hostsInOrder(v) {
			if h.Pulse != healing.Alive {
				continue
			}
			switch id := config.SettingsID(all[""], ""); {
			case c.Pair != "", h.Report.Run == "", h.Wish.Drain:
			case h.Report.Refuses == healing.Refusal{Settings: id, Why: before.Hosts[h.Name].Report.Refuses.Why}:
			case h.Report.Refuses.Settings == id:
				refusal = fmt.Errorf("no side could start with them on %s: %s", h.Name, h.Report.Refuses.Why)
			case h.Report.Settings != id:
				awaited = fmt.Errorf("%s has not tried them: see its agent's log", h.Name)
			}
			for pair, side := range h.Report.Copies {
				switch id := config.SettingsID(all[""], all[pair]); {
				case side.Refuses.Settings == id && (c.Pair == "" || c.Pair == pair):
					refusal = fmt.Errorf("the side of %s on %s could not start with them: %s", pair, h.Name, side.Refuses.Why)
				case side.State != healing.Running, side.Refuses.Settings == id:
				case side.Settings != id:
					awaited = fmt.Errorf("the side of %s on %s has not taken them: see its agent's log", pair, h.Name)
				case side.Stale:
					stale++
				}
			}
		}
		if refusal != nil {
			return nil
		}
		return awaited
	})
	return stale, refusal, err
}
