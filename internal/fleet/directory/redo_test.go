package directory_test

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/fleet/directory/directorytest"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs DF1 and DF6.
func TestARenamedAccountsKeyIsNotKeptForItsLastName(t *testing.T) {
	d, ctx := start(t), t.Context()
	restore := snapshot(t, d)
	add(t, d, "bob", "p")
	must.Succeed(t, d.Rename(ctx, "bob", "rob"))
	must.Get(rawClient(t, d).Put(ctx, "/twinbox/1/removed/p/bob bob", "1"))(t) // the pair confirms it
	add(t, d, "bob", "p")
	newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	restore(bump)
	awaitKeys(t, d, "p/closing/", func(n int64) bool { return n > 0 })
	for _, name := range []string{"bob", "rob"} {
		add(t, d, name, "p")
		if key := must.Get(d.Account(ctx, name))(t).Key(); key != name {
			t.Errorf("the first owner of %s has the key %s", name, key)
		}
	}
}

// lists has the directory copy an answer, which is names and their ids by turns.
func lists(t *testing.T, d *directorytest.Directory, rows ...string) {
	must.Succeed(t, copies(t, d, rows...))
}

func copies(t *testing.T, d *directorytest.Directory, rows ...string) error {
	var answer []auth.Record
	for row := range slices.Chunk(rows, 2) {
		answer = append(answer, auth.Record{Account: auth.Account{Name: row[0]}, Password: "{PLAIN}" + row[1], FromDatabase: true, ID: auth.HashID(row[1])})
	}
	_, err := d.CopyDatabase(t.Context(), answer)
	return err
}

// Bug DF7.
func TestARestoreGivesNoMailboxToAnotherID(t *testing.T) {
	succeed := func(t *testing.T, d *directorytest.Directory) {
		must.Succeed(t, d.Rename(t.Context(), "di", "dora"))
		must.Get(rawClient(t, d).Put(t.Context(), "/twinbox/1/removed/p/di di", "1"))(t) // the pair confirms it
		add(t, d, "di", "p")
	}
	for name, c := range map[string]struct {
		lost func(*testing.T, *directorytest.Directory)
		rows []string
		hold auth.Hold
	}{
		"not yet listed": {func(*testing.T, *directorytest.Directory) {}, nil, auth.OtherID},
		"on hold":        {func(t *testing.T, d *directorytest.Directory) { lists(t, d, "di", "second") }, nil, auth.OtherID},
		"removed":        {func(t *testing.T, d *directorytest.Directory) { must.Succeed(t, d.Remove(t.Context(), "di")) }, nil, auth.OtherID},
		"renamed":        {succeed, []string{"dora", "first"}, auth.Renaming},
	} {
		t.Run(name, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			restore := snapshot(t, d)
			add(t, d, "di", "p")
			lists(t, d, "di", "first")
			m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
			heard := func(mark string) {
				add(t, d, mark, "p")
				must.Succeed(t, m.Wait(ctx, must.Get(d.Account(ctx, mark))(t).Revision))
			}
			c.lost(t, d)
			heard("before")
			restore(bump)
			heard("after")
			m.stop()

			rows := append([]string{"di", "second"}, c.rows...)
			for row := range slices.Chunk(rows, 2) {
				add(t, d, row[0], "p")
			}
			lists(t, d, rows...)
			must.Succeed(t, d.Assume(ctx, "di", "p")) // which ends every other doubt
			m.run(t, d, directory.Linked)
			heard("listed")
			if r, err := m.Portion.Find("di"); !errors.Is(err, auth.ErrBusy) || m.Open("di") || !m.says("to another id") {
				t.Fatalf("the pair gives %q (%v), and says %v", r.Line(), err, m.Troubles())
			}

			awaitKeys(t, d, "p/owner/", func(n int64) bool { return n > 0 })
			for range 3 {
				lists(t, d, rows...)
				if a := must.Get(d.Account(ctx, "di"))(t); a.Held != c.hold || a.ID != auth.HashID("first") || a.Password != "" {
					t.Fatalf("the directory has %q", a.Record().Line())
				}
			}
			if c.hold.AwaitsAccept() {
				must.Succeed(t, d.ForgetID(ctx, "di"))
			} else {
				rows = []string{"di", "first"}
			}
			lists(t, d, rows...)
			heard("settled")
			if r, err := m.Portion.Find("di"); err != nil || r.Password != "{PLAIN}"+rows[1] || !m.Open("di") {
				t.Errorf("once that is settled the pair gives %q (%v)", r.Line(), err)
			}
		})
	}
}

// Bug EE4.
func TestNoPairHasAnothersAccountPutOnHold(t *testing.T) {
	first, second := auth.HashID("first"), auth.HashID("second")
	for name, forged := range map[string]struct{ path, value string }{
		"an objection":  {"key/p/owner/" + first + "-" + second + "/di", ""},
		"a brought key": {"witness/p/brought/eve", auth.FirstKey("eve", first)},
	} {
		t.Run(name, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			add(t, d, "di", "p")
			add(t, d, "dora", "q")
			lists(t, d, "di", "second", "dora", "first")
			before := must.Get(d.Account(ctx, "dora"))(t)
			for _, when := range []string{"before", "after"} {
				must.Get(rawClient(t, d).Put(ctx, "/twinbox/1/"+forged.path, forged.value))(t)
				for range 20 { // of two accounts with one id, a listing picks either
					lists(t, d, "di", "second", "dora", "first")
				}
				if a := must.Get(d.Account(ctx, "dora"))(t); a.Revision != before.Revision {
					t.Fatalf("%s a restore the other pair's account was written, and is %q", when, a.Record().Line())
				}
				snapshot(t, d)(bump)
			}
		})
	}
}

