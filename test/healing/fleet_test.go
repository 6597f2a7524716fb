// Package healing_test loses a fleet's hosts under load, with the real healer, agents, etcd and router, and holds the pairs to a ledger.
package healing_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sites"
)

// long adds the stories that take a minute or more each. They are off to keep CI short. Run them after any change to the healer or
// the agent. See journal/healing-measured.md.
var long = flag.Bool("long", os.Getenv(longVariable) != "", "play the long stories too")

// longVariable passes that on to a story in a process of its own.
const longVariable = "TWINBOX_LONG_STORIES"

const (
	grace    = 4 * time.Second
	patience = 2 * time.Minute
	name     = "p0000"
	// smallGap is more than a lost side costs a quiet folder, and far less than the millions that some clients fail on.
	smallGap = 1 << 20
	// laneGap is the most that a folder skips with no loss.
	laneGap = 1 << 14
)

var enclosure error

func TestMain(m *testing.M) {
	enclosure = sites.Enclose()
	if flag.Parse(); *long {
		os.Setenv(longVariable, "1")
	}
	os.Exit(m.Run())
}

// story is one pair, on a fleet with hosts to spare.
type story struct {
	*hosts.Fleet
	t    *testing.T
	book audit.Book
	a, b *hosts.Host // where it began

	stopLoads []func()
	routed    *audit.Record
}

// needsNetwork skips a test without root, even in CI, which may not be allowed to make a network namespace or a tunnel.
func needsNetwork(t *testing.T) {
	if _, noTunnel := os.Stat("/dev/net/tun"); enclosure != nil || noTunnel != nil {
		t.Skip("needs root, iproute2 and /dev/net/tun:", enclosure, noTunnel)
	}
}

func needsLong(t *testing.T) {
	if !*long {
		t.Skip("needs -long")
	}
}

// begin returns a pair that is safe, has some mail, and takes more through the router.
func begin(t *testing.T, hostCount int) *story {
	needsNetwork(t)
	t.Parallel()
	s, o := &story{t: t}, pairtest.WithDefaults(t, pair.Options{})
	s.Fleet = must.Get(hosts.New(s.limited(), hosts.Options{Dir: o.Dir, Program: o.Program, Env: append(o.Env, "TWINBOX_DISK_WARNING=0"), Hosts: hostCount, Pairs: 1, Grace: grace}))(t)
	t.Cleanup(s.review)
	s.Net.Set(fast)
	s.await(hosts.AllSafe())
	s.a, s.b = s.hostOf(0), s.hostOf(1)
	var accounts strings.Builder
	var users []string
	for i := range 6 {
		users = append(users, pair.User(i))
	}
	must.Succeed(t, fleet.WriteAccounts(&accounts, []string{name}, len(users)))
	must.Get(s.Run(t.Context(), accounts.String(), "account", "import", "-"))(t)
	s.book.Begin(name, users, rand.Uint64(), 2000)
	s.fill(100 << 10)
	s.routed = s.load(s.Router)
	return s
}

// On a slow line, a seed of slowSeed bytes takes some seconds.
var fast, slow = sites.Line{RoundTrip: 20 * time.Millisecond}, sites.Line{RoundTrip: 20 * time.Millisecond, Mbit: 4, Queue: 200 * time.Millisecond}

const slowSeed = 8 << 20

var alarm = regexp.MustCompile(`(?s)(WARNING: DATA RACE|\npanic: |\nfatal error: ).{0,999}.{0,999}.{0,999}`)

func (s *story) review() {
	s.rest()
	f := s.Board.View().Fleet
	s.Close()
	logs := s.Logs(1 << 30)
	if found := alarm.FindString(logs); found != "" {
		s.t.Error(found)
	}
	if s.t.Failed() {
		fmt.Fprintf(s.t.Output(), "%+v\n%+v\n%s", f.Pairs, f.Plan(time.Now()), regexp.MustCompile(`(?m)^.* service=.*\n`).ReplaceAllString(logs, ""))
	}
}

func (s *story) limited() context.Context {
	ctx, cancel := context.WithTimeout(s.t.Context(), patience)
	s.t.Cleanup(cancel)
	return ctx
}

func (s *story) do(args ...string) string {
	s.t.Helper()
	return must.Get(s.Run(s.limited(), "", args...))(s.t)
}

func (s *story) await(condition func(healing.Fleet) error) {
	s.t.Helper()
	must.Succeed(s.t, hosts.Await(s.limited(), s.Board, condition))
}

func (s *story) until(what string, done func(hosts.Sides) bool) {
	s.t.Helper()
	s.await(func(f healing.Fleet) error {
		if sides := hosts.SidesOf(f, f.Pairs[name]); !done(sides) {
			return fmt.Errorf("waiting until %s: %+v", what, sides)
		}
		return nil
	})
}

// awaitSeed returns the host that has begun one, and is none of these.
func (s *story) awaitSeed(not ...*hosts.Host) (at *hosts.Host) {
	s.t.Helper()
	s.until("a seed is taken", func(sides hosts.Sides) bool {
		at = s.Host(sides.Order.Seed.Host)
		return sides.Seed.State.IsSeed() && !slices.Contains(not, at)
	})
	return at
}

