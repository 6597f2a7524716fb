package catchup_test

import (
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug SA1. Every step of one account panics on b, and nothing is wrong with a.
func TestAHealthySideServesAnAccountThatItsPeerHasSetAside(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "SA1", `the healthy side refuses the account: `) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		var bug atomic.Bool
		broken := rig.AccountAt(a)
		r.Tweak = func(o *node.Options) {
			side := int(o.Side)
			o.ValidityOffset = func(account string) uint32 {
				if side == b && account == broken && bug.Load() {
					panic("a bug")
				}
				return 0
			}
		}
		rig.Stock(r)
		bug.Store(true)
		r.Must(r.Send(a, broken, "new", 100))
		time.Sleep(30 * time.Second) // for several retries
		if err := r.Read(a, broken); err != nil {
			r.T.Errorf("the healthy side refuses the account: %v", err)
		}
		bug.Store(false)
		r.Await("another try", func() bool { return len(r.Sides[a].Status().Aside)+len(r.Sides[b].Status().Aside) == 0 })
		r.Converge()
	})
}
