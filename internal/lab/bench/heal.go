package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/load"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/sites"
)

// heal is `twinlab bench heal`: the steps of HealSteps, on a fleet that it starts on this machine.
type heal struct {
	Hosts   int     `default:"8" help:"How many hosts, in two sites."`
	Pairs   int     `default:"16" help:"How many pairs."`
	PairMiB float64 `name:"pair-mib" default:"8" help:"The mean of their mail. Some have several times as much as others."`
	HostMiB float64 `name:"host-mib" default:"300" help:"The same again, for only the pairs of the host that is destroyed or drained."`
	Package string  `type:"existingfile" placeholder:"PATH" help:"For an upgrade: a twinbox program of another version."`
	Keep    string  `placeholder:"DIR" help:"Save the results and the logs in this new folder."`
	healEvent
	healTraffic
}

// The events.
const (
	destroyEvent = "destroy"
	drainEvent   = "drain"
	upgradeEvent = "upgrade"
	siteEvent    = "site"
)

// healEvent is what happens to the fleet.
type healEvent struct {
	Event string        `enum:"destroy,drain,upgrade,site" default:"destroy" help:"A host is destroyed, or drained; or all are upgraded; or a site is silent for three graces."`
	Grace time.Duration `default:"10s" help:"The fleet's: how long a host is silent before its sides are replaced."`
}

// margin is how long the load runs before the event, and after it is over.
const margin = 8 * time.Second

// A healTrial is one run of it.
type healTrial struct {
	*heal
	fleet    *hosts.Fleet
	site     *healSite
	opts     Options
	progress io.Writer
	report   healReport
}

func (h *heal) run(ctx context.Context, o Options, out, progress io.Writer) (err error) {
	if h.Event == upgradeEvent && h.Package == "" {
		return errors.New("an upgrade needs --package")
	}
	if o.Server == "" {
		if o.Server, err = pair.FindProgram(ctx, o.Dir); err != nil {
			return err
		}
	}
	if installed := filepath.Join(o.Dir, "installed"); h.Event == upgradeEvent {
		if err := install(o.Server, installed); err != nil {
			return err
		}
		o.Server = installed
	}
	o.RoundTrip, o.LinkMbit = cmp.Or(o.RoundTrip, 20*time.Millisecond), cmp.Or(o.LinkMbit, 200)
	fmt.Fprintf(progress, "starting %d pairs on %d hosts\n", h.Pairs, h.Hosts)
	starting, cancel := context.WithTimeout(ctx, o.Patience)
	defer cancel()
	f, err := hosts.New(starting, hosts.Options{Dir: o.Dir, Program: o.Server, Hosts: h.Hosts, Pairs: h.Pairs, Grace: h.Grace, Settings: o.Config})
	if err != nil {
		return err
	}
	defer f.Close()
	t := &healTrial{heal: h, fleet: f, opts: o, progress: progress,
		site:   &healSite{dir: filepath.Join(o.Dir, "results"), board: f.Board, route: f.Router, twinbox: f.Command, parts: 1, patience: o.Patience},
		report: healReport{healEvent: h.healEvent, LinkMbit: o.LinkMbit}}
	err = t.play(ctx)
	if h.Keep != "" {
		err = errors.Join(err, os.CopyFS(h.Keep, os.DirFS(t.site.dir)), os.WriteFile(filepath.Join(h.Keep, "logs"), []byte(f.Logs(mebibyte)), 0o644))
	}
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "seed=%d at=%.3f ", o.Seed, t.report.At)
	return t.report.print(t.site.dir, out, progress)
}

func (t *healTrial) play(ctx context.Context) error {
	f := t.fleet
	if err := t.site.await(ctx, hosts.AllSafe()); err != nil {
		return err
	}
	fmt.Fprintln(t.progress, "filling them")
	fill := healFill{Accounts: 20, MiB: t.PairMiB, Mean: t.opts.Mean, Seed: t.opts.Seed}
	if err := t.site.fill(ctx, fill); err != nil {
		return err
	}
	if t.Event == destroyEvent || t.Event == drainEvent {
		t.report.Host = []string{fullest(f.Board.View().Fleet)}
		fill.MiB, fill.Host = t.HostMiB, t.report.Host
		if err := t.site.fill(ctx, fill); err != nil {
			return err
		}
	}
	line := sites.Line{RoundTrip: t.opts.RoundTrip, Mbit: t.opts.LinkMbit, Queue: 50 * time.Millisecond}
	f.Net.Set(line)
	if err := t.underLoad(ctx); err != nil {
		return err
	}
	fmt.Fprintln(t.progress, "checking each side alone")
	f.Net.Set(sites.Line{})
	f.Part()
	if err := t.site.check(ctx); err != nil {
		return err
	}
	for _, h := range f.Hosts {
		h.Kill()
	}
	f.Net.Heal()
	f.Net.Set(line)
	return t.copy(ctx)
}

