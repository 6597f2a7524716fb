package directory_test

import (
	"errors"
	"slices"
	"testing"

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
	var answer []auth.Record
	for row := range slices.Chunk(rows, 2) {
		answer = append(answer, auth.Record{Account: auth.Account{Name: row[0]}, Password: "{PLAIN}" + row[1], FromDatabase: true, ID: auth.HashID(row[1])})
	}
	must.Get(d.CopyDatabase(t.Context(), answer))(t)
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
			add(t, d, "di", "p")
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
func TestNoObjectionCountsBeforeARestore(t *testing.T) {
	d, ctx := start(t), t.Context()
	add(t, d, "di", "p")
	add(t, d, "dora", "q")
	lists(t, d, "di", "second", "dora", "first")
	forged := "/twinbox/1/key/p/owner/" + auth.HashID("first") + "-" + auth.HashID("second") + "/di"
	must.Get(rawClient(t, d).Put(ctx, forged, ""))(t)
	for _, restored := range []bool{false, true} {
		must.Succeed(t, d.RecallOwners(ctx))
		if a := must.Get(d.Account(ctx, "dora"))(t); (a.Password == "") != restored {
			t.Errorf("restored is %v, and the other pair's account %q", restored, a.Record().Line())
		}
		snapshot(t, d)(bump)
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
