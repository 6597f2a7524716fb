package healer_test

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log/slog"
	"maps"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/fleet/healer"
	"twinbox.dev/twinbox/internal/lab/must"
)

var full = flag.Bool("full", false, "give the test of a site 600 pairs on 60 hosts, each with a board of its own; see journal/healer.md")

const grace = 3 * time.Second

var quiet = slog.New(slog.DiscardHandler)

// fleet has a real directory and two healers. Its hosts only say what a test tells them to.
type fleet struct {
	*testing.T
	*directorytest.Directory
	board   *directory.Board
	metrics [2]*prometheus.Registry
	reports map[string]healing.Report
	stops   map[string]func()
}

func (f *fleet) background(run func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(f.Context())
	var running sync.WaitGroup
	running.Go(func() { run(ctx) })
	stop = func() { cancel(); running.Wait() }
	f.Cleanup(stop)
	return stop
}

func start(t *testing.T, hosts, pairs int) *fleet {
	t.Parallel()
	f := &fleet{T: t, Directory: directorytest.Start(t), reports: map[string]healing.Report{}, stops: map[string]func(){}}
	must.Succeed(t, directory.Root{Client: f.Client}.Found(t.Context()))
	f.board = f.Board(quiet)
	f.background(f.board.Run)
	for i := range hosts {
		name := fmt.Sprintf("h%02d", i)
		f.reports[name] = healing.Report{Site: []string{"east", "west"}[i%2], Slots: 50, Volumes: []healing.Volume{{Size: 1e15, Free: 1e15}}, Copies: map[string]healing.Copy{}}
		f.boot(name)
	}
	f.await("the hosts", func(v directory.View) bool { return count(v, healing.Alive) == hosts })
	for i := range pairs {
		f.found(fmt.Sprintf("p%03d", i), uint64(2*i+1))
	}
	f.tell(func(string, string, *healing.Copy) {})
	f.awaitAll(healing.Whole)
	for i := range f.metrics {
		f.metrics[i] = prometheus.NewRegistry()
		f.background(func(ctx context.Context) {
			healer.Run(ctx, f.Client, healer.Options{Log: quiet, Metrics: f.metrics[i]})
		})
	}
	return f
}

func (f *fleet) found(name string, machine uint64) {
	var step healing.Step
	f.await("a new pair", func(v directory.View) bool {
		if count(v, healing.Alive) < len(f.reports) { // on a starved machine a pulse may lapse, and the others would get its share
			return false
		}
		step = must.Get(v.Found(name, time.Now()))(f.T)
		return v.FoundPair(f.Context(), step) == nil
	})
	// By a view that lags, the next pair would go to the same hosts, and hear would pass this one over.
	f.await("its order", func(v directory.View) bool { return v.Pairs[name].Order.Hosts == step.Order.Hosts })
	seats, record := directory.Seats{Client: f.Client, Pair: name}, step.Record
	record.Pair, record.Term = machine, 3
	for s := range mailbox.Side(2) {
		record.Seats[s].Machine = machine + uint64(s)
		f.reports[step.Order.Hosts[s]].Copies[name] = healing.Copy{Side: s, Bytes: 1e12, State: healing.Running, Version: "1.3.0",
			Machine: record.Seats[s].Machine, Term: record.Term, Sound: true, Peer: healing.Safe}
		must.Succeed(f.T, f.Announce(f.Context(), name, s, nil))
	}
	must.Succeed(f.T, seats.Swap(f.Context(), must.Get(seats.Read(f.Context()))(f.T), seating.ToBegin, record))
}

func (f *fleet) boot(host string) {
	post := directory.Post{Client: f.Client, Host: host}
	must.Succeed(f.T, post.Report(f.Context(), f.reports[host]))
	f.stops[host] = f.background(func(ctx context.Context) {
		var parts sync.WaitGroup
		defer parts.Wait()
		if *full {
			board := f.Board(quiet)
			parts.Go(func() { board.Run(ctx) })
		}
		post.Pulse(ctx, grace, func() {}, func(error) {})
	})
}

func (f *fleet) kill(host string) {
	f.stops[host]()
	delete(f.stops, host)
}

