package directory_test

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"

	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
)

const bump = 1_000_000_000

// snapshot returns what puts the directory back, at a revision or else with 0 at its own.
func snapshot(t *testing.T, d *directorytest.Directory) (restore func(revision int64)) {
	saved := filepath.Join(t.TempDir(), "snapshot")
	d.Stop()
	must.Succeed(t, os.CopyFS(saved, os.DirFS(d.Options.Dir)))
	restart := func() {
		d.Restart()
		must.Get(d.Pairs(t.Context()))(t) // a read waits for the new connection, where a write would fail
	}
	restart()
	return func(revision int64) {
		d.Stop()
		d.Options.Dir = filepath.Join(t.TempDir(), "restored")
		must.Succeed(t, os.CopyFS(d.Options.Dir, os.DirFS(saved)))
		if revision != 0 {
			must.Succeed(t, fleet.BumpRevision(d.Options.Dir, revision))
		}
		restart()
	}
}

func inBackground(t *testing.T, jobs ...func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	for _, job := range jobs {
		running.Go(func() { job(ctx) })
	}
	stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(stop)
	return stop
}

func connect(t *testing.T, d *directorytest.Directory) *directory.Client {
	c := must.Get(directory.Open(d.Config))(t)
	t.Cleanup(c.Close)
	return c
}

func rawClient(t *testing.T, d *directorytest.Directory) *etcd.Client {
	raw := must.Get(etcd.NewFromURLs(d.Config.Endpoints))(t)
	t.Cleanup(func() { raw.Close() })
	return raw
}

// machine is a server's part in the directory.
type machine struct {
	*follower
	pair, path string
	side       mailbox.Side
	keyring    *directory.Keyring
}

func newMachine(t *testing.T, pair string, side mailbox.Side) *machine {
	return &machine{pair: pair, side: side, path: filepath.Join(t.TempDir(), "share")}
}

func (m *machine) run(t *testing.T, d *directorytest.Directory, voice directory.Voice) *machine {
	c, f := connect(t, d), &follower{}
	log := slog.New(slog.NewTextHandler(f, nil))
	f.Portion = c.Portion(m.pair, m.path, log)
	m.follower, m.keyring = f, c.Keyring("", nil, log)
	must.Succeed(t, c.Announce(t.Context(), m.pair, m.side, nil))
	_ = f.LoadIfRestored(t.Context()) // some tests have it refuse the directory
	f.stop = inBackground(t, f.Run, m.keyring.Run, func(ctx context.Context) {
		f.Confer(ctx, m.keyring, m.side, func() directory.Voice { return voice })
	})
	must.Await(t, "a copy", f.Loaded)
	return m
}

func runPair(t *testing.T, d *directorytest.Directory, pair string) (a, b *machine) {
	return newMachine(t, pair, mailbox.A).run(t, d, directory.Linked), newMachine(t, pair, mailbox.B).run(t, d, directory.Linked)
}

func (m *machine) says(words string) bool {
	return strings.Contains(fmt.Sprint(m.Troubles(), m.keyring.Troubles()), words)
}

func (m *machine) awaitStatus(t *testing.T, words string, said bool) {
	t.Helper()
	must.Await(t, fmt.Sprintf("%q in status to be %v", words, said), func() bool { return m.says(words) == said })
}

// awaitKeys waits until the bulletin has so many keys under a prefix.
func awaitKeys(t *testing.T, d *directorytest.Directory, prefix string, enough func(int64) bool) (count int64) {
	t.Helper()
	raw := rawClient(t, d)
	must.Await(t, "the keys under "+prefix, func() bool {
		count = must.Get(raw.Get(t.Context(), "/twinbox/1/key/"+prefix, etcd.WithPrefix(), etcd.WithCountOnly()))(t).Count
		return enough(count)
	})
	return count
}

