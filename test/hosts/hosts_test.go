// Package hosts_test runs an operator's commands on a real fleet of hosts.
package hosts_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sites"
)

const (
	name     = "p0000"
	patience = 3 * time.Minute
)

var errNetwork error

func TestMain(m *testing.M) {
	errNetwork = sites.Enclose()
	os.Exit(m.Run())
}

type fleet struct {
	*hosts.Fleet
	t       *testing.T
	program string
}

func install(t *testing.T, program, path string) {
	must.Succeed(t, errors.Join(os.Symlink(program, path+".new"), os.Rename(path+".new", path)))
}

// start returns four hosts with one pair.
func start(t *testing.T, grace time.Duration) fleet {
	if errNetwork != nil {
		pairtest.Lack(t, "%v", errNetwork)
	}
	t.Parallel()
	program := filepath.Join(t.TempDir(), "twinbox")
	install(t, pairtest.Program(t), program)
	f := fleet{must.Get(hosts.New(t.Context(), hosts.Options{Dir: t.TempDir(), Program: program, Env: []string{pair.NoDiskWarning},
		Hosts: 4, Pairs: 1, Grace: grace}))(t), t, program}
	t.Cleanup(func() {
		if t.Failed() {
			t.Log(f.Logs(3000))
		}
		f.Close()
	})
	return f
}

func (f fleet) run(command string) (string, error) {
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	return f.Run(ctx, "", strings.Fields(command)...)
}

func (f fleet) do(format string, args ...any) string {
	f.t.Helper()
	return must.Get(f.run(fmt.Sprintf(format, args...)))(f.t)
}

func (f fleet) refuses(why, format string, args ...any) {
	f.t.Helper()
	if out, err := f.run(fmt.Sprintf(format, args...)); err == nil || !strings.Contains(err.Error(), why) {
		f.t.Fatalf("%s: %v, and not %q\n%s", fmt.Sprintf(format, args...), err, why, out)
	}
}

func (f fleet) await(condition func(healing.Fleet) error) {
	f.t.Helper()
	ctx, cancel := context.WithTimeout(f.t.Context(), patience)
	defer cancel()
	must.Succeed(f.t, hosts.Await(ctx, f.Board, condition))
}

func (f fleet) awaitHost(name, what string, so func(healing.Host) bool) {
	f.t.Helper()
	f.await(func(now healing.Fleet) error {
		if !so(now.Hosts[name]) {
			return fmt.Errorf("%s is not %s: %+v", name, what, now.Hosts[name])
		}
		return nil
	})
}

func (f fleet) side(s mailbox.Side) *hosts.Host {
	f.await(hosts.AllSafe())
	return f.Host(f.Board.View().Pairs[name].Order.Hosts[s])
}

// neighbour returns the other host of one's site.
func (f fleet) neighbour(h *hosts.Host) *hosts.Host {
	for _, other := range f.Hosts {
		if other != h && other.SiteName == h.SiteName {
			return other
		}
	}
	return nil
}

func isAway(h healing.Host) bool { return h.Pulse != healing.Alive }

func TestAHostIsStoppedDrainedAndRemoved(t *testing.T) {
	f := start(t, time.Hour)
	a, b := f.side(mailbox.A), f.side(mailbox.B)
	f.refuses("no such host", "host ok-to-stop nobody")
	f.refuses("of both sides", "pair add other one-host")
	f.refuses("in another site", "side move %s b --to %s", name, f.neighbour(a).Name)
	f.refuses("drain it instead", "host lost %s --yes", b.Name)
	f.refuses("still has a part", "host remove %s", b.Name)
	f.refuses("no former machine", "side discard %s %s --yes", name, b.Name)

	f.do("host stop %s --for 1h", b.Name)
	f.refuses("which is being stopped", "host stop %s --for 1h", a.Name)
	b.Crash()
	f.refuses("must not be stopped", "host ok-to-stop %s", a.Name)
	f.awaitHost(b.Name, "away", isAway)
	must.Succeed(t, b.StartAgent())
	f.await(hosts.AllSafe())
	must.Eventually(t, func() error {
		_, err := f.run("host ok-to-stop " + a.Name)
		return err
	})

	f.do("host drain %s", b.Name)
	if left, _ := filepath.Glob(filepath.Join(b.Volume, name)); len(left) > 0 || f.side(mailbox.B) != f.neighbour(b) {
		t.Fatalf("it has kept %v:\n%s", left, f.do("host list"))
	}
	f.refuses("no host can take", "host drain %s", f.neighbour(b).Name)
	f.do("host resume %s", b.Name)
	f.do("side move %s a", name)
	a.Crash()
	f.awaitHost(a.Name, "away", isAway)
	f.do("host lost %s --yes", a.Name)
	must.Eventually(t, func() error {
		_, err := f.run("host remove " + a.Name)
		return err
	})
	if list := f.do("host list"); strings.Contains(list, a.Name) || !strings.Contains(list, b.Name) {
		t.Error(list)
	}
}