// tell has each host that runs report, and again for each copy that a change has changed, as if they had come one by one.
func (f *fleet) tell(change func(host, pair string, c *healing.Copy)) {
	var hosts errgroup.Group
	for host := range f.stops {
		hosts.Go(func() (err error) {
			r, post := f.reports[host], directory.Post{Client: f.Client, Host: host}
			for pair, was := range maps.Clone(r.Copies) {
				c := was
				if change(host, pair, &c); c != was {
					r.Copies[pair] = c
					err = errors.Join(err, post.Report(f.Context(), r))
				}
			}
			return errors.Join(err, post.Report(f.Context(), r))
		})
	}
	must.Succeed(f.T, hosts.Wait())
}

// hear sets what the peers of some hosts' sides say.
func (f *fleet) hear(contact healing.Contact, of func(host string) bool) {
	pairs := f.board.View().Pairs
	f.tell(func(_, pair string, c *healing.Copy) {
		if of(pairs[pair].Order.Hosts[c.Side.Peer()]) {
			c.Peer = contact
		}
	})
}

func (f *fleet) await(what string, done func(directory.View) bool) (v directory.View) {
	f.Helper()
	must.Await(f.T, what, func() bool {
		v = f.board.View()
		return v.Current && done(v)
	})
	return v
}

func (f *fleet) awaitAll(want healing.Condition) {
	f.Helper()
	f.await("pairs that are "+string(want), func(v directory.View) bool {
		for _, c := range v.Plan(time.Now()).Pairs {
			if c != want {
				return false
			}
		}
		return true
	})
}

func count(v directory.View, pulse healing.Pulse) (n int) {
	for _, h := range v.Hosts {
		if h.Pulse == pulse {
			n++
		}
	}
	return n
}

func seeds(v directory.View) (n int) {
	for _, p := range v.Pairs {
		if p.Order.Seed.Host != "" {
			n++
		}
	}
	return n
}

// metric sums one over some healers.
func (f *fleet) metric(name string, registries ...*prometheus.Registry) (sum float64) {
	for _, r := range registries {
		for _, family := range must.Get(r.Gather())(f.T) {
			for _, m := range family.Metric {
				if family.GetName() == name {
					sum += m.GetCounter().GetValue() + m.GetGauge().GetValue()
				}
			}
		}
	}
	return sum
}

func TestTwoHealersSeedAndSeatEachSideOnce(t *testing.T) {
	f := start(t, 6, 6)
	sides := len(f.reports["h01"].Copies)
	f.kill("h01")
	f.hear(healing.Unheard, func(host string) bool { return host == "h01" })
	v := f.await("the seeds", func(v directory.View) bool { return seeds(v) == sides })
	for name, p := range v.Pairs {
		if seed := p.Order.Seed; seed.Host != "" {
			f.reports[seed.Host].Copies[name] = healing.Copy{Side: seed.Side, State: healing.Seeded}
		}
	}
	f.tell(func(string, string, *healing.Copy) {})
	after := f.await("the seatings", func(v directory.View) bool { return seeds(v) == 0 })
	for name, p := range v.Pairs {
		seed := p.Order.Seed
		if now := after.Pairs[name]; seed.Host != "" && (now.Entry.Term != 4 || now.Task(seed.Host, f.reports[seed.Host].Copies[name]).Do != healing.Start) {
			t.Errorf("%+v", now)
		}
		if err := v.Carry(t.Context(), healing.Step{Pair: name, Order: p.Order}); seed.Host != "" && !errors.Is(err, directory.ErrConflict) {
			t.Errorf("a step from an old view: %v", err)
		}
	}
}

