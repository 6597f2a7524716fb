// Package hosts runs a fleet of hosts on this machine, each with its agent in a network namespace of its own. The directory, the healer
// and a router are in the caller's, which must be from sites.Enclose. It sets them up with the twinbox program's own commands.
package hosts

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/embedded"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/front"
	"twinbox.dev/twinbox/internal/lab/sites"
)

// Options describe a fleet.
type Options struct {
	Dir, Program string
	Env          []string
	Hosts        int // they go to the two sites in turn
	Pairs        int
	Grace        time.Duration
	Settings     string // more TOML for `twinbox fleet settings`
}

// Sites are the two that hosts go to.
var Sites = [2]string{"east", "west"}

// A Fleet is not safe for concurrent use, but its Board and Net are.
type Fleet struct {
	fleet.Directory
	Net    *sites.Switch
	Hosts  []*Host
	Router *front.Router
	Board  *directory.Board
	// Env is that of the operator's commands.
	Env []string

	opts      Options
	healer    *exec.Cmd // nil while it is stopped
	stopBoard func()
}

// New returns once the hosts run and the pairs have been added. Those need not be up yet.
func New(ctx context.Context, opts Options) (_ *Fleet, err error) {
	f := &Fleet{opts: opts, stopBoard: func() {}}
	if f.Net, err = sites.NewSwitch(); err != nil {
		return nil, err
	}
	if err := f.start(ctx); err != nil {
		f.Close()
		return nil, fmt.Errorf("%w\n%s", err, f.Logs(2000))
	}
	return f, nil
}

func (f *Fleet) path(names ...string) string {
	return filepath.Join(append([]string{f.opts.Dir}, names...)...)
}

func (f *Fleet) start(ctx context.Context) error {
	if err := f.found(ctx); err != nil {
		return err
	}
	if err := f.StartHealer(); err != nil {
		return err
	}
	for i := range f.opts.Hosts {
		if _, err := f.AddHost(ctx, Sites[i%len(Sites)]); err != nil {
			return err
		}
	}
	if err := Await(ctx, f.Board, AllAlive(f.opts.Hosts)); err != nil {
		return err
	}
	for i := range f.opts.Pairs {
		if _, err := f.Run(ctx, "", "pair", "add", "--no-wait", fleet.PairName(i)); err != nil {
			return err
		}
	}
	var err error
	f.Router, err = front.StartRouter(ctx, f.Command(context.Background(), "route"))
	return err
}

// found starts the directory, with TLS and roles, and gives it the settings.
func (f *Fleet) found(ctx context.Context) error {
	keys := authority.Folder(f.path("keys"))
	f.Member = embedded.Options{Dir: f.path("directory"), Listen: f.Net.Services + ":2379", TLS: transport.TLSInfo{ClientCertAuth: true,
		CertFile: keys.Path(authority.MemberFile), KeyFile: keys.Path(authority.MemberKeyFile), TrustedCAFile: keys.Path(authority.CAFile)}}
	f.Env = slices.Concat(os.Environ(), f.opts.Env, []string{"TWINBOX_FLEET=" + string(keys), "TWINBOX_DIRECTORY=https://" + f.Member.Listen})
	if _, err := f.Run(ctx, "", "fleet", "certificates", f.Net.Services); err != nil {
		return err
	}
	if err := f.StartDirectory(); err != nil {
		return err
	}
	token, err := f.Run(ctx, "", "fleet", "init", "--allow", f.Net.Network)
	if err != nil {
		return err
	}
	root, err := keys.As(directory.RootUser)
	if err := errors.Join(err, os.WriteFile(f.path("token"), []byte(token), 0o600)); err != nil {
		return err
	}
	f.Env = append(f.Env, "TWINBOX_TOKEN_FILE="+keys.Path(authority.OperatorFile),
		"TWINBOX_DIRECTORY_CA="+root.CAFile, "TWINBOX_DIRECTORY_CERT="+root.CertFile, "TWINBOX_DIRECTORY_KEY="+root.KeyFile)
	first, err := f.Run(ctx, "", "fleet", "settings")
	if err != nil {
		return err
	}
	settings := fmt.Sprintf("grace = %q\nimap.plain_from = [%q]\n%s\n%s", f.opts.Grace, f.Net.Network, f.opts.Settings, first)
	if _, err := f.Run(ctx, settings, "fleet", "settings", "-"); err != nil {
		return err
	}
	f.Board, f.stopBoard, err = Follow(root)
	return err
}

// Follow returns a board that follows a directory until it is stopped.
func Follow(where config.Directory) (_ *directory.Board, stop func(), _ error) {
	client, err := directory.Open(where)
	if err != nil {
		return nil, func() {}, err
	}
	board := client.Board(slog.New(slog.DiscardHandler))
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() { board.Run(ctx) })
	return board, func() {
		cancel()
		following.Wait()
		client.Close()
	}, nil
}

// Command returns one of the operator's.
func (f *Fleet) Command(ctx context.Context, args ...string) *exec.Cmd {
	cmd := exec.CommandContext(ctx, f.opts.Program, args...)
	cmd.Env = f.Env
	return cmd
}

// Run runs such a command, and returns its standard output.
func (f *Fleet) Run(ctx context.Context, input string, args ...string) (string, error) {
	cmd := f.Command(ctx, args...)
	cmd.Stdin = strings.NewReader(input)
	return output(cmd, cmd.Start)
}

func output(cmd *exec.Cmd, start func() error) (string, error) {
	var out, complaints strings.Builder
	cmd.Stdout, cmd.Stderr = &out, &complaints
	err := start()
	if err == nil {
		err = cmd.Wait()
	}
	if err != nil {
		err = fmt.Errorf("%s: %w\n%s%s", strings.Join(cmd.Args, " "), err, &out, &complaints)
	}
	return out.String(), err
}

// background starts a program that writes to a log.
func background(cmd *exec.Cmd, log string, start func() error) error {
	out, err := os.OpenFile(log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer out.Close()
	cmd.Stdout, cmd.Stderr = out, out
	return start()
}

// HealerAddress is where that serves Prometheus.
func (f *Fleet) HealerAddress() string { return f.Net.Services + ":7090" }

// StartHealer runs `twinbox fleet serve`.
func (f *Fleet) StartHealer() error {
	cmd := f.Command(context.Background(), "fleet", "serve", "--http", f.HealerAddress(), "--allow", f.Net.Network)
	err := background(cmd, f.path("healer.log"), func() error { return f.Net.Start(cmd) })
	if err == nil {
		f.healer = cmd
	}
	return err
}

// KillHealer undoes StartHealer.
func (f *Fleet) KillHealer() {
	if f.healer != nil {
		_ = f.healer.Process.Kill() // it may have ended
		_ = f.healer.Wait()         // its log says how
		f.healer = nil
	}
}

// Logs returns the last so many bytes of every log.
func (f *Fleet) Logs(tail int) string {
	var all strings.Builder
	for _, pattern := range []string{"*.log", "*/state/sides/*/*log"} {
		paths, _ := filepath.Glob(f.path(pattern)) // the pattern is good
		for _, path := range paths {
			text, _ := os.ReadFile(path) // it may have been wiped since
			fmt.Fprintf(&all, "%s:\n%s\n", path, text[max(0, len(text)-tail):])
		}
	}
	return all.String()
}

// Close kills all that runs.
func (f *Fleet) Close() {
	if f.Router != nil {
		f.Router.Close()
	}
	f.KillHealer()
	for _, h := range f.Hosts {
		h.Crash()
	}
	f.stopBoard()
	f.StopDirectory()
	f.Net.Close()
}
