package directory_test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/iotest"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	etcd "go.etcd.io/etcd/client/v3"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func addPairs(t *testing.T, d *directorytest.Directory, names ...string) {
	side := directory.Side{IMAP: "h:1", LMTP: "h:2", Admin: "h:3"}
	for _, name := range names {
		must.Succeed(t, d.AddPair(t.Context(), directory.Pair{Name: name, Sides: [2]directory.Side{side, side}}, false))
	}
}

// start returns a directory with the pairs p and q, which have run in the fleet.
func start(t *testing.T) *directorytest.Directory {
	d := startBeforePairs(t)
	must.Succeed(t, errors.Join(d.Announce(t.Context(), "p", mailbox.A, nil), d.Announce(t.Context(), "q", mailbox.A, nil)))
	return d
}

func startBeforePairs(t *testing.T) *directorytest.Directory {
	t.Parallel()
	d := directorytest.Start(t)
	addPairs(t, d, "p", "q")
	return d
}

func add(t *testing.T, d *directorytest.Directory, name, pair string, members ...string) string {
	t.Helper()
	pair, err := d.Add(t.Context(), auth.Record{Account: auth.Account{Name: name}, Password: "{PLAIN}" + name, Members: members}, pair)
	must.Succeed(t, err)
	return pair
}

// A follower is a running portion of pair p, and what it has logged.
type follower struct {
	*directory.Portion
	stop func()
	mu   sync.Mutex
	log  strings.Builder
}

func (f *follower) Write(p []byte) (int, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.log.Write(p)
}

func follow(t *testing.T, d *directorytest.Directory, path string) *follower {
	f := &follower{}
	f.Portion = d.Portion("p", path, slog.New(slog.NewTextHandler(f, nil)))
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() { f.Run(ctx) })
	f.stop = func() {
		cancel()
		running.Wait()
	}
	t.Cleanup(f.stop)
	return f
}

func (f *follower) awaitAnswer(t *testing.T, name string, want error) {
	t.Helper()
	must.Await(t, fmt.Sprint(name, " to give ", want), func() bool {
		_, err := f.Find(name)
		return errors.Is(err, want)
	})
}

func (f *follower) awaitLogged(t *testing.T, phrase string) {
	t.Helper()
	must.Await(t, phrase, func() bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return strings.Contains(f.log.String(), phrase)
	})
}

func (f *follower) answers(t *testing.T, want map[string]error) {
	t.Helper()
	for name, want := range want {
		if _, err := f.Find(name); !errors.Is(err, want) {
			t.Errorf("%s gives %v, want %v", name, err, want)
		}
	}
}

func TestOnlyTheDirectoryCallsANameUnknown(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	add(t, d, "ann", "p")
	add(t, d, "bob", "q")
	f := follow(t, d, path)
	f.awaitAnswer(t, "nobody", auth.ErrUnknown)
	f.answers(t, map[string]error{"ann": nil, "bob": auth.ErrBusy})
	f.stop()

	add(t, d, "late", "p")
	d.Stop()
	f = follow(t, d, path)
	f.answers(t, map[string]error{"ann": nil, "bob": auth.ErrBusy, "late": auth.ErrBusy, "nobody": auth.ErrBusy})
	f.stop()

	text, err := os.ReadFile(path)
	must.Succeed(t, err)
	text[len(text)/2] ^= 1
	must.Succeed(t, os.WriteFile(path, text, 0o600))
	f = follow(t, d, path)
	f.answers(t, map[string]error{"ann": auth.ErrBusy, "nobody": auth.ErrBusy})
	d.Restart()
	f.awaitAnswer(t, "late", nil)
}

func TestACopyCatchesUpAfterCompaction(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	add(t, d, "ann", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "ann", nil)
	f.stop()

	must.Succeed(t, d.Remove(t.Context(), "ann"))
	add(t, d, "bob", "p")
	add(t, d, "cy", "q")
	last, err := d.Account(t.Context(), "cy")
	must.Succeed(t, err)
	raw, err := etcd.NewFromURLs(d.Config.Endpoints)
	must.Succeed(t, err)
	defer raw.Close()
	_, err = raw.Compact(t.Context(), last.Revision, etcd.WithCompactPhysical())
	must.Succeed(t, err)

	f = follow(t, d, path)
	f.awaitAnswer(t, "ann", auth.ErrUnknown)
	f.answers(t, map[string]error{"bob": nil})
}

func TestACopyRefusesAWipedOrRestoredDirectory(t *testing.T) {
	d, path := start(t), filepath.Join(t.TempDir(), "share")
	backup := filepath.Join(t.TempDir(), "backup")
	d.Stop()
	must.Succeed(t, os.CopyFS(backup, os.DirFS(d.Options.Dir)))
	d.Restart()
	add(t, d, "ann", "p")
	f := follow(t, d, path)
	f.awaitAnswer(t, "ann", nil)
	f.stop()

	d.Options.Dir = backup
	d.Restart()
	f = follow(t, d, path)
	f.awaitLogged(t, "older than the copy")
	f.answers(t, map[string]error{"ann": nil, "nobody": auth.ErrBusy})
	f.stop()

	d.Options.Dir = filepath.Join(t.TempDir(), "empty")
	d.Restart()
	addPairs(t, d, "p", "q", "r", "s", "t", "u") // enough to overtake the copy's revision
	f = follow(t, d, path)
	f.awaitLogged(t, "not the directory that the copy came from")
	f.answers(t, map[string]error{"ann": nil, "nobody": auth.ErrBusy})
}

