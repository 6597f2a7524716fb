package roster

import (
	"errors"
	"log/slog"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/lab/must"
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

	for _, memo := range memos {
		must.Succeed(t, Memos{b}.Take(t.Context(), memo, true))
	}
	if got, _ := b.Current("ann"); got.Password != "{PLAIN}first" {
		t.Fatalf("what may be a drill has set the password %q", got.Password)
	}
	for _, memo := range append(append(memos, early...), memos...) {
		must.Succeed(t, Memos{b}.Take(t.Context(), memo, false))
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
