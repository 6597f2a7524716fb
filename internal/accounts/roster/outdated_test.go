package roster

import (
	"errors"
	"os"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/userdb"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bug CN4. Bug CN13. Bug CN16.
func TestThePeersLaterListingEndsOnlyTheSessionsThatItsLineEnds(t *testing.T) {
	t.Parallel()
	r := twoRosters(t, "ann:{PLAIN}a::::::database=1 indirect_aliases=sales\n")[0]
	grant := must.Get(auth.New(r.file).Login(t.Context(), nil, "ann", "", "a"))(t)
	must.Succeed(t, r.UseDatabase(new(userdb.DB)))
	r.review()
	for line, holds := range map[string]bool{
		"ann:{PLAIN}a::::::database=1 database_app_passwords=phone={PLAIN}p": true,
		"ann:{PLAIN}a::::::database=1 database_changed=new":                  false,
		"ann:{PLAIN}b::::::database=1":                                       false,
		"ann:{PLAIN}a::::::database=2":                                       false,
		"ann:{PLAIN}a::::::database=1 nologin":                               false,
	} {
		ours := must.Get(r.file.Current("ann"))(t)
		theirs, _, _ := auth.ParseLine(line)
		r.peersListing.Store(nil)
		r.notePeersListing(time.Now(), map[string]bool{"ann": digestOf(ours) != digestOf(theirs)}, map[string]listed{"ann": {Line: line}})
		r.peersListing.Load().since = time.Now().Add(time.Hour)
		if !auth.New(r).Holds(grant) {
			t.Errorf("%q ends the session before this side has listed", line)
		}
		r.peersListing.Load().since = time.Now().Add(-sessionsGrace)
		if got := auth.New(r).Holds(grant); got != holds {
			t.Errorf("with %q on the peer, the session holds: %v", line, got)
		}
		if !r.peerListedLater("sales", forMail) {
			t.Error("an alias that the peer no longer has takes mail")
		}
	}
}

// Bug LF2.
func TestADiskThatIsCutOffInItsRebuildKnowsOfNoLaterOwners(t *testing.T) {
	t.Parallel()
	r := twoRosters(t, "")[0]
	r.status, r.link.PeerGone = func() replica.Status { return replica.Status{Rebuilding: true} }, func() bool { return false }
	for unfilled, want := range map[bool]error{true: errUnfilled, false: nil} {
		r.link.Unfilled = func() bool { return unfilled }
		if err := r.awaitAllMail(t.Context()); !errors.Is(err, want) {
			t.Errorf("got %v, want %v", err, want)
		}
	}
}

// Bug DA6.
func TestTheFirstListingIsNotedThoughItChangesNothing(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:::::::database=1\n")
	meet(t, sides, 0)
	r := sides[0]
	r.started, r.status = make(chan struct{}), func() replica.Status { return replica.Status{Linked: true} }
	close(r.started)
	must.Succeed(t, r.UseDatabase(new(userdb.DB)))
	if plan := must.Get(r.copyDatabase(t.Context(), []auth.Record{must.Get(r.Current("ann"))(t)}))(t); len(plan.Put) > 0 {
		t.Fatalf("it changes %v", plan.Put)
	}
	must.Get(os.Stat(r.files.listedPath()))(t)
}

// Bug DA3. Bug DA8.
func TestANameIsDatedOnlyIfAnotherHasHadIt(t *testing.T) {
	t.Parallel()
	r, now := new(Roster), time.Now()
	r.view.Store(&view{history: history{
		"ann":   {Key: "ann", Name: "ann", State: active, Turn: 2, Began: now},
		"ann*1": {Key: "ann*1", Name: "anne", Formerly: "ann", State: active, Turn: 1, Began: now},
		"bob":   {Key: "bob", Name: "rob", Formerly: "bob", State: active, Turn: 1, Began: now},
	}})
	if restored, renamed := r.NamedAt("ann"), r.NamedAt("bob"); restored.IsZero() || !renamed.IsZero() {
		t.Errorf("the restored account has %v, and the renamed one %v", restored, renamed)
	}
}
