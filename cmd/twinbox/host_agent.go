package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/authority"
	"twinbox.dev/twinbox/internal/node"
	hostagent "twinbox.dev/twinbox/internal/ops/agent"
	"twinbox.dev/twinbox/internal/ops/seed"
	"twinbox.dev/twinbox/internal/server"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// hostAgentCommands are those that run on the host itself.
type hostAgentCommands struct {
	Join  hostJoinCommand  `cmd:"" help:"On a machine, join a fleet with its token. Repeat it, with the agent stopped, to add a volume."`
	Run   hostRunCommand   `cmd:"" help:"Run this machine's agent in the foreground."`
	Adopt hostAdoptCommand `cmd:"" help:"Give this host a side that was set up by hand. Stop both it and the agent first."`
	Side  hostSideCommand  `cmd:"" hidden:"" help:"Run one of this machine's copies: as a seed, and then as a side."`
	Lend  hostLendCommand  `cmd:"" hidden:"" help:"Let a pair read the stand-in folder of a former machine that can't run."`
	Try   hostTryCommand   `cmd:"" hidden:"" help:"Fail if a copy could not start with the configuration on standard input."`
}

type stateFlag struct {
	State string `default:"/var/lib/twinbox-host" placeholder:"DIR" env:"TWINBOX_STATE" help:"The host's keys and witnesses, on another disk than its volumes (${default})."`
}

type hostJoinCommand struct {
	stateFlag
	TokenFile string      `required:"" placeholder:"FILE" help:"What \"twinbox fleet init\" has printed, or - for standard input."`
	Site      string      `required:"" placeholder:"NAME" help:"Its building or zone. A pair's sides are put in two."`
	Volume    []string    `required:"" sep:"none" placeholder:"DIR" help:"An empty folder on a disk for mail. Name each."`
	Name      string      `placeholder:"NAME" help:"Its name in the fleet, if not the machine's."`
	Metadata  string      `xor:"fast" placeholder:"DIR" help:"A folder on a fast disk, for all but the messages' bodies."`
	Hot       string      `xor:"fast" placeholder:"DIR" help:"The same, and for mail that is younger than cold_after too. The volumes get the rest."`
	Address   string      `placeholder:"HOST" help:"The name or address at which others reach it, if not its name."`
	Listen    string      `placeholder:"IP" help:"The only address to listen at."`
	Ports     string      `placeholder:"FIRST-LAST" help:"Two, and eight for each side that it may have (7100-7293, for 24)."`
	Memory    config.Size `placeholder:"SIZE" help:"For all its sides together, if not nine tenths of the machine's."`
	Runner    string      `default:"systemd" enum:"systemd,children" help:"Run each side as a unit of systemd with its own user, or as children of the agent, which can read each other's keys (${default})."`
	// SystemDisk lets a host with one disk join; it gains no speed. It is off because a bare mount point looks the same, and that disk's loss takes the witnesses too.
	// See journal/bugs/PB8-a-host-joins-on-a-disk-that-is-not-mounted.md.
	SystemDisk bool `help:"Take a volume that is on the state's file system."`
}

func (c hostJoinCommand) Run() error {
	ctx, stop := untilSignal()
	defer stop()
	read := os.ReadFile
	if c.TokenFile == "-" {
		read = func(string) ([]byte, error) { return io.ReadAll(os.Stdin) }
	}
	text, err := read(c.TokenFile)
	if err != nil {
		return fmt.Errorf("reading the token: %w", err)
	}
	token, err := authority.ParseToken(string(text), time.Now())
	if err != nil {
		return err
	}
	machine, _ := os.Hostname() // Join refuses an empty name
	h := hostagent.Host{Name: cmp.Or(c.Name, strings.ToLower(machine)), Site: c.Site, Volumes: c.Volume, Runner: c.Runner,
		Metadata: cmp.Or(c.Metadata, c.Hot), Hot: c.Hot != "", Address: c.Address, Listen: c.Listen, Memory: int64(c.Memory), SystemDisk: c.SystemDisk}
	if c.Ports != "" {
		from, to, _ := strings.Cut(c.Ports, "-")
		first, err := strconv.Atoi(from)
		last, lastErr := strconv.Atoi(to)
		if h.Port, h.Sides = first, hostagent.SidesIn(last-first+1); err != nil || lastErr != nil || first < 1 || h.Sides < 1 {
			return errors.New("--ports must be a range of ten or more, such as 7100-7293")
		}
	}
	if err := hostagent.Join(ctx, c.State, token, h); err != nil {
		return err
	}
	for _, path := range append(c.Volume, h.Metadata) {
		if path != "" && hostagent.State(c.State).SharesDisk(path) {
			fmt.Fprintf(os.Stderr, "Warning: %s is on the same file system as %s, so its mail would lie beside the witnesses. If its disk is not mounted, mount it, and join again.\n", path, c.State)
		}
	}
	next := "systemctl enable --now twinbox-host"
	if c.Runner == hostagent.Children {
		next = "twinbox host run --state " + c.State
	}
	fmt.Printf("%s has joined. Start its agent: %s\n", h.Name, next)
	return nil
}

