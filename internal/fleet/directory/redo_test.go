package directory_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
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
