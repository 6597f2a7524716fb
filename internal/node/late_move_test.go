package node_test

import (
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Home empties an account that has left, and goes down before that has crossed. The machine that
// it had replaced then hands its mail to the other side, and is told that it may be switched off.
func TestBugL5AReplacedMachinesMailOutlastsTheEmptyingThatItCrosses(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		account := accountAt(b)
		r.pair()
		r.must(r.send(a, account, "moved", 100))
		r.settle()
		r.part()
		r.must(r.send(b, account, "only on the old machine", 100))
		old := r.image(b, 100)
		r.restart(b, vfs.NewCrashableMem())
		r.wire.repair()
		r.settle()

		var mover sync.WaitGroup
		emptied := make(chan struct{})
		mover.Go(func() {
			_ = r.sides[b].Install(r.t.Context(), account, func(acc *merge.Account) error { // the move takes this step again
				r.wire.holdUp(b, time.Second)
				close(emptied)
				return vacateAccount(acc)
			})
		})
		<-emptied
		time.Sleep(100 * time.Millisecond)
		r.sides[b].dead.Store(true)
		r.unplug(b)
		successor := r.image(b, 0)
		time.Sleep(bound)
		mover.Wait()
		r.restart(b, old)
		r.await("the hand-over", func() bool {
			s := r.sides[b].Status()
			return r.sides[b].Replaced() && s.Backlog.Changes+s.Backlog.Messages == 0
		})
		r.restart(b, successor)
		r.settle()
		for side, s := range r.sides {
			r.must(s.Peek(account, func(l *ledger.Ledger) {
				if acc := (merge.Account{Ledger: l}); l.Messages != 1 || !acc.Vacated() || !acc.HasLateMailBeside(merge.Stay{}) {
					t.Errorf("side %d has %d messages; vacated: %v", side, l.Messages, acc.Vacated())
				}
			}))
		}
	})
}

func TestBugN5AMoveHearsOfADeletionOnEitherSideBetweenItsPasses(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		drain := func(side int, name string) {
			r.must(r.send(side, "u0", name, 100))
			moveNamed(r, side, mailbox.Inbox, "", name)
			r.settle()
		}
		drain(a, "earlier")
		defer r.sides[a].TrackChanges("u0")()
		drain(a, "here")
		drain(b, "there")
		r.must(r.sides[a].Survey(r.t.Context(), "u0", func(acc *merge.Account) {
			if p, _ := acc.PackAgain(new(merge.Parcel)); len(p.Deleted) != 2 {
				t.Errorf("the pass carries %d deletions, want 2", len(p.Deleted))
			}
		}))
	})
}