// The script in the package's place only claims another version, so the first host never comes to run that.
func TestAnUpgradeStopsAtTheFirstTroubleAndResumes(t *testing.T) {
	f := start(t, time.Hour)
	program, liar := pairtest.Program(t), filepath.Join(t.TempDir(), "liar")
	script := fmt.Sprintf("#!/bin/sh\nif [ \"$1\" = version ]; then echo twinbox 99.0.0; else exec %s \"$@\"; fi\n", program)
	must.Succeed(t, os.WriteFile(liar, []byte(script), 0o755))
	awaitNews := func(lies bool) {
		for _, h := range f.Hosts {
			f.awaitHost(h.Name, "aware of it", func(h healing.Host) bool { return h.Report.Installed != "" && (h.Report.Installed == "99.0.0") == lies })
		}
	}
	install(t, liar, f.program)
	awaitNews(true)
	first := f.Hosts[0]
	f.refuses("stopped at "+first.Name, "fleet upgrade --patience 5s")
	for name, h := range f.Board.View().Hosts {
		if name != first.Name && h.Wish != (healing.Wish{}) {
			t.Errorf("it has gone on to %s", name)
		}
	}
	install(t, program, f.program)
	awaitNews(false)
	if out := f.do("fleet upgrade"); !strings.HasPrefix(out, first.Name+" runs") || !strings.Contains(out, "on 4 hosts") {
		t.Error(out)
	}
}

func TestARemovedPairIsWipedAndItsNameIsFree(t *testing.T) {
	f := start(t, time.Hour)
	a, b := f.side(mailbox.A), f.side(mailbox.B)
	f.do("pair remove %s", name)
	for _, h := range []*hosts.Host{a, b} {
		f.awaitHost(h.Name, "empty", func(h healing.Host) bool { return len(h.Report.Copies) == 0 })
	}
	f.do("pair add %s", name)
}

func TestASideThatHangsIsReplacedAndKeptUntilItIsDiscarded(t *testing.T) {
	f := start(t, 3*time.Second)
	b := f.side(mailbox.B)
	pid := must.Get(strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(b.State, "sides", name, "pid")))(t)))))(t)
	must.Succeed(t, syscall.Kill(pid, syscall.SIGSTOP))
	f.await(hosts.AllSafe(b.Name))
	if list := f.do("host list"); !strings.Contains(list, "side discard") {
		t.Error(list)
	}
	f.do("side discard %s %s --yes", name, b.Name)
	must.Await(t, "the wiping", func() bool { return strings.Contains(f.Logs(1<<20), "wiping a copy") })
	_ = syscall.Kill(pid, syscall.SIGKILL) // as the agent does, after a while
	f.awaitHost(b.Name, "empty", func(h healing.Host) bool { return len(h.Report.Copies) == 0 })
}

func TestAPairWithNoSurvivorGoesOnOnlyOnAPersonsWord(t *testing.T) {
	f := start(t, 3*time.Second)
	a, b := f.side(mailbox.A), f.side(mailbox.B)
	b.Crash()
	data := filepath.Join(b.Volume, name)
	must.Succeed(t, errors.Join(a.Destroy(), os.RemoveAll(data), os.Mkdir(data, 0o700), b.StartAgent()))
	f.awaitHost(b.Name, "running without its mail", func(h healing.Host) bool {
		return h.Report.Copies[name].Peer == healing.Unheard && !h.Report.Copies[name].Sound
	})
	must.Await(t, "a page", func() bool { return strings.Contains(f.do("fleet plan"), "no side that runs") })
	if seed := f.Board.View().Pairs[name].Order.Seed; seed.Host != "" {
		t.Fatalf("an empty disk is copied to %s", seed.Host)
	}
	must.Get(b.Run(t.Context(), pairtest.Program(t), "resume", "--yes", "--config", filepath.Join(b.State, "sides", name, "twinbox.toml")))(t)
	f.await(hosts.AllSafe(a.Name))

	f.do("pair vacate %s a b --force", name)
	if plan := f.do("fleet plan"); !strings.HasPrefix(plan, "0 pairs") {
		t.Error(plan)
	}
}

// As docs/runbook/lose-a-site.md has it.
func TestASiteIsLostWithTheDirectory(t *testing.T) {
	f := start(t, 3*time.Second)
	a, b := f.side(mailbox.A), f.side(mailbox.B)
	must.Succeed(t, f.SnapshotDirectory())
	must.Succeed(t, b.Destroy())
	must.Succeed(t, f.neighbour(b).Destroy())
	must.Succeed(t, f.RestoreDirectory())
	f.awaitHost(a.Name, "back", func(h healing.Host) bool { return h.Pulse == healing.Alive && f.Board.View().Pairs[name].Entry.Doubted })
	f.awaitHost(f.neighbour(a).Name, "back", func(h healing.Host) bool { return h.Pulse == healing.Alive })
	must.Await(t, "a page for the site", func() bool { return strings.Contains(f.do("fleet plan"), "NEEDS YOU: site "+b.SiteName) })
	f.refuses("add --force", "host lost --site %s --yes", b.SiteName)
	f.do("host lost --site %s --yes --force", b.SiteName)
	f.await(hosts.AllSafe(b.Name))
	if now := f.side(mailbox.B); now != f.neighbour(a) {
		t.Errorf("side b is on %s", now.Name)
	}
	must.Get(f.AddHost(t.Context(), "north"))(t)
	f.await(func(now healing.Fleet) error {
		if on := now.Pairs[name].Order.Hosts; now.Hosts[on[0]].Report.Site == now.Hosts[on[1]].Report.Site {
			return fmt.Errorf("the pair is still on %v", on)
		}
		return hosts.AllSafe()(now)
	})
}
