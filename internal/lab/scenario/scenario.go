// Package scenario is `twinlab scenario`: a peer that is behind, slow or silent, one case at a time.
//
// Each scenario plays its case against real servers while package chaos records what clients
// send and get back. The record is held to the case's own limits, and then to every promise.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path/filepath"
	"time"

	"github.com/alecthomas/kong"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/sites"
)

// Command is the command line of `twinlab scenario`.
type Command struct {
	Options

	Backlog    backlog    `cmd:"" help:"Open mailboxes while a backlog crosses a narrow link."`
	SlowDisk   slowDisk   `cmd:"" help:"Deliver and read beside a peer whose disk is slow. Needs root."`
	Size       size       `cmd:"" help:"See that a huge message, command or account ends no link."`
	Silence    silence    `cmd:"" help:"Silence the link, hang a disk or freeze a side, singly and in pairs. Needs root."`
	Network    network    `cmd:"" help:"Lose packets between the sides, on real TCP in network namespaces. Needs root."`
	Restart    restart    `cmd:"" help:"See that a crash, a restart or a new disk renumbers nothing. Needs root."`
	Mbsync     mbsync     `cmd:"" help:"Cut the link under mbsync while bodies are crossing."`
	ListStatus listStatus `cmd:"" help:"List the status of many folders of a busy account, over a long link."`
}

// Options are the flags that all scenarios share.
type Options struct {
	Server   string        `type:"existingfile" help:"The twinbox program. By default the one beside twinlab, or else one built from this source tree."`
	Dir      string        `type:"existingdir" help:"Where to make the run's folder. By default the temporary folder."`
	Keep     bool          `help:"Keep the record and the logs even if all is well."`
	Seed     uint64        `help:"Fixes what the mail says. By default it is new each run."`
	Patience time.Duration `default:"5m" help:"How long a catch-up, or one huge command, may take before the run gives up."`

	Running Running `embed:"" group:"Servers that are already running (lists are A,B). The run asks you for each fault."`
}

// Running names a pair that someone else has started, perhaps on other machines.
type Running struct {
	IMAP         []string `name:"imap" placeholder:"ADDR" help:"Their IMAP addresses."`
	LMTP         []string `name:"lmtp" placeholder:"ADDR" help:"Their LMTP addresses."`
	Admin        []string `placeholder:"ADDR" help:"Their admin addresses."`
	FirstAccount int      `placeholder:"N" help:"Use accounts from uN@example.test up, 501 at most by default. They must be unused, with the password \"secret\"."`
}

// Validate is called by kong.
func (c *Command) Validate() error {
	if lengths := [...]int{len(c.Running.IMAP), len(c.Running.LMTP), len(c.Running.Admin)}; lengths != [3]int{} && lengths != [...]int{2, 2, 2} {
		return errors.New("for running servers, give two addresses each to --imap, --lmtp and --admin")
	}
	return nil
}

// A scenario is one subcommand.
type scenario interface {
	needs() needs
	// play starts with a linked pair, and leaves no fault in force and no traffic running.
	// It returns what to make of the record.
	play(s *stage) func(*judge)
}

type needs struct {
	accounts int
	volumes  bool        // disks that can be slowed, hung or left without power
	line     *sites.Line // in place of the wire
	untimed  bool        // the promises about time are left out, for a test, or a line that is narrower than the mail
}

// ErrMissed says that a run came to its end, and missed a limit or broke a promise.
var ErrMissed = errors.New("missed")

// Run plays the chosen scenario. Progress goes to stderr, and its figures to stdout.
func (c *Command) Run(ctx context.Context, cli *kong.Context) error {
	chosen, named := cli.Selected().Target.Addr().Interface().(scenario)
	if !named {
		return errors.New("name a scenario; `twinlab scenario --help` lists them")
	}
	o := c.Options
	if o.Seed == 0 {
		o.Seed = 1 + rand.Uint64N(1e9)
	}
	var err error
	if o.Dir, err = os.MkdirTemp(o.Dir, "scenario"); err != nil {
		return err
	}
	if err = run(ctx, cli.Selected().Name, chosen, o, console{os.Stdin, cli.Stdout, cli.Stderr}); err == nil && !o.Keep {
		return os.RemoveAll(o.Dir)
	}
	fmt.Fprintf(cli.Stderr, "The record and the logs are in %s\n", o.Dir)
	return err
}

// console is where the operator is.
type console struct {
	in            io.Reader
	out, progress io.Writer
}

func run(ctx context.Context, name string, chosen scenario, o Options, console console) error {
	s, err := newStage(ctx, o, chosen.needs(), console)
	if err != nil {
		return err
	}
	defer s.close()
	if err := s.Prepare(s.ctx); err != nil {
		return err
	}
	assess := chosen.play(s)
	s.finish()
	report, err := s.check(history.Options{Timing: !chosen.needs().untimed})
	if ctx.Err() != nil || report == nil {
		return errors.Join(ctx.Err(), err)
	}
	s.try(err)
	events, err := history.Load(filepath.Join(o.Dir, chaos.RecordName))
	if err != nil {
		return err
	}
	j := newJudge(events, report, s.links)
	assess(j)
	j.promises()

	// A run that broke off still has figures, and they often say why.
	result, err := "ok", context.Cause(s.ctx)
	if err != nil {
		result = "failed"
	} else if len(j.misses) > 0 {
		result = "missed"
	}
	if len(report.Broken()) > 0 {
		fmt.Fprintln(console.progress, report)
	}
	fmt.Fprintf(console.out, "scenario=%s seed=%d %v result=%s\n", name, o.Seed, j, result)
	if len(j.misses) > 0 {
		err = errors.Join(err, fmt.Errorf("%w: %w", ErrMissed, errors.Join(j.misses...)))
	}
	return err
}
