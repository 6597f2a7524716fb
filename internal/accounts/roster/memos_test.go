package roster

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/replication/lodging"
)

func unshared(r *Roster) [][]byte {
	r.review()
	return Memos{r}.Unshared()
}

func TestALostSidesCommandsAreCarriedOutFromWhatItLodged(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\nbob:{PLAIN}first\ncy:{PLAIN}first\ndee:{PLAIN}first\n")
	a, b := sides[0], sides[1]
	close(b.connected)
	meet := func() {
		for i := range 4 {
			must.Succeed(t, sides[i%2].compare(t.Context()))
		}
	}
	must.Succeed(t, a.files.SetPassword("dee", "{PLAIN}shared"))
	meet()
	if memos := unshared(a); len(memos) > 0 {
		t.Fatalf("the peer has all, and it would lodge %q", memos)
	}

	must.Succeed(t, apart(a).SetPassword("ann", "{PLAIN}second"))
	early := unshared(a)
	must.Succeed(t, errors.Join(apart(a).SetPassword("ann", "{PLAIN}third"), apart(a).Remove("bob"),
		apart(a).Add(auth.Record{Account: auth.Account{Name: "eve"}, Password: "{PLAIN}new"}, "new"),
		apart(a).SetPassword("cy", "{PLAIN}overtaken"), apart(b).SetPassword("cy", "{PLAIN}later")))
	if memos := unshared(a); len(early) != 1 || len(memos) != 4 {
		t.Fatalf("lodged %d memos and then %d, for one name and then four", len(early), len(memos))
	}
	restarted := must.Get(Open(a.files, slog.New(slog.DiscardHandler)))(t)
	memos := unshared(restarted)

	must.Succeed(t, Memos{b}.Take(t.Context(), memos, lodging.NoTrust))
	must.Succeed(t, Memos{b}.Take(t.Context(), memos, lodging.TrustMail))
	if got, _ := b.Current("ann"); got.Password != "{PLAIN}first" {
		t.Fatalf("what may be a drill has set the password %q", got.Password)
	}
	for _, some := range [][][]byte{slices.Concat(early, memos, early), early, memos} {
		must.Succeed(t, Memos{b}.Take(t.Context(), some, lodging.TrustAll))
	}
	for name, want := range map[string]string{"ann": "{PLAIN}third", "bob": "", "cy": "{PLAIN}later", "dee": "{PLAIN}shared", "eve": "{PLAIN}new"} {
		if got, err := b.Current(name); got.Password != want {
			t.Errorf("%s has %q (%v), want %q", name, got.Password, err, want)
		}
	}
	meet() // it was not lost after all
	if troubles, memos := b.Troubles(), append(unshared(a), unshared(b)...); len(troubles)+len(memos) > 0 {
		t.Errorf("%v; left to lodge: %q", troubles, memos)
	}
}

func TestLinesThatDifferByHandLeaveNothingToLodge(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\n")
	must.Succeed(t, sides[0].files.SetPassword("ann", "{PLAIN}second"))
	must.Succeed(t, sides[1].compare(t.Context()))
	must.Succeed(t, auth.Replace(sides[1].files.Accounts, "ann:{PLAIN}by hand\n", nil))
	must.Succeed(t, sides[0].compare(t.Context()))
	if memos := unshared(sides[0]); len(memos) > 0 {
		t.Fatalf("it would lodge %q for ever", memos)
	}
}

// Bug LG2.
func TestAStreamThatIsAdmittedWithoutItsChangesBringsItsLocks(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "ann:{PLAIN}first\nbob:{PLAIN}first\n")
	a, b := sides[0], sides[1]
	close(b.connected)
	setRules(t, a, "ann", auth.ChangeLock(true))
	must.Succeed(t, apart(a).SetPassword("bob", "{PLAIN}drill"))
	must.Succeed(t, Memos{b}.Take(t.Context(), unshared(a), lodging.TrustMail))
	if ann, bob := must.Get(b.Current("ann"))(t), must.Get(b.Current("bob"))(t); !ann.Rules.Lock || bob.Password != "{PLAIN}first" {
		t.Errorf("ann is locked: %v; bob has the password %q", ann.Rules.Lock, bob.Password)
	}
}

// Bug LG3.
func TestAStreamsCommandsAreTakenInOneEdit(t *testing.T) {
	t.Parallel()
	sides := twoRosters(t, "")
	a, b := sides[0], sides[1]
	close(b.connected)
	for i := range 20 {
		must.Succeed(t, apart(a).Add(auth.Record{Account: auth.Account{Name: fmt.Sprint("user", i)}, Password: "{PLAIN}new"}, "new"))
	}
	b.review()
	var edits atomic.Int32
	b.link.Changed = func() { edits.Add(1) }
	must.Succeed(t, Memos{b}.Take(t.Context(), unshared(a), lodging.TrustAll))
	must.Get(b.Current("user19"))(t)
	if edits.Load() != 1 {
		t.Errorf("its accounts changed %d times", edits.Load())
	}
}