func (s *story) awaitPage(cause healing.Cause) {
	s.t.Helper()
	s.await(func(f healing.Fleet) error {
		if pages := f.Plan(time.Now()).Pages; len(pages) != 1 || pages[0].Cause != cause {
			return fmt.Errorf("the pages are %v, want one for %s", pages, cause)
		}
		return nil
	})
}

func (s *story) pair() healing.Pair { return s.Board.View().Pairs[name] }

func (s *story) hostOf(side int) *hosts.Host { return s.Host(s.pair().Order.Hosts[side]) }

// at is the route of clients that reach only the machine that is that side now.
func (s *story) at(side int) audit.Route {
	services := s.pair().Entry.Seats[side].Services
	return audit.Direct{LMTPAddress: services.LMTP, IMAPAddress: services.IMAP}
}

// fill also notes every UID.
func (s *story) fill(bytes int64) {
	s.t.Helper()
	must.Succeed(s.t, s.book.Fill(s.limited(), s.Router, bytes))
	must.Get(s.book.Check(hosts.IMAPOf(s.pair()), false))(s.t)
}

// load returns once its clients have got some work done.
func (s *story) load(route audit.Route) *audit.Record {
	s.t.Helper()
	ctx, stop := context.WithCancel(s.t.Context())
	var clients sync.WaitGroup
	r := new(audit.Record)
	clients.Go(func() {
		s.book.Load(ctx, route, audit.Traffic{Rate: 10, Sessions: 2, Pause: 100 * time.Millisecond}, r)
	})
	s.stopLoads = append(s.stopLoads, stop, clients.Wait)
	s.awaitMore(r)
	return r
}

func (s *story) awaitMore(of ...*audit.Record) {
	s.t.Helper()
	for _, r := range of {
		before := r.Changes()
		must.Await(s.t, "clients to be served", func() bool { return r.Changes() >= before+5 })
	}
}

// rest ends all loads.
func (s *story) rest() {
	for _, stop := range s.stopLoads {
		stop()
	}
	s.stopLoads = nil
}

// end waits until the pair is safe, and no other host that is alive has a copy. Each side alone must then have every change.
func (s *story) end() audit.Verdict {
	s.t.Helper()
	s.rest()
	s.Net.Set(fast)
	s.await(func(f healing.Fleet) error {
		order := f.Pairs[name].Order
		for _, h := range f.Hosts {
			if c, has := h.Report.Copies[name]; has && h.Pulse == healing.Alive && !slices.Contains(order.Hosts[:], h.Name) {
				return fmt.Errorf("%s still has a copy: %+v", h.Name, c)
			}
		}
		return hosts.AllSafe()(f)
	})
	s.load(s.Router)
	s.rest()
	must.Succeed(s.t, s.AwaitSettled(s.limited()))
	s.Part()
	v := must.Get(s.book.Check(hosts.IMAPOf(s.pair()), true))(s.t)
	if fmt.Fprintf(s.t.Output(), "%+v\n", v); v.Err() != nil {
		s.t.Error(v.Err())
	}
	return v
}

// endWithin is end for a story that must keep UIDVALIDITY, and skip no more UIDs than this.
func (s *story) endWithin(gap uint32) audit.Verdict {
	s.t.Helper()
	v := s.end()
	if v.WidestGap > gap || v.NewValidities > 0 {
		s.t.Errorf("UIDs have jumped by %d, and %d accounts have a new UIDVALIDITY", v.WidestGap, v.NewValidities)
	}
	return v
}

// comeBack starts a host that has crashed, and waits until the directory has heard from it.
func (s *story) comeBack(h *hosts.Host) {
	s.t.Helper()
	must.Succeed(s.t, h.StartAgent())
	s.awaitPulse(h, healing.Alive)
}

func (s *story) awaitPulse(h *hosts.Host, want healing.Pulse) {
	s.t.Helper()
	s.await(func(f healing.Fleet) error {
		if got := f.Hosts[h.Name].Pulse; got != want {
			return fmt.Errorf("%s is %v, and not %v", h.Name, got, want)
		}
		return nil
	})
}

// awaitStandIn waits until both sides can use the one that the pair's order names.
func (s *story) awaitStandIn() {
	s.t.Helper()
	must.Eventually(s.t, func() error {
		var status struct {
			Sides [2]struct {
				StandIn struct {
					Places []struct{ Name, Trouble string }
				} `json:"stand_in"`
			}
		}
		out, _ := s.Run(s.t.Context(), "", "status", "--pair", name, "--json") // its exit status is the pair's health
		usable, at := 0, s.Host(s.pair().Order.StandIn)
		if err := json.Unmarshal([]byte(out), &status); err != nil || at == nil {
			return fmt.Errorf("no stand-in, or no status: %s", out)
		}
		for _, side := range status.Sides {
			for _, place := range side.StandIn.Places {
				if strings.HasPrefix(place.Name, at.Address+":") && place.Trouble == "" {
					usable++
				}
			}
		}
		if usable < 2 {
			return fmt.Errorf("the sides don't both use the stand-in on %s: %+v", at.Address, status)
		}
		return nil
	})
}