type hostRunCommand struct {
	stateFlag
	lifelineFlag
}

func (c hostRunCommand) Run() error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // it has nothing to reload
	log, flush := serviceLog()
	defer flush()
	ctx, stop := untilSignal()
	defer stop()
	c.atEOF(stop)
	program, err := installedProgram()
	if err != nil {
		return err
	}
	err = hostagent.Run(ctx, hostagent.Options{State: c.State, Program: program, Version: version(), Log: log})
	if !errors.Is(err, hostagent.ErrUpgraded) {
		return err
	}
	flush()
	return syscall.Exec(program, os.Args, os.Environ())
}

// installedProgram follows no link, as an upgrade may be one that leads elsewhere.
func installedProgram() (string, error) {
	path, err := exec.LookPath(os.Args[0])
	if err != nil {
		return os.Executable()
	}
	return filepath.Abs(path)
}

type hostSideCommand struct {
	lifelineFlag
	Home        string `arg:"" help:"Its folder in the host's state."`
	DiskWarning uint   `default:"80" env:"TWINBOX_DISK_WARNING" hidden:""`
}

// seedPatience is short, as each new try finds out where the other side now is.
const seedPatience = 5 * time.Second

func (c hostSideCommand) Run() error {
	home := hostagent.Home(c.Home)
	take := func(ctx context.Context, report func(seed.Progress)) error {
		settings, err := config.Load(home.Config())
		if err != nil {
			return err
		}
		o, err := seedOptions(ctx, settings)
		if err == nil {
			o.Follow, o.Patience, o.Report = true, seedPatience, report
			_, err = seed.Take(ctx, o)
		}
		return err
	}
	serve := serveCommand{configFlag: configFlag{home.Config()}, lifelineFlag: c.lifelineFlag, DiskWarning: c.DiskWarning}
	return serve.run(func(ctx context.Context) bool {
		home.WhileSeed(ctx, version(), take)
		return ctx.Err() == nil
	})
}

type hostLendCommand struct {
	lifelineFlag
	Home string `arg:"" help:"Its folder in the host's state."`
}

func (c hostLendCommand) Run() error {
	signal.Notify(make(chan os.Signal, 1), syscall.SIGHUP) // each try reads the configuration
	log, flush := serviceLog()
	defer flush()
	ctx, stop := untilSignal()
	defer stop()
	c.atEOF(stop)
	complaints, home := rate.Sometimes{Interval: time.Minute}, hostagent.Home(c.Home)
	for ok := true; ok; ok = sleep.For(ctx, seedPatience) {
		if err := lend(ctx, home); err != nil && ctx.Err() == nil {
			complaints.Do(func() { log.Warn("can't lend the stand-in folder to the pair yet", "error", err) })
		}
	}
	return nil
}

func lend(ctx context.Context, home hostagent.Home) error {
	if !home.HasStreams() {
		return nil
	}
	settings, err := config.Load(home.Config())
	if err != nil {
		return err
	}
	keys, err := settings.Peer.Keys()
	if err != nil {
		return err
	}
	peer, _ := locatePeer(ctx, settings)
	return node.LendStandIn(ctx, node.Options{Side: settings.Side(), FS: vfs.Default, Witness: settings.Witness, Keys: func() []string { return keys },
		PeerAddress: peer, StandIns: node.StandIns{FolderBudget: int64(settings.StandInFolderSize)}})
}

type hostTryCommand struct {
	Home string `arg:"" help:"Its folder in the host's state."`
}

func (c hostTryCommand) Run() error {
	text, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	settings, err := hostagent.Home(c.Home).ForTrial(text)
	if err == nil {
		_, err = server.New(settings, version(), io.Discard)
	}
	return err
}