func claimsOf(t *testing.T, d *directorytest.Directory, pair string) (names []string) {
	must.Succeed(t, d.Reclaim(t.Context(), pair, true, func(a directory.Account) { names = append(names, a.Name) }))
	return slices.Compact(names)
}

func giveTo(t *testing.T, d *directorytest.Directory, name, pair string) {
	must.Get(d.Update(t.Context(), name, func(a *directory.Account) error {
		a.Pair = pair
		return nil
	}))(t)
}

// Bug FL13.
func TestAnOldCopyClaimsNoAccountThatHasLeftItsPair(t *testing.T) {
	for _, left := range []string{"before the snapshot", "after the restore"} {
		t.Run(left, func(t *testing.T) {
			d := start(t)
			add(t, d, "ann", "p")
			old := newMachine(t, "p", mailbox.B).run(t, d, directory.Linked)
			if old.stop(); left == "before the snapshot" {
				giveTo(t, d, "ann", "q")
			}
			if snapshot(t, d)(bump); left == "after the restore" {
				successor := newMachine(t, "p", mailbox.B).run(t, d, directory.Linked)
				awaitKeys(t, d, "p/closing/", func(n int64) bool { return n > 0 })
				successor.stop()
				giveTo(t, d, "ann", "q")
			}
			before := awaitKeys(t, d, "p/report/", func(int64) bool { return true })
			old.run(t, d, directory.Alone)
			awaitKeys(t, d, "p/report/", func(n int64) bool { return n > before })
			if names := claimsOf(t, d, "p"); len(names) > 0 {
				t.Errorf("the pair claims %v", names)
			}
		})
	}
}

func TestAPairThatWasExcusedStillClaimsWhatARestoreTook(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "q")
	restore := snapshot(t, d)
	giveTo(t, d, "ann", "p")
	m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	m.stop()
	restore(bump)
	must.Succeed(t, d.Excuse(t.Context(), "p"))
	m.run(t, d, directory.Alone)
	must.Await(t, "the claim", func() bool { return len(claimsOf(t, d, "p")) == 1 })
}

// Bugs FL5, FL6 and ET3.
func TestASideThatSleptWaitsOnlyForPairsThatCanStillReport(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "p")
	must.Succeed(t, d.Announce(t.Context(), "retired", mailbox.A, nil))
	a, b := runPair(t, d, "p")
	a.awaitAnswer(t, "nobody", auth.ErrUnknown)
	b.stop()
	snapshot(t, d)(bump)
	addPairs(t, d, "new")
	runPair(t, d, "new")
	b.run(t, d, directory.Linked).awaitStatus(t, "it waits for q:", true)
	must.Get(a.Changed(t.Context(), bump-1))(t)
	if a.Slept() || !b.Slept() {
		t.Errorf("only side b withholds accounts, but Slept is %v for a and %v for b", a.Slept(), b.Slept())
	}
	runPair(t, d, "q")
	if b.awaitAnswer(t, "ann", nil); b.Slept() {
		t.Error("side b still says that it withholds accounts")
	}
}

func runRouter(t *testing.T, d *directorytest.Directory) *directory.Atlas {
	atlas := connect(t, d).Atlas("", slog.New(slog.DiscardHandler))
	inBackground(t, atlas.Run)
	return atlas
}

func awaitRoute(t *testing.T, atlas *directory.Atlas, name string, want error) {
	t.Helper()
	must.Await(t, fmt.Sprint("the router to give ", want, " for ", name), func() bool {
		_, _, err := atlas.Place(name)
		return errors.Is(err, want)
	})
}

