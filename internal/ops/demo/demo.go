// Package demo is `twinbox up`: pairs of real server processes on this machine, to try things on.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"strings"
	"syscall"
	"text/tabwriter"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/ops/console"
)

// Options says what to start.
type Options struct {
	Pairs int
	Hosts int // 0 for pairs that no agent runs
	Dir   string
	Port  int // the first one; 0 picks free ones
	Out   io.Writer
}

// Run starts the pairs, says how to use them, and keeps them running until ctx ends.
func Run(ctx context.Context, opts Options) error {
	if opts.Pairs < 1 {
		return errors.New("--pairs must be 1 or more")
	}
	lock, err := lockDir(opts.Dir)
	if err != nil {
		return err
	}
	defer lock.Close()
	run := runPairs
	if opts.Hosts != 0 {
		run = runHosts
	}
	if err := run(ctx, opts); err != nil {
		return err
	}
	fmt.Fprintf(opts.Out, "\nStopped. The mail stays in %s for the next run.\n", opts.Dir)
	return nil
}

var quiet = slog.New(slog.DiscardHandler)

func runPairs(ctx context.Context, opts Options) (err error) {
	pairs := make([]*pair, opts.Pairs)
	ports := &ports{next: opts.Port}
	for i := range pairs {
		if pairs[i], err = preparePair(opts.Dir, i+1, ports); err != nil {
			return err
		}
	}
	var f *fleet
	if len(pairs) > 1 {
		if f, err = startFleet(ctx, opts.Dir, pairs, ports); err != nil {
			return err
		}
		defer f.stop()
	}
	standIn, stopStandIn, err := startStandIn(opts.Dir, pairs, ports)
	if err != nil {
		return err
	}
	defer stopStandIn()
	// The cables outlast the servers, which need them to hand back their leases.
	plugged, unplug := context.WithCancel(context.WithoutCancel(ctx))
	defer unplug()
	for _, p := range pairs {
		if err := p.configure(plugged); err != nil {
			return err
		}
		if err := p.serveControls(plugged); err != nil {
			return err
		}
	}
	token, err := consoleToken(pairs[0], f)
	if err != nil {
		return err
	}

	group, running := errgroup.WithContext(ctx)
	for _, p := range pairs {
		for _, s := range p.sides {
			group.Go(func() error { return s.supervise(running, opts.Out) })
		}
	}
	group.Go(func() error {
		for _, p := range pairs {
			if err := p.open(running); running.Err() != nil {
				return nil
			} else if err != nil {
				return err
			}
		}
		describe(opts, pairs, f, standIn, token)
		return nil
	})
	return group.Wait()
}

// consoleToken returns one that opens all the pairs.
func consoleToken(first *pair, f *fleet) (string, error) {
	if f != nil {
		return config.ReadToken(f.tokenFile)
	}
	c, err := config.Load(first.sides[0].configFile())
	if err != nil {
		return "", err
	}
	tokens, err := c.AdminTokens()
	if err != nil {
		return "", err
	}
	return tokens[0], nil
}

// lockDir keeps a second run from rewriting the files of one that is going on.
func lockDir(path string) (*os.File, error) {
	if err := os.MkdirAll(path, 0o755); err != nil {
		return nil, err
	}
	dir, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	if err := syscall.Flock(int(dir.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		dir.Close()
		return nil, fmt.Errorf("%s is in use by another `twinbox up`; stop that, or give --dir and --port (%w)", path, err)
	}
	return dir, nil
}

func describe(opts Options, pairs []*pair, f *fleet, standIn, token string) {
	fmt.Fprintf(opts.Out, "Twinbox is up. Its mail, configuration and logs are in %s.\n\n", opts.Dir)
	table := tabwriter.NewWriter(opts.Out, 0, 0, 3, ' ', 0)
	for _, p := range pairs {
		for _, s := range p.sides {
			fmt.Fprintf(table, "  %s\tIMAP %s\tLMTP %s\tadmin http://%s\tpid %d\n",
				s.name, s.config.IMAP.Listen.Port(), s.config.LMTP.Listen.Port(), s.config.Admin.Listen.Port(), s.pid.Load())
		}
	}
	table.Flush()
	fmt.Fprintf(opts.Out, "  The stand-in, at %s, has a second copy of what a side takes while its peer is away.\n", standIn)
	if f != nil {
		f.describe(opts.Out)
	}
	a, b := pairs[0].sides[0], pairs[0].sides[1]
	fmt.Fprintf(opts.Out, `
Log in as %[1]s with the password %[2]s (no TLS, on this machine only).
So can u1 and u2, and all three share a mailbox: log in as %[3]s*%[1]s.

Open the console, where you can cut the link and watch a merge:

  %[8]s

Or try this in another terminal:

  # See how the pair stands.
  %[9]s status --config %[10]s
  # Read a message on side a.
  curl -u %[1]s:%[2]s 'imap://%[4]s/INBOX;MAILINDEX=1'
  # Flag it on a, and see the flag on b, under the same UID.
  curl -u %[1]s:%[2]s imap://%[4]s/INBOX -X 'STORE 1 +FLAGS (\Flagged)'
  curl -u %[1]s:%[2]s imap://%[5]s/INBOX -X 'UID FETCH 1:* FLAGS'
  # Crash side a. Side b carries on; a is started again in %[7]v, and catches up.
  kill -9 %[6]d

Ctrl-C stops everything.
`, user(0), password, shared, a.config.IMAP.Listen.Port(), b.config.IMAP.Listen.Port(), a.pid.Load(), restartAfter,
		console.Link(a.config.Admin.Listen.Port(), token), command(), a.configFile())
}

// command is how to run this program again. Under `go run` its own path is a long one, in Go's cache.
func command() string {
	if strings.Contains(os.Args[0], "go-build") {
		return "go run ./cmd/twinbox"
	}
	return os.Args[0]
}
