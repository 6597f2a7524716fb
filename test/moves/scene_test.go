// Package moves_test moves accounts between pairs of real processes. What clients do meanwhile is
// recorded, and checked against test/README.md as if the two pairs were one.
package moves_test

import (
	"context"
	"errors"
	"flag"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/move"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/watch"
)

const (
	a, b     = history.A, history.B
	inbox    = chaos.Inbox
	accounts = 2
	patience = 2 * time.Minute
)

func TestMain(m *testing.M) {
	// Each test keeps four servers busy. On starved ones it takes longer, and its load, which goes on meanwhile, starves them more.
	if err := flag.Set("test.parallel", strconv.Itoa(min(4, runtime.GOMAXPROCS(0)))); err != nil {
		panic(err)
	}
	m.Run()
}

// scene is two pairs. Its accounts start on the first.
type scene struct {
	*chaos.Clients
	t         *testing.T
	ctx       context.Context
	fleet     *fleet.Fleet
	directory *directory.Client
	portions  [2]*directory.Portion
	account   string
	load      *chaos.Load

	owners sync.Map    // account -> the index of its pair, as a router last heard
	astray atomic.Bool // one connection in eight goes to the other pair
}

func newScene(t *testing.T) *scene { return newSceneWith(t, "") }

func newSceneWith(t *testing.T, settings string) *scene {
	t.Parallel()
	s := &scene{t: t, account: pair.User(0), fleet: fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: accounts, Config: settings}})}
	ctx, cancel := context.WithTimeout(t.Context(), 5*patience)
	var err error
	s.ctx = ctx
	s.directory, err = directory.Open(config.Directory{Endpoints: []string{s.fleet.Endpoint}})
	s.must(err)
	var following sync.WaitGroup
	t.Cleanup(func() {
		cancel()
		following.Wait()
		s.directory.Close()
	})
	for i := range s.portions {
		s.portions[i] = s.directory.Portion(fleet.PairName(i), "", slog.New(slog.DiscardHandler))
		following.Go(func() { s.portions[i].Run(ctx) })
	}

	dir, err := os.MkdirTemp("", "twinbox-moves")
	s.must(err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the record is in %s", dir)
		} else {
			os.RemoveAll(dir)
		}
	})
	target := chaos.Target{Password: pair.Password, Route: s.route}
	for i := range accounts {
		target.Accounts = append(target.Accounts, pair.User(i))
	}
	s.Clients, err = chaos.NewClients(target, filepath.Join(dir, chaos.RecordName), 1)
	s.must(err)
	s.must(s.Prepare(ctx))
	return s
}

func (s *scene) must(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *scene) owner(account string) int {
	for i, portion := range s.portions {
		if record, found := portion.Account(account); found && record.Pair == fleet.PairName(i) {
			s.owners.Store(account, i)
		}
	}
	owner, _ := s.owners.LoadOrStore(account, 0)
	return owner.(int)
}

func (s *scene) route(side history.Side, account string) chaos.Endpoint {
	i := s.owner(account)
	if s.astray.Load() && rand.N(8) == 0 {
		i = 1 - i
	}
	server := s.lab(i).Server(side)
	return chaos.Endpoint{IMAP: server.IMAP, LMTP: server.LMTP}
}

// lab causes faults in one pair.
func (s *scene) lab(i int) *chaos.Lab { return &chaos.Lab{Clients: s.Clients, Pair: s.fleet.Pairs[i]} }

func (s *scene) underLoad() *scene {
	const pace = 300 * time.Millisecond
	s.load = s.StartLoad(s.ctx, s.Accounts, chaos.Traffic{Seed: 1, Pace: pace})
	s.t.Cleanup(func() { s.load.Stop() })
	time.Sleep(2 * pace)
	return s
}

func (s *scene) run(args ...string) string {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	out, err := s.fleet.Run(ctx, "", args...)
	s.must(err)
	return out
}

// start starts moving an account to the pair that doesn't have it, and returns which that is.
func (s *scene) start(account string) (to int) {
	s.t.Helper()
	to = 1 - s.owner(account)
	s.eventually("starting a move", func() bool { return move.Start(s.ctx, s.directory, account, fleet.PairName(to), false) == nil })
	return to
}

// arrives waits for a move to end, which nobody has to ask for again.
func (s *scene) arrives(account string, to int) {
	s.t.Helper()
	ctx, cancel := context.WithTimeout(s.ctx, patience)
	defer cancel()
	why := "no reason"
	if owner, err := move.Await(ctx, s.directory, account, func(now string) { why = now }); err != nil || owner != fleet.PairName(to) {
		s.t.Fatalf("%s is on %q and not on pair %d: %v, after waiting for %s", account, owner, to, err, why)
	}
	s.eventually("the router", func() bool {
		_, left := s.portions[1-to].Account(account)
		return !left && s.owner(account) == to
	})
}

func (s *scene) eventually(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(patience); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// finish checks every promise but that of service: a move ends sessions, and the wrong pair refuses.
func (s *scene) finish() *history.Report {
	s.t.Helper()
	s.astray.Store(false)
	var caches []*chaos.Cache
	if s.load != nil {
		caches = s.load.Stop()
	}
	s.Part = func() chaos.Repair {
		var heals []chaos.Repair
		for i, p := range s.fleet.Pairs {
			ctx, cancel := context.WithTimeout(s.ctx, patience)
			s.must(watch.AwaitSafe(ctx, p.A.Admin))
			cancel()
			heals = append(heals, s.lab(i).Cut())
		}
		return func() (err error) {
			for _, heal := range heals {
				err = errors.Join(err, heal())
			}
			return err
		}
	}
	runErr := s.Finish(s.ctx, caches...)
	report, err := s.Check(history.Options{})
	if err = errors.Join(runErr, err); err != nil || slices.ContainsFunc(report.Broken(), func(p history.Promise) bool { return p != history.Available }) {
		s.t.Fatalf("%v\n%v", err, report)
	}
	return report
}