func TestAMovingAccountIsInBothPortionsAndHasOneOwner(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "q")
	f := follow(t, d, filepath.Join(t.TempDir(), "share"))
	step := func(change func(*directory.Account)) {
		t.Helper()
		a, err := d.Update(t.Context(), "ann", func(a *directory.Account) error {
			change(a)
			return nil
		})
		must.Succeed(t, err)
		must.Succeed(t, f.Wait(t.Context(), a.Revision))
	}
	step(func(a *directory.Account) { a.Move = &directory.Move{From: "q", To: "p"} })
	if a, found := f.Account("ann"); !found || a.Move == nil {
		t.Errorf("the target's share has %+v", a)
	}
	f.answers(t, map[string]error{"ann": auth.ErrBusy})
	if d.RemovePair(t.Context(), "p") == nil || d.Remove(t.Context(), "ann") == nil {
		t.Error("a move's pair or account was removed")
	}
	step(func(a *directory.Account) { a.Pair, a.Move = "p", nil })
	f.answers(t, map[string]error{"ann": nil})
	must.Succeed(t, d.RemovePair(t.Context(), "q"))
	_, err := d.Update(t.Context(), "ann", func(a *directory.Account) error {
		a.Pair = "q"
		return nil
	})
	if !errors.Is(err, directory.ErrNoPair) {
		t.Errorf("moving to a removed pair gave %v", err)
	}
}

func TestNoUpdateIsLost(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "p")
	const writers = 8
	var all sync.WaitGroup
	for range writers {
		all.Go(func() {
			if _, err := d.Update(t.Context(), "ann", func(a *directory.Account) error { a.Quota++; return nil }); err != nil {
				t.Error(err)
			}
		})
	}
	all.Wait()
	if a, err := d.Account(t.Context(), "ann"); err != nil || a.Quota != writers {
		t.Errorf("got %+v, %v", a, err)
	}
}

func TestPlacement(t *testing.T) {
	d := start(t)
	add(t, d, "ann", "p")
	if pair := add(t, d, "bob", ""); pair != "q" {
		t.Errorf("bob went to %s, not to the emptier pair", pair)
	}
	must.Succeed(t, d.Remove(t.Context(), "bob"))
	if pair := add(t, d, "Bob", "p"); pair != "q" {
		t.Errorf("bob came back on %s, away from his mail", pair)
	}
	must.Succeed(t, d.DrainPair(t.Context(), "p"))
	if pair := add(t, d, "cy", ""); pair != "q" {
		t.Error("a draining pair got an account")
	}
}

func TestASharedMailboxFollowsItsMembersPasswords(t *testing.T) {
	d := start(t)
	has := func(want string) {
		t.Helper()
		if team, err := d.Account(t.Context(), "team"); err != nil || team.MemberPasswords["ann"] != want {
			t.Errorf("got %+v, %v; want %q for ann", team, err, want)
		}
	}
	add(t, d, "team", "p", "Ann")
	add(t, d, "ann", "q")
	has("{PLAIN}ann")
	must.Succeed(t, d.SetPassword(t.Context(), "ann", "{PLAIN}new"))
	has("{PLAIN}new")
	must.Succeed(t, d.Remove(t.Context(), "ann"))
	has("")
}

func TestImportSkipsBadLinesAndResumes(t *testing.T) {
	d := start(t)
	const users = 1000
	text := "# a comment\nteam:::::::members=u999\nno colon\nx:{ROT13}y\nlost:::::::pair=r\nTEAM:\n"
	for i := range users {
		text += fmt.Sprintf("u%d:{PLAIN}password%[1]d\n", i)
	}
	text += "placed:::::::pair=q"
	var bad []int
	note := func(line int, _ error) { bad = append(bad, line) }

	cut := strings.Index(text, "word500") // half a password must not be stored
	first, err := d.Import(t.Context(), io.MultiReader(strings.NewReader(text[:cut]), iotest.ErrReader(io.ErrUnexpectedEOF)), note)
	if err == nil || first.Added != 501 || !slices.Equal(bad, []int{3, 4, 5, 6}) {
		t.Fatalf("got %+v and %v, with the bad lines %v", first, err, bad)
	}
	second, err := d.Import(t.Context(), strings.NewReader(text), note)
	if want := (directory.Imported{Added: 501, Present: 501, Bad: 4}); err != nil || second != want {
		t.Fatalf("got %+v and %v, want %+v", second, err, want)
	}
	team, err1 := d.Account(t.Context(), "team")
	placed, err2 := d.Account(t.Context(), "placed")
	pairs, err3 := d.Pairs(t.Context())
	counts, err4 := d.Counts(t.Context(), pairs)
	must.Succeed(t, errors.Join(err1, err2, err3, err4))
	if team.MemberPasswords["u999"] != "{PLAIN}password999" || placed.Pair != "q" || counts[0]+counts[1] != users+2 || slices.Min(counts) < users*45/100 {
		t.Errorf("got %+v and %+v, and the counts %v", team, placed, counts)
	}
}

func TestTLSBothWays(t *testing.T) {
	d := start(t)
	cert, key := pairtest.Certificate(t)
	d.Options.TLS = transport.TLSInfo{CertFile: cert, KeyFile: key, TrustedCAFile: cert, ClientCertAuth: true}
	d.Restart()
	list := func(patience time.Duration, c config.Directory) error {
		c.Endpoints = []string{"https://" + d.Options.Listen}
		client, err := directory.Open(c)
		must.Succeed(t, err)
		defer client.Close()
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		_, err = client.Pairs(ctx)
		return err
	}
	must.Succeed(t, list(time.Minute, config.Directory{CAFile: cert, CertFile: cert, KeyFile: key}))
	if list(time.Second, config.Directory{CAFile: cert}) == nil {
		t.Error("a client without a certificate got in")
	}
}
