package main

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// trafficFlags are shared by chaos and drive.
type trafficFlags struct {
	Seed      uint64        `help:"Fixes the faults and the clients' choices (default: random)."`
	Duration  time.Duration `default:"1m" help:"How long to go on. For chaos, 0 plays each fault once."`
	Accounts  int           `default:"6" help:"How many accounts to use."`
	Pace      time.Duration `default:"100ms" help:"A client's mean rest between requests; less is more load."`
	NoRepeats bool          `help:"Never send acknowledged mail again. Dovecot doesn't promise to recognise it."`
	Flood     int           `help:"Add about this many deliveries a second for the first three accounts, to build large backlogs."`
}

func (f trafficFlags) plan() (chaos.Plan, error) {
	if f.Accounts < 1 || f.Pace <= 0 {
		return chaos.Plan{}, errors.New("--accounts and --pace must be above zero")
	}
	if f.Seed == 0 {
		f.Seed = 1 + rand.Uint64N(1e9)
	}
	fmt.Printf("seed %d\n", f.Seed)
	return chaos.Plan{Traffic: chaos.Traffic{Seed: f.Seed, Pace: f.Pace, NoRepeats: f.NoRepeats, Flood: f.Flood}, Duration: f.Duration}, nil
}

type chaosCommand struct {
	trafficFlags
	judgeFlags
	Server   string        `type:"existingfile" help:"The twinbox program (default: the one beside twinlab, or else one built from this tree)."`
	Rival    string        `enum:",dovecot" default:"" help:"Run this in place of Twinbox: dovecot."`
	Faults   []string      `help:"The faults to cause, or all (default: all but full-disk, slow-disk, hung-disk and power-cut, which need root). An unknown name lists them."`
	Outage   time.Duration `help:"Put an outage of this length before each fault, so that the fault hits a catch-up."`
	Dir      string        `type:"existingdir" help:"Where to make the run's folder (default: the temporary folder)."`
	Filters  bool          `default:"true" negatable:"" help:"Add an account whose mail Sieve scripts file and forward. A server without Sieve needs --no-filters."`
	Sharing  bool          `default:"true" negatable:"" help:"Add accounts that share folders, move mail between them and revoke rights. A server without ACL needs --no-sharing."`
	Undelete bool          `default:"true" negatable:"" help:"Add an account whose mail is deleted and undeleted. An earlier release, or a disk that is over 75% full, needs --no-undelete."`
	StandIn  bool          `default:"true" negatable:"" help:"Run a stand-in, destroy disks and machines during outages too, and excuse no loss. An earlier release needs --no-stand-in."`
	Keep     bool          `help:"Keep the record, logs and data even if all is well."`
}

func (c *chaosCommand) Run(ctx context.Context) error {
	plan, err := c.plan()
	if err != nil {
		return err
	}
	switch plan.Faults = c.Faults; {
	case len(c.Faults) == 0:
		plan.Faults = slices.DeleteFunc(chaos.Faults(), chaos.NeedsVolumes)
	case slices.Equal(c.Faults, []string{"all"}):
		plan.Faults = chaos.Faults()
	}
	if c.Rival != "" {
		plan.Faults = slices.DeleteFunc(plan.Faults, func(name string) bool { return slices.Contains(chaos.FileFaults(), name) })
	}
	if c.StandIn = c.StandIn && c.Rival == ""; !c.StandIn {
		plan.Faults = slices.DeleteFunc(plan.Faults, func(name string) bool { return slices.Contains(chaos.StandInFaults(), name) })
	}
	plan.Outage = c.Outage
	began := time.Now()
	plan.Progress = func(fault string, side history.Side) {
		fmt.Printf("%6.1fs  %s (%s)\n", time.Since(began).Seconds(), fault, side)
	}

	dir, err := os.MkdirTemp(c.Dir, fmt.Sprintf("chaos-%d-", plan.Seed))
	if err != nil {
		return err
	}
	if err = c.run(ctx, dir, plan); err == nil && !c.Keep {
		return os.RemoveAll(dir)
	}
	fmt.Fprintf(os.Stderr, "The record and the logs are in %s\n", dir)
	return err
}

func (c *chaosCommand) run(ctx context.Context, dir string, plan chaos.Plan) (err error) {
	opts := pair.Options{Dir: dir, Users: c.Accounts, Program: c.Server, StandIn: c.StandIn}
	if c.Rival != "" {
		opts.Dovecot, opts.Config = true, chaos.DovecotConfig
	} else if opts.Program == "" {
		if opts.Program, err = pair.FindProgram(ctx, dir); err != nil {
			return err
		}
	}
	var extras []chaos.Extra
	if c.Filters && c.Rival == "" {
		filters, err := chaos.NewFilters()
		if err != nil {
			return err
		}
		defer filters.Close()
		extras, opts.Config = append(extras, filters), opts.Config+filters.Config()
	}
	if c.Sharing && c.Rival == "" {
		extras = append(extras, chaos.NewSharing())
	}
	if c.Undelete && c.Rival == "" {
		extras = append(extras, chaos.NewUndeleting())
	}
	for _, extra := range extras {
		opts.Users += extra.Users()
	}
	p, err := pair.New(opts)
	if err != nil {
		return err
	}
	defer p.Close()
	if slices.ContainsFunc(plan.Faults, chaos.NeedsVolumes) {
		if err := chaos.MountVolumes(p, opts.Config); err != nil {
			return err
		}
	}
	if err := p.Start(ctx); err != nil {
		return err
	}
	lab, err := chaos.NewLab(p, c.Accounts, plan.Seed)
	if err != nil {
		return err
	}
	lab.Extras = extras
	if err = lab.Prepare(ctx); err == nil {
		err = lab.Run(ctx, plan)
	}
	report, checkErr := lab.Check(history.Options{Timing: c.Timing})
	if report == nil || ctx.Err() != nil {
		return errors.Join(err, checkErr)
	}
	for _, extra := range extras {
		fmt.Println(extra.Summary())
	}
	return errors.Join(err, checkErr, announce(report))
}