// Bug KN6.
func TestANameThatARestoreHasTakenAwayIsDeferredEverywhere(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "p")
	add(t, d, "reused", "p")
	must.Succeed(t, d.Remove(ctx, "reused"))
	restore := snapshot(t, d)
	must.Succeed(t, d.Restore(ctx, must.Get(d.Removed(ctx, "reused"))(t)[0], "root"))
	must.Succeed(t, d.Rename(ctx, "ann", "anne"))
	must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: "new"}, Aliases: []auth.Alias{{Name: "sales"}}}, "p"))(t)
	add(t, d, "ann+x", "p")
	owner := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	other := newMachine(t, "q", mailbox.A).run(t, d, directory.Linked)
	other.awaitAnswer(t, "nobody", auth.ErrUnknown)
	owner.stop()
	restore(bump)
	awaitKeys(t, d, "q/closing/", func(n int64) bool { return n > 0 })
	deferred := map[string]error{"new": auth.ErrBusy, "sales": auth.ErrBusy, "anne": auth.ErrBusy, "reused": auth.ErrBusy, "ann+x": auth.ErrBusy}
	other.answers(t, deferred)

	owner.run(t, d, directory.Linked).awaitStatus(t, "ann+x and 4 more: a restore", true)
	newMachine(t, "p", mailbox.B).run(t, d, directory.Linked)
	router := runRouter(t, d)
	awaitRoute(t, router, "nobody", auth.ErrUnknown)
	for name := range deferred {
		if _, _, err := router.Place(name); !errors.Is(err, auth.ErrBusy) {
			t.Errorf("a router with no cache gives %v for %s", err, name)
		}
	}
	for _, m := range []*machine{owner, other} {
		m.awaitAnswer(t, "nobody", auth.ErrUnknown)
		m.answers(t, deferred)
		must.Await(t, "ann+x to be no detail of Ann's", func() bool {
			claimed, err := m.Claims("ann+x")
			if err == nil && !claimed {
				t.Errorf("pair %s would give Ann the mail of ann+x", m.pair)
			}
			return err == nil
		})
	}

	if pair := add(t, d, "new", ""); pair != "p" {
		t.Errorf("the account came back on pair %s, away from its mail", pair)
	}
	must.Succeed(t, d.Remove(ctx, "new"))
	awaitRoute(t, router, "new", auth.ErrUnknown)
	awaitRoute(t, router, "sales", auth.ErrUnknown)
	owner.awaitStatus(t, "ann+x and 2 more: a restore", true)
	awaitKeys(t, d, "p/vanished/", func(n int64) bool { return n == 3 })
}

func TestTheAliasOfARemovedAccountHasNotVanished(t *testing.T) {
	d, ctx := start(t), t.Context()
	must.Get(d.Add(ctx, auth.Record{Account: auth.Account{Name: "ann"}, Aliases: []auth.Alias{{Name: "sales"}}}, "p"))(t)
	m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	m.stop()
	snapshot(t, d)(bump)
	must.Succeed(t, errors.Join(d.Remove(ctx, "ann"), d.Excuse(ctx, "p"), d.Excuse(ctx, "q")))
	m.run(t, d, directory.Linked).awaitAnswer(t, "sales", auth.ErrUnknown)
}

// Bug KN6. Nobody waits for that pair's report.
func TestARouterDefersTheNamesOfAPairThatARestoreHasTakenAway(t *testing.T) {
	d := startBeforePairs(t)
	restore := snapshot(t, d)
	addPairs(t, d, "new")
	add(t, d, "ann", "new")
	router := runRouter(t, d)
	must.Await(t, "the router's copy", func() bool { return router.Claims("ann") })
	restore(bump)
	must.Await(t, "the next copy", func() bool { return directory.RevisionOf(router) >= bump })
	awaitRoute(t, router, "nobody", auth.ErrUnknown)
	if _, _, err := router.Place("ann"); !errors.Is(err, auth.ErrBusy) {
		t.Errorf("the router gives %v", err)
	}
}

