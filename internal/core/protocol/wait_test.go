package protocol

import "testing"

// Bug V10.
func TestACallLooksAgainWhenItsAccountIsNoLongerSetAside(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	connect(pair)
	run(t, pair, timing.Lease, 0, 1)
	pair[0].SetAside("u", pair[0].now)
	signal(pair, 0, 1)
	for side, s := range pair {
		look := &Call{Command: new(Command)}
		s.step(func() { s.account.Admit(look, func() { t.Error("it was admitted") }) })
		if got := look.LookAgain() - s.now; got != timing.asideTime() {
			t.Errorf("on side %d it sleeps for %v, and the account may be tried again in %v", side, got, timing.asideTime())
		}
	}
}
