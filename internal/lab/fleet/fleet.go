// Package fleet runs several pairs of real processes on this machine, with a directory.
// It sets them up as an operator would, with the twinbox program's own commands.
package fleet

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// PairName names the i'th pair, from zero.
func PairName(i int) string { return fmt.Sprintf("p%04d", i) }

// WriteAccounts writes a passwd-file that gives each of the named pairs so many users:
// the first pair has pair.User(0) and up, and each next one goes on from there.
func WriteAccounts(w io.Writer, pairs []string, users int) error {
	for i, name := range pairs {
		var text []byte
		for u := range users {
			text = fmt.Appendf(text, "%s:{PLAIN}%s::::::pair=%s\n", pair.User(i*users+u), pair.Password, name)
		}
		if _, err := w.Write(text); err != nil {
			return err
		}
	}
	return nil
}

// Options describe a fleet. Users is for each pair, and Config for every server.
type Options struct {
	pair.Options
	Pairs int
}

// A Fleet is not safe for concurrent use, but its pairs are.
type Fleet struct {
	Directory
	Pairs []*pair.Pair
	// Endpoint is the directory's URL.
	Endpoint string

	opts  Options
	ports ports.Held
}

// New starts the directory, and enters the pairs and their users. It starts no server.
func New(ctx context.Context, opts Options) (*Fleet, error) {
	f := &Fleet{opts: opts, Directory: Directory{Member: embedded.Options{Dir: filepath.Join(opts.Dir, "directory")}}}
	if err := f.prepare(ctx); err != nil {
		f.Close()
		return nil, err
	}
	return f, nil
}

func (f *Fleet) prepare(ctx context.Context) error {
	if err := f.ports.Reserve(&f.Member.Listen); err != nil {
		return err
	}
	f.Endpoint = "http://" + f.Member.Listen
	if err := f.StartDirectory(); err != nil {
		return err
	}
	var names []string
	for i := range f.opts.Pairs {
		names = append(names, PairName(i))
		if _, err := f.AddPair(ctx); err != nil {
			return err
		}
	}
	var accounts bytes.Buffer
	_ = WriteAccounts(&accounts, names, f.opts.Users) // a buffer takes everything
	_, err := f.Run(ctx, accounts.String(), "account", "import", "-")
	return err
}

// AddPair enters one more pair, which has no accounts and is not started.
func (f *Fleet) AddPair(ctx context.Context) (*pair.Pair, error) {
	name, o := PairName(len(f.Pairs)), f.opts.Options
	o.Dir, o.Users = filepath.Join(o.Dir, name), 0
	o.Config = f.Config(len(f.Pairs))
	p, err := pair.New(o)
	if err != nil {
		return nil, err
	}
	f.Pairs = append(f.Pairs, p)
	return p, f.Enter(ctx, name, p)
}

// Enter tells the directory of a pair.
func (f *Fleet) Enter(ctx context.Context, name string, p *pair.Pair, flags ...string) error {
	ports := func(a, b string) string {
		_, a, _ = net.SplitHostPort(a)
		_, b, _ = net.SplitHostPort(b)
		return a + "," + b
	}
	add := []string{"pair", "add", name, "127.0.0.1", "127.0.0.1",
		"--imap", ports(p.A.IMAP, p.B.IMAP), "--lmtp", ports(p.A.LMTP, p.B.LMTP), "--admin", ports(p.A.Admin, p.B.Admin)}
	if strings.Contains(f.opts.Config, "pop3") || strings.Contains(f.opts.Config, "sieve") { // an older program has neither
		add = append(add, "--pop3", ports(p.A.POP3, p.B.POP3), "--sieve", ports(p.A.Sieve, p.B.Sieve))
	}
	_, err := f.Run(ctx, "", append(add, flags...)...)
	return err
}

// Config returns what the i'th pair's servers are configured with.
func (f *Fleet) Config(i int) string {
	return fmt.Sprintf("accounts = \"\"\npair = %q\ndirectory.endpoints = [%q]\n%s", PairName(i), f.Endpoint, f.opts.Config)
}

// Command returns a twinbox command that knows the directory.
func (f *Fleet) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, f.opts.Program, args...)
	cmd.Env = append(append(os.Environ(), f.opts.Env...), "TWINBOX_DIRECTORY="+f.Endpoint)
	return cmd
}

// Run runs such a command, and returns all that it printed.
func (f *Fleet) Run(ctx context.Context, input string, args ...string) (string, error) {
	cmd := f.Command(ctx, args...)
	cmd.Stdin = strings.NewReader(input)
	out, err := cmd.CombinedOutput()
	if err != nil {
		err = fmt.Errorf("twinbox %s: %w\n%s", strings.Join(args, " "), err, out)
	}
	return string(out), err
}

// Start starts every server, and waits until each greets. It may not have its accounts yet.
func (f *Fleet) Start(ctx context.Context) error {
	var starting errgroup.Group
	starting.SetLimit(8)
	for _, p := range f.Pairs {
		starting.Go(func() error { return p.Start(ctx) })
	}
	return starting.Wait()
}

// Close kills what still runs.
func (f *Fleet) Close() {
	for _, p := range f.Pairs {
		p.Close()
	}
	f.StopDirectory()
	f.ports.Release()
}
