package catchup_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// returns lists the disks with which side b may come back.
var returns = map[string]func(*rig.Rig){
	"its own disk":  func(*rig.Rig) {},
	"an empty disk": func(r *rig.Rig) { r.Restore(b, vfs.NewCrashableMem()) },
}

func forAccounts(n int, do func(account string)) {
	var clients sync.WaitGroup
	for i := range n {
		clients.Go(func() { do(fmt.Sprint("m", i)) })
	}
	clients.Wait()
}

// The link is narrow, so the catch-up's window stays full, and the last account waits for its turn.
func TestAPollThatFindsNothingNewWaitsForNoJoin(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for name, disk := range returns {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				const last = "z"
				r.Pair()
				r.AwaitClearWitness(b)
				r.Stop(b)
				forAccounts(1500, func(account string) { r.Must(r.Send(a, account, "meanwhile", 10)) })
				r.Must(r.Send(a, last, "meanwhile", 10))
				session := r.Login(last)
				r.Wire.SetRoundTrip(2 * time.Millisecond)
				r.Wire.Limit(100 << 10)
				disk(r)
				r.Restart(b, r.Sides[b].FS)
				r.AwaitLink()
				time.Sleep(200 * time.Millisecond)
				r.Promptly("a NOOP", func() error { return session.Do("NOOP") }) // its notice shares the link's queue
				time.Sleep(time.Second)
				r.Must(r.Sides[b].Peek(last, func(l *ledger.Ledger) {
					if l.Messages != 0 {
						r.T.Error("the poll has made the account join ahead of its turn")
					}
				}))
				r.Must(r.Send(b, last, "since", 10))
				r.Must(r.Current(a, last))
				r.Wire.Limit(0)
				r.ConvergeWithin(0)
			})
		})
	}
}

// Side b's bids are held up, but only after its roll. It has mail of its own in one account, for which side a's clients must wait.
func TestTheHealthySideLeadsWithoutTheOthersBids(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Part()
		r.Must(r.Send(b, "m0", "apart", 10))
		forAccounts(20, func(account string) {
			r.Must(r.Read(a, account))
			r.Must(r.Send(a, account, "meanwhile", 10))
		})
		r.Wire.SetRoundTrip(200 * time.Millisecond)
		r.Rejoin()
		time.Sleep(150 * time.Millisecond)
		r.Wire.HoldUpAllButSignals(a, 1800*time.Millisecond)
		forAccounts(20, func(account string) {
			if account == "m0" {
				r.Must(r.Current(a, account))
			} else {
				r.InTime(time.Second, "a listing", func() error { return r.Current(a, account) })
			}
		})
		r.ConvergeWithin(0)
	})
}
