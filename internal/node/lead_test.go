package node_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestASlowLeaderHandsOverAndRenumbersNothing(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		stock(r)
		account := accountAt(b)
		c := r.login(account)
		r.keepsTheLink(func() {
			cure := r.stall(1500*time.Millisecond, metadata, bodies)
			for i := range 5 {
				r.quickly("a delivery", func() error { return r.send(a, account, fmt.Sprint(i), 10) })
				r.quickly("a listing", func() error { return r.current(a, account) })
				r.quickly("a change", func() error { return c.do(fmt.Sprintf("STORE 1 +FLAGS (k%d)", i)) })
			}
			r.must(r.current(b, account))
			cure()
			r.convergeWithin(0)
		})
	})
}

// Two clients race to claim a message, as those of a shared mailbox do.
func TestOnlyOneSideWinsAConditionalStore(t *testing.T) {
	t.Parallel()
	for _, delay := range []time.Duration{0, 900 * time.Millisecond} {
		for _, later := range []time.Duration{-300 * time.Millisecond, 0, 300 * time.Millisecond} {
			atEachHome(t, fmt.Sprint("syncs of ", delay, ", b later by ", later), func(r *rig, account string) {
				v, err := r.list(a, account)
				r.must(err)
				r.wire.setRoundTrip(farAway)
				cure := r.stall(delay, metadata)
				var winners atomic.Int64
				var clients sync.WaitGroup
				for side, s := range r.sides {
					clients.Go(func() {
						h := s.Open(account)
						defer h.Close()
						time.Sleep(time.Second + time.Duration(side)*later)
						claim := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{fmt.Sprint("side", side)}, Conditional: true, UnchangedSince: v.ModSeq}
						modified, err := h.Store(r.t.Context(), v.Ref, []mailbox.UID{v.messages[0].UID}, claim)
						if r.must(err); len(modified) == 0 {
							winners.Add(1)
						}
					})
				}
				clients.Wait()
				cure()
				r.convergeWithin(0)
				v, err = r.list(a, account)
				if flags := v.messages[0].Flags; err != nil || winners.Load() != 1 || len(flags) != 1 {
					r.t.Errorf("%d clients won, and the flags are %v, with error %v", winners.Load(), flags, err)
				}
			})
		}
	}
}

// Only signals cross for a while, so all that b knows of the delivery is the notice.
func TestANoticeOutlivesItsAccountInMemory(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a listing on b", func(r *rig, joined string) {
		r.keepsTheLink(func() {
			r.wire.holdUpAllButSignals(a, 1500*time.Millisecond)
			accounts := []string{joined, joined + " is not spoken of"}
			for _, account := range accounts {
				r.quickly("a delivery", func() error { return r.send(a, account, "on one disk", 10) })
			}
			for i := range 30_000 { // far more than stay loaded
				r.sides[b].Open(fmt.Sprint("passing ", i)).Close()
			}
			var clients sync.WaitGroup
			for _, account := range accounts {
				clients.Go(func() { r.must(r.current(b, account)) })
			}
			clients.Wait()
			r.convergeWithin(0)
		})
	})
}

// b has had the mail on its disk for long, but always has later writes of that account under way.
func TestDurableMailDoesNotWaitBehindItsAccountsLaterWrites(t *testing.T) {
	t.Parallel()
	atEachHome(t, "a returns", func(r *rig, account string) {
		r.stop(a)
		r.must(r.send(b, account, "meanwhile", 10))
		cure := r.stall(900*time.Millisecond, metadata)
		stop := r.every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.must(r.send(b, account, fmt.Sprint(i), 10)) })
		})
		time.Sleep(bound)
		r.restart(a, r.sides[a].disk)
		r.awaitLink()
		stopReading := r.every(50*time.Millisecond, func(_ int, clients *sync.WaitGroup) {
			clients.Go(func() { r.quickly("a listing", func() error { return r.current(a, account) }) })
		})
		r.quickly("the first listing", func() error { return r.current(a, account) })
		time.Sleep(bound)
		stopReading()
		stop()
		cure()
		r.convergeWithin(0)
	})
}