// install replaces a program as a package would.
func install(program, path string) error {
	text, err := os.ReadFile(program)
	if err == nil {
		err = os.WriteFile(path+".new", text, 0o755)
	}
	if err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// fullest returns the host with the most sides.
func fullest(f healing.Fleet) string {
	return slices.MaxFunc(slices.Sorted(maps.Keys(f.Hosts)), func(x, y string) int {
		return len(f.Hosts[x].Report.Copies) - len(f.Hosts[y].Report.Copies)
	})
}

// onHosts runs one of HealSteps on every host that is left.
func (t *healTrial) onHosts(ctx context.Context, step string, args ...string) error {
	self, err := os.Executable()
	if err != nil {
		return err
	}
	var all errgroup.Group
	for _, h := range t.fleet.Hosts {
		if t.Event == siteEvent || t.Event == destroyEvent && slices.Contains(t.report.Host, h.Name) {
			continue
		}
		all.Go(func() error {
			cmd := h.Command(ctx, self, append([]string{"heal", step, "--dir", t.site.dir, "--name", h.Name}, args...)...)
			if step == "copy" {
				cmd.Args = append(cmd.Args, "--volume", h.Volume)
			}
			cmd.Stderr, cmd.Cancel = t.progress, func() error { return cmd.Process.Signal(os.Interrupt) }
			if err := h.Start(cmd); err != nil {
				return err
			}
			if err := cmd.Wait(); !cmd.ProcessState.Success() {
				return fmt.Errorf("%s on %s: %w", step, h.Name, err)
			}
			return nil
		})
	}
	return all.Wait()
}

// underLoad plays the event, and returns with the pairs safe and at rest.
func (t *healTrial) underLoad(ctx context.Context) error {
	running, stop := context.WithCancel(ctx)
	var beside sync.WaitGroup
	var errs [4]error
	beside.Go(func() { errs[0] = t.site.load(running, t.healTraffic) })
	beside.Go(func() { errs[1] = t.site.watch(running, false) })
	beside.Go(func() { errs[2] = t.onHosts(running, "sample", "--cores", "1") })
	if errs[3] = load.Sleep(ctx, margin); errs[3] == nil {
		t.report.At = float64(time.Now().UnixMicro()) / 1e6
		if errs[3] = t.strike(ctx); errs[3] == nil {
			t.report.Until = float64(time.Now().UnixMicro()) / 1e6
			errs[3] = load.Sleep(ctx, margin)
		}
	}
	stop()
	beside.Wait()
	if err := errors.Join(errs[:]...); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, t.opts.Patience)
	defer cancel()
	return t.fleet.AwaitSettled(ctx)
}

// strike returns when the event is over.
func (t *healTrial) strike(ctx context.Context) (err error) {
	f := t.fleet
	fmt.Fprintln(t.progress, t.Event, t.report.Host)
	copying := time.Duration(t.HostMiB * float64(t.Pairs) * 8 / t.opts.LinkMbit * float64(time.Second))
	ctx, cancel := context.WithTimeout(ctx, 4*t.Grace+copying+time.Duration(t.Hosts)*t.opts.Patience/4)
	defer cancel()
	switch t.Event {
	case destroyEvent:
		err = f.Host(t.report.Host[0]).Destroy()
	case drainEvent:
		_, err = f.Run(ctx, "", "host", "drain", t.report.Host[0])
	case upgradeEvent:
		err = t.upgrade(ctx)
	case siteEvent:
		var silent []*hosts.Host
		for _, h := range f.Hosts {
			if h.SiteName == hosts.Sites[1] {
				silent, t.report.Host = append(silent, h), append(t.report.Host, h.Name)
				f.Net.Unplug(h.Host, true)
			}
		}
		err = load.Sleep(ctx, 3*t.Grace)
		for _, h := range silent {
			f.Net.Unplug(h.Host, false)
		}
		return cmp.Or(err, hosts.Await(ctx, f.Board, hosts.AllSafe()))
	}
	return cmp.Or(err, hosts.Await(ctx, f.Board, hosts.AllSafe(t.report.Host...)))
}

// upgrade fails unless every host has gone from one version to another.
func (t *healTrial) upgrade(ctx context.Context) error {
	allRun := func(installed bool) error {
		return hosts.Await(ctx, t.fleet.Board, func(f healing.Fleet) error {
			for _, h := range f.Hosts {
				if h.Runs(h.Report.Installed) != installed {
					return fmt.Errorf("%s runs %s, and has %s installed", h.Name, h.Report.Version, h.Report.Installed)
				}
			}
			return nil
		})
	}
	if err := install(t.Package, t.opts.Server); err != nil {
		return err
	}
	if err := allRun(false); err != nil {
		return err
	}
	if _, err := t.fleet.Run(ctx, "", "fleet", "upgrade"); err != nil {
		return err
	}
	return allRun(true)
}

// copy times a plain copy along the ways that the healing took, with nothing else running.
func (t *healTrial) copy(ctx context.Context) error {
	found, err := readResults(t.site.dir)
	ways := found.ways()
	if err != nil || len(ways) == 0 {
		return err
	}
	fmt.Fprintln(t.progress, "timing a plain copy of the same bytes:", ways)
	return t.onHosts(ctx, "copy", "--ways", ways.String(), "--start-at", strconv.FormatInt(time.Now().Unix()+3, 10))
}