// Bug EE4.
func TestAnObjectionFromBeforeARestoreNeverCounts(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "di", "p")
	lists(t, d, "di", "second")
	must.Get(rawClient(t, d).Put(ctx, "/twinbox/1/key/p/owner/"+auth.HashID("first")+"-"+auth.HashID("second")+"/di", ""))(t)
	must.Succeed(t, d.RecallOwners(ctx))
	snapshot(t, d)(bump)
	must.Succeed(t, d.RecallOwners(ctx))
	if a := must.Get(d.Account(ctx, "di"))(t); a.Held != "" {
		t.Errorf("the account is %q", a.Record().Line())
	}
}

// Bug EC6. The mail is on q, and a new account would go to p.
func TestARenameThatARestoreHasForgottenGetsNoDoubleAndCanBeRedone(t *testing.T) {
	for name, newcomer := range map[string][]string{"the old name is free": nil, "it has a new owner": {"di", "second"}} {
		t.Run(name, func(t *testing.T) {
			d, ctx := start(t), t.Context()
			must.Succeed(t, d.AfterListing(ctx, nil, time.Hour))
			m := newMachine(t, "q", mailbox.A).run(t, d, directory.Linked)
			awaitKeys(t, d, "q/reporter/", func(n int64) bool { return n > 0 })
			restore := snapshot(t, d)
			add(t, d, "di", "q")
			lists(t, d, "di", "first")
			must.Succeed(t, d.Rename(ctx, "di", "dora"))
			must.Succeed(t, m.Wait(ctx, must.Get(d.Account(ctx, "dora"))(t).Revision))
			m.stop()
			restore(bump)

			rows := append([]string{"dora", "first"}, newcomer...)
			refused := func(words string) {
				t.Helper()
				refusal := copies(t, d, rows...)
				if _, err := d.Account(ctx, "dora"); !errors.Is(err, auth.ErrUnknown) || refusal == nil || !strings.Contains(refusal.Error(), words) {
					t.Fatalf("the listing says %v, and a look for the new name %v", refusal, err)
				}
			}
			refused("waits for pair q")
			m.run(t, d, directory.Linked)
			awaitKeys(t, d, "q/closing/", func(n int64) bool { return n > 0 })
			refused("account rename di dora")
			if newcomer == nil {
				add(t, d, "di", "q")
				refused("account rename di dora")
			} else {
				awaitKeys(t, d, "q/owner/", func(n int64) bool { return n > 0 })
				lists(t, d, rows...)
			}
			must.Succeed(t, d.Rename(ctx, "di", "dora"))
			lists(t, d, rows...)
			if a := must.Get(d.Account(ctx, "dora"))(t); a.Key() != "di" || a.Pair != "q" || a.Held != "" || a.Password != "{PLAIN}first" {
				t.Errorf("pair %s has %q", a.Pair, a.Record().Line())
			}
		})
	}
}

// Bugs EC2 and EC3.
func TestASideThatMissedARestoreObjectsToNoAcceptedID(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "di", "p")
	lists(t, d, "di", "first")
	m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	m.stop()
	snapshot(t, d)(bump)
	lists(t, d, "di", "second")
	must.Succeed(t, d.ForgetID(ctx, "di"))
	lists(t, d, "di", "second")
	must.Succeed(t, d.Assume(ctx, "di", "p")) // which ends every other doubt
	m.run(t, d, directory.Linked)
	must.Succeed(t, m.Wait(ctx, must.Get(d.Account(ctx, "di"))(t).Revision))
	must.Succeed(t, m.Withheld("di"))
}

// Bug DF2.
func TestNoAddressIsADetailUntilAllPairsHaveReported(t *testing.T) {
	d := start(t)
	restore := snapshot(t, d)
	add(t, d, "ann+shop", "q")
	m, router := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked), runRouter(t, d)
	must.Await(t, "the router's copy", func() bool { return router.Claims("ann+shop") })
	restore(bump)
	must.Await(t, "the next copy", func() bool { return directory.RevisionOf(router) >= bump })
	if !router.Claims("ann+shop") {
		t.Error("the router takes the name for a detail")
	}
	must.Await(t, "the server to defer it", func() bool {
		_, err := m.Claims("ann+shop")
		return errors.Is(err, auth.ErrBusy) && !m.CatchingUp()
	})
}

// Bug DF3. That pair runs 1.1.0, and so never reports.
func TestAPairThatBeganAfterARestoreKeepsNoNameFromBouncing(t *testing.T) {
	d, ctx := startBeforePairs(t), t.Context()
	snapshot(t, d)(bump)
	must.Succeed(t, errors.Join(d.Announce(ctx, "q", mailbox.A, nil), d.Announce(ctx, "q", mailbox.B, nil)))
	a, _ := runPair(t, d, "p")
	a.awaitAnswer(t, "nobody", auth.ErrUnknown)
}

// Bug FF1.
func TestASideThatBeganAfterARestoreHoldsUpNoNewRow(t *testing.T) {
	d := start(t)
	snapshot(t, d)(bump)
	must.Succeed(t, d.AfterListing(t.Context(), nil, time.Hour))
	newMachine(t, "q", mailbox.A).run(t, d, directory.Alone)
	awaitKeys(t, d, "q/reporter/", func(n int64) bool { return n > 0 })
	lists(t, d, "ann", "first")
}
