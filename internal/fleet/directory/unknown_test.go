package directory_test

import (
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

// Bugs KN5, KN8 and KN20.
func TestAFleetKnowsWhenItsCopyOfADatabaseIsOutOfDate(t *testing.T) {
	const stale = "out of date"
	d, ctx := start(t), t.Context()
	addPairs(t, d, "not-started")
	m, router := newMachine(t, "q", mailbox.A).run(t, d, directory.Linked), runRouter(t, d)
	awaitRoute(t, router, "nobody", auth.ErrUnknown)
	m.awaitAnswer(t, "nobody", auth.ErrUnknown)

	must.Succeed(t, d.AfterListing(ctx, nil, time.Hour))
	if m.awaitStatus(t, "give servers `database`", true); m.says(stale) {
		t.Error("a copy that was just made is out of date")
	}
	m.answers(t, map[string]error{"nobody": auth.ErrBusy})
	awaitRoute(t, router, "nobody", auth.ErrBusy)

	must.Succeed(t, d.AfterListing(ctx, errors.New("it lists no account at all"), time.Hour))
	m.awaitStatus(t, stale, true)

	_, partly := d.CopyDatabase(ctx, []auth.Record{row("ann", "", "x")})
	if !errors.Is(partly, directory.ErrNotStarted) {
		t.Fatalf("a pair that has not run is no longer waited for: %v", partly)
	}
	must.Succeed(t, d.AfterListing(ctx, partly, time.Hour))
	m.awaitStatus(t, stale, false)
	must.Succeed(t, directory.NoteListing(d.Client, ctx, nil, 5*time.Second))
	m.awaitStatus(t, stale, true)

	must.Succeed(t, d.ForgetDatabase(ctx))
	m.awaitStatus(t, "database", false)
	m.awaitAnswer(t, "nobody", auth.ErrUnknown)
}

// The server is stopped, as its own reports would change the revision.
func TestAListingThatGoesWellWakesNoServer(t *testing.T) {
	d, ctx := start(t), t.Context()
	addPairs(t, d, "not-started")
	m := newMachine(t, "q", mailbox.A).run(t, d, directory.Linked)
	m.awaitAnswer(t, "nobody", auth.ErrUnknown)
	must.Succeed(t, d.AfterListing(ctx, nil, time.Hour))
	m.awaitStatus(t, "give servers `database`", true)
	m.stop()

	raw := rawClient(t, d)
	revision := func() int64 { return must.Get(raw.Get(ctx, "any"))(t).Header.Revision }
	must.Get(raw.Put(ctx, "any", ""))(t) // it follows any write that the server had in flight
	before := revision()
	if must.Succeed(t, d.AfterListing(ctx, nil, time.Hour)); revision() != before {
		t.Error("a listing that goes well wakes every server")
	}
}

// Bug KN16.
func TestStatusWarnsWhileTheDirectoryIsAway(t *testing.T) {
	d := start(t)
	m := newMachine(t, "p", mailbox.A).run(t, d, directory.Linked)
	d.Stop()
	m.awaitStatus(t, "can't follow the directory", true)
	d.Restart()
	m.awaitStatus(t, "can't follow the directory", false)
}

// Bug T40.
func TestAPairIsJoiningUntilBothSidesHave(t *testing.T) {
	d, ctx := start(t), t.Context()
	addPairs(t, d, "r")
	ours := map[string]string{"ann": "ann"}
	must.Succeed(t, d.Bring(ctx, "r", mailbox.A, ours))
	importText(t, d, "ann:{PLAIN}x\n")
	join := func() error {
		_, err := d.Join(ctx, "r", ours, func(string) bool { return true }, mailbox.B)
		return err
	}
	if err := join(); !errors.Is(err, directory.ErrPeerIsLone) {
		t.Errorf("side a's join ends with %v", err)
	}
	a := newMachine(t, "r", mailbox.A).run(t, d, directory.Linked)
	a.awaitLogged(t, "share/r/")
	a.answers(t, map[string]error{"ann": nil, "nobody": auth.ErrBusy})
	must.Succeed(t, errors.Join(d.Announce(ctx, "r", mailbox.B, nil), join()))
	a.awaitAnswer(t, "nobody", auth.ErrUnknown)
}
