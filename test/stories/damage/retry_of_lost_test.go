package damage_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug CK1.
func TestLostMailShowsAsSoonAsItsRetryIsAcknowledged(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "both copies are damaged", func(r *rig.Rig, account string) {
		r.Must(r.Send(a, account, "unlucky", 5000))
		r.Settle()
		for side := range r.Sides {
			r.DamageBody(side, account, "unlucky")
		}
		r.Login(account).Ask("FETCH 1:* BODY.PEEK[]")
		r.AwaitLosses(a, 0, 1, account)
		r.AwaitLosses(b, 0, 1, account)
		r.Settle()
		r.Must(r.Send(b, account, "unlucky", 5000))
		for _, side := range []int{b, a} {
			if err := r.Current(side, account); err != nil {
				r.T.Errorf("on side %d: %v", side, err)
			}
		}
	})
}