// Bug KN7.
func TestACopyRefusesAnotherHistoryThatHasOvertakenIt(t *testing.T) {
	for _, proof := range []string{"kept", "compacted"} {
		t.Run(proof, func(t *testing.T) {
			d := start(t)
			restore := snapshot(t, d)
			add(t, d, "ann", "p")
			m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
			m.stop()
			restore(0)
			add(t, d, "bob", "p")
			addPairs(t, d, "r", "s", "t")
			m.run(t, d, directory.Linked).awaitStatus(t, "gone back in time", true)
			if proof == "compacted" {
				m.stop()
				raw := rawClient(t, d)
				must.Get(raw.Compact(t.Context(), must.Get(raw.Put(t.Context(), "later", ""))(t).Header.Revision))(t)
				m.run(t, d, directory.Linked).awaitStatus(t, "gone back in time", true)
			}
			m.answers(t, map[string]error{"ann": nil, "nobody": auth.ErrBusy})

			snapshot(t, d)(bump)
			must.Succeed(t, d.Excuse(t.Context(), "q"))
			m.awaitAnswer(t, "bob", nil)
			m.awaitStatus(t, "gone back in time", false)
		})
	}
}

func TestACopyFollowsItsOwnDirectoryAgainAfterAnOlderOne(t *testing.T) {
	d := start(t)
	restore, own := snapshot(t, d), d.Options.Dir
	add(t, d, "ann", "p")
	m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	restore(0)
	m.awaitStatus(t, "older than the copy", true)
	d.Options.Dir = own
	d.Restart()
	m.awaitAnswer(t, "nobody", auth.ErrUnknown)
	if troubles := m.Troubles(); len(troubles) > 0 {
		t.Errorf("status still says %v", troubles)
	}
}

// Bug FL11.
func TestEraseReachesACopyThatNoRecordLeadsTo(t *testing.T) {
	for _, noted := range []string{"before the removal", "after the erasure"} {
		t.Run(noted, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			add(t, d, "ann", "q")
			m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
			m.awaitAnswer(t, "nobody", auth.ErrUnknown)
			removals := m.Removals()
			inBackground(t, func(ctx context.Context) { removals.Run(ctx, func() {}) })
			erase := func() { must.Succeed(t, d.Erase(ctx, must.Get(d.Removed(ctx, "ann"))(t)[0])) }
			if noted == "before the removal" && must.Get(m.NoteStray(ctx, "ann"))(t) {
				t.Error("a live account counts as removed")
			}
			must.Succeed(t, d.Remove(ctx, "ann"))
			if erase(); noted == "after the erasure" {
				if !must.Get(m.NoteStray(ctx, "ann"))(t) {
					t.Error("an erased account counts as live")
				}
				erase()
			}
			must.Await(t, "the pair to be told", func() bool {
				all := removals.Removed()
				return len(all) == 1 && all[0].Erased
			})
		})
	}
}

// Bug K205.
func TestNothingExpiresWhileARestoreHasTakenANameAway(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "ann", "p")
	add(t, d, "bob", "p")
	must.Succeed(t, errors.Join(d.Remove(ctx, "ann"), d.Remove(ctx, "bob")))
	ann, bob := must.Get(d.Removed(ctx, "ann"))(t)[0], must.Get(d.Removed(ctx, "bob"))(t)[0]
	restore := snapshot(t, d)
	must.Succeed(t, d.Restore(ctx, ann, "test"))
	a := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	a.awaitAnswer(t, "ann", nil)

	restore(bump)
	awaitKeys(t, d, "p/vanished/", func(n int64) bool { return n == 1 })
	newcomer := newMachine(t, "p", mailbox.B).run(t, d, directory.Linked)
	for _, m := range []*machine{a, newcomer} {
		if err := m.Removals().Erase(ctx, ann); err == nil || !strings.Contains(err.Error(), "has taken away") {
			t.Fatalf("side %v, erasing an account that had been restored: %v", m.side, err)
		}
	}
	must.Succeed(t, d.Restore(ctx, ann, "test"))
	must.Eventually(t, func() error { return a.Removals().Erase(ctx, bob) })
}