func TestASiteGoesAndComesBack(t *testing.T) {
	hosts, pairs := 8, 16
	if *full {
		hosts, pairs = 60, 600
	}
	f := start(t, hosts, pairs)
	inWest := func(host string) bool { return f.reports[host].Site == "west" }
	timed := func(what string, do func()) {
		began := time.Now()
		do()
		t.Logf("%s: %v", what, time.Since(began))
	}
	for host := range f.reports {
		if inWest(host) {
			f.kill(host)
		}
	}
	timed("the survivors report, one side at a time", func() { f.hear(healing.Apart, inWest) })
	f.await("the grace", func(v directory.View) bool { return count(v, healing.Silent) == hosts/2 })
	f.hear(healing.Unheard, inWest)
	must.Await(t, "one page", func() bool { return f.metric("twinbox_fleet_page", f.metrics[0]) == 1 })
	f.awaitAll(healing.Waiting)
	timed("the site comes back, links and catches up", func() {
		f.hear(healing.Linked, inWest)
		for host := range f.reports {
			if inWest(host) {
				f.boot(host)
			}
		}
		for _, contact := range []healing.Contact{healing.Linked, healing.Safe} {
			f.hear(contact, func(string) bool { return true })
		}
		f.awaitAll(healing.Whole)
	})
	must.Await(t, "the page's end", func() bool { return f.metric("twinbox_fleet_page", f.metrics[:]...) == 0 })
	if v := f.board.View(); seeds(v) != 0 {
		t.Errorf("%d seeds were ordered", seeds(v))
	}
}

func TestAWishIsCheckedAgainstAllOthersAndALossEndsWithAReport(t *testing.T) {
	f := start(t, 2, 1)
	v := must.Get(f.ReadFleet(t.Context()))(t)
	must.Succeed(t, v.Wish(t.Context(), map[string]healing.Wish{"h00": {Lost: true}}))
	if err := v.Wish(t.Context(), map[string]healing.Wish{"h01": {Drain: true}}); !errors.Is(err, directory.ErrConflict) {
		t.Errorf("a second wish from the same view: %v", err)
	}
	f.await("the loss", func(v directory.View) bool { return v.Hosts["h00"].Wish.Lost })
	f.tell(func(string, string, *healing.Copy) {})
	f.await("its end", func(v directory.View) bool { return !v.Hosts["h00"].Wish.Lost })
}

func TestNewAccountsAvoidPairsThatAreHeavyOrLackACopy(t *testing.T) {
	f := start(t, 4, 3)
	add := func(name, pair string) string {
		return must.Get(f.Add(t.Context(), auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}x"}, pair))(t)
	}
	for i := range 9 {
		add(fmt.Sprint("old", i), fmt.Sprintf("p%03d", i%3))
	}
	f.tell(func(_, pair string, c *healing.Copy) {
		if pair == "p000" {
			c.Bytes *= 100
		} else if pair == "p001" {
			c.Peer = healing.Apart
		}
	})
	for i := range 4 {
		if pair := add(fmt.Sprint("new", i), ""); pair != "p002" {
			t.Errorf("account %d went to %s", i, pair)
		}
	}
}

// Bug XS6.
func TestALargeSiteIsWishedLostAtOnce(t *testing.T) {
	t.Parallel()
	d, wishes := directorytest.Start(t), map[string]healing.Wish{}
	must.Succeed(t, directory.Root{Client: d.Client}.Found(t.Context()))
	for i := range 300 {
		wishes[fmt.Sprint("h", i)] = healing.Wish{Lost: true}
	}
	v := must.Get(d.ReadFleet(t.Context()))(t)
	must.Succeed(t, v.Wish(t.Context(), wishes))
	if got := must.Get(v.Unreported(t.Context()))(t); len(got) != len(wishes) {
		t.Errorf("%d of the wishes are stored", len(got))
	}
}

// Bug US4.
func TestAHostsDeadDiskShowsInTheMetricsUntilItIsBack(t *testing.T) {
	f := start(t, 4, 0)
	for _, dead := range []bool{true, false} {
		f.reports["h01"].Volumes[0].Dead = dead
		must.Succeed(t, directory.Post{Client: f.Client, Host: "h01"}.Report(t.Context(), f.reports["h01"]))
		must.Await(t, "the metric", func() bool {
			for _, family := range must.Get(f.metrics[0].Gather())(t) {
				if family.GetName() == "twinbox_fleet_host_troubles" && len(family.Metric) == 4 {
					return family.Metric[0].Gauge.GetValue() == 0 && (family.Metric[1].Gauge.GetValue() == 1) == dead
				}
			}
			return false
		})
	}
}
