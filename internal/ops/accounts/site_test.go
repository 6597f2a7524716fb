package accounts_test

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/node"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/ops/accounts"
	"twinbox.dev/twinbox/internal/ops/removal"
	"twinbox.dev/twinbox/internal/replication/replica"
	"twinbox.dev/twinbox/internal/support/sleep"
)

// site is a store, with a pair in this process that follows it. It stands in only for the admin ports.
type site struct {
	accounts.Commands
	t       *testing.T
	ctx     context.Context
	pair    string // "" for a lone one
	nodes   [2]*node.Node
	logins  [2]*auth.Accounts
	rosters [2]*roster.Roster
	keepers [2]*removal.Keeper
	running sync.WaitGroup

	silence error // if set, what the admin ports answer
}

var quiet = slog.New(slog.DiscardHandler)

func onBothStores(t *testing.T, story func(*testing.T, *site)) {
	t.Parallel()
	t.Run("a lone pair", func(t *testing.T) { t.Parallel(); story(t, lonePair(t)) })
	t.Run("a fleet", func(t *testing.T) { t.Parallel(); story(t, fleet(t)) })
}

func newSite(t *testing.T) *site {
	s := &site{Commands: accounts.Commands{Agent: "a test"}, t: t, ctx: t.Context()}
	s.nodes[0], s.nodes[1] = nodetest.Pair(t, func(o *node.Options) { o.Log = quiet })
	t.Cleanup(s.running.Wait)
	return s
}

func lonePair(t *testing.T) *site {
	dir := t.TempDir()
	s := newSite(t)
	for i, n := range s.nodes {
		path := filepath.Join(dir, mailbox.Side(i).String())
		must.Succeed(t, os.WriteFile(path, nil, 0o600))
		files := roster.Files{Accounts: path, Memory: path + ".witness"}
		r := must.Get(roster.Open(files, quiet))(t)
		r.Prepare()
		r.Connect(roster.Link{Replica: n.Replica, PeerGone: func() bool { return false }, Unfilled: func() bool { return false }, Changed: func() {}})
		s.rosters[i], s.logins[i], s.keepers[i] = r, auth.New(r.ForLogins()), removal.NewKeeper(n, r, time.Hour, quiet)
		if i == 0 {
			s.Store = accounts.Side{Files: files, Config: &config.Config{SideName: "a"}, Servers: s}
		}
	}
	for _, r := range s.rosters {
		s.running.Go(func() { r.Run(s.ctx) })
	}
	must.Eventually(t, func() error { return errors.Join(s.Sync(s.ctx, "", "")) })
	return s
}

func fleet(t *testing.T) *site {
	d, dir := directorytest.Start(t), t.TempDir()
	s := newSite(t)
	s.pair, s.Store = "p", accounts.Fleet{Directory: d.Client, Servers: s}
	side := directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	must.Succeed(t, d.AddPair(s.ctx, directory.Pair{Name: s.pair, Sides: [2]directory.Side{side, side}}, false))
	must.Succeed(t, d.Announce(s.ctx, s.pair, mailbox.A, nil))
	for i, n := range s.nodes {
		portion := d.Portion(s.pair, filepath.Join(dir, mailbox.Side(i).String()), quiet)
		removals := portion.Removals()
		s.logins[i], s.keepers[i] = auth.New(portion), removal.NewKeeper(n, removals, time.Hour, quiet)
		s.running.Go(func() { portion.Run(s.ctx) })
		s.running.Go(func() { removals.Run(s.ctx, func() {}) })
	}
	for _, keeper := range s.keepers {
		s.running.Go(func() {
			for sleep.For(s.ctx, 20*time.Millisecond) {
				_ = keeper.Pass(s.ctx) // the next one tries again
			}
		})
	}
	return s
}

// Sync implements accounts.Servers, in the server's order.
func (s *site) Sync(ctx context.Context, _, _ string) (peer, err error) {
	if s.silence != nil {
		return nil, s.silence
	}
	for _, i := range []int{1, 0, 1} {
		peer = cmp.Or(peer, s.rosters[i].Sync(ctx))
		_ = s.keepers[i].Pass(ctx) // the next one tries again
	}
	return peer, nil
}

// Keys implements accounts.Servers.
func (s *site) Keys(_ context.Context, names []string) (keys []string, _ error) {
	for _, name := range names {
		keys = append(keys, s.rosters[0].LastKey(auth.Canonical(name)))
	}
	return keys, nil
}

// MayErase implements accounts.Servers.
func (s *site) MayErase(_ context.Context, key string) error {
	var held error
	err := s.nodes[0].Consult(key, func(a replica.Reader) { held = a.MayDestroy() })
	if errors.Is(held, merge.ErrHeld) {
		return held
	}
	return cmp.Or(s.silence, err)
}

func (s *site) password(typed string) accounts.Password {
	return must.Get(accounts.NewPassword("SSHA", typed))(s.t)
}

// done is for a command that must succeed with no warning.
func (s *site) done(r accounts.Result, err error) accounts.Result {
	s.t.Helper()
	if err != nil || len(r.Warnings) > 0 {
		s.t.Fatalf("got %v, and the warnings %v", err, r.Warnings)
	}
	return r
}

// fails returns a check that a command has failed so.
func (s *site) fails(want error) func(accounts.Result, error) {
	return func(_ accounts.Result, err error) {
		s.t.Helper()
		if !errors.Is(err, want) {
			s.t.Errorf("got %v, want %v", err, want)
		}
	}
}

func (s *site) tryAdd(name, password string) (accounts.Result, error) {
	return s.Add(s.ctx, accounts.New{Account: auth.Account{Name: name}, Password: s.password(password)})
}

// add gives each account its name as its password.
func (s *site) add(names ...string) {
	s.t.Helper()
	for _, name := range names {
		s.done(s.tryAdd(name, name))
	}
}

// put adds an account as a database's listing would.
func (s *site) put(r auth.Record) {
	s.t.Helper()
	must.Get(s.Store.Change(s.ctx, "add", r.Name, func(e accounts.Editor) error {
		_, err := e.Add(r, accounts.Password{}, "")
		return err
	}))(s.t)
}

func (s *site) list(pattern string) (all []accounts.Account) {
	s.t.Helper()
	must.Succeed(s.t, s.List(s.ctx, pattern, "", func(a accounts.Account) error {
		all = append(all, a)
		return nil
	}))
	return all
}

func (s *site) keyOf(name string) string {
	return must.Get(s.Store.LastKeys(s.ctx, []string{name}))(s.t)[0]
}

// logsIn waits until both sides let a user in, and returns the sessions.
func (s *site) logsIn(user, password string) (grants [2]auth.Grant) {
	s.t.Helper()
	for i, side := range s.logins {
		must.Eventually(s.t, func() (err error) {
			grants[i], err = side.Login(s.ctx, nil, user, "", password)
			return err
		})
	}
	return grants
}

// end waits until neither side would let those sessions in again.
func (s *site) end(grants [2]auth.Grant) {
	s.t.Helper()
	for i, side := range s.logins {
		must.Await(s.t, "the session ends", func() bool { return !side.Holds(grants[i]) })
	}
}
