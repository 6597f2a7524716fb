package slowdisk_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug Z12. The peer's own clients come before it cedes an account's lead, just then, or afterwards.
func TestClientsOfASideThatCedesTheLeadSeeNothingStaleOrRenumbered(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		r.Pair()
		time.Sleep(rig.Bound)
		use := func(side int, account string) {
			name := fmt.Sprint("on ", side)
			r.Must(r.Send(side, account, name, 100))
			r.Must(r.Current(side, account))
			r.Must(r.Mark(side, account, name, mailbox.Flagged))
			r.Must(r.Current(1-side, account))
		}
		r.KeepsTheLink(func() {
			r.Wire.HoldUpAllButSignals(a, 1800*time.Millisecond)
			var clients sync.WaitGroup
			for i := range 100 {
				account := fmt.Sprint("m", i)
				clients.Go(func() { use(a, account) })
				clients.Go(func() {
					time.Sleep(time.Duration(i) * 20 * time.Millisecond)
					use(b, account)
				})
			}
			clients.Wait()
		})
		r.ConvergeWithin(0)
	})
}

// Bug Z12. Side a leads accounts whose bids have yet to come, and then the link ends in one way or another.
func TestALinkThatEndsBeforeTheLateBidsLosesNothing(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		then    func(*rig.Rig)
		newUIDs int
	}{
		"a cut":                    {(*rig.Rig).Part, 0},
		"the leader's crash":       {func(r *rig.Rig) { r.Restart(a, r.Image(a, 50)) }, 0},
		"the other's crash":        {func(r *rig.Rig) { r.Restart(b, r.Image(b, 50)) }, 0},
		"the other's disk is lost": {func(r *rig.Rig) { r.Restart(b, vfs.NewCrashableMem()) }, 1},
	} {
		t.Run(name, func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				useAll := func(side int, name string) {
					var clients sync.WaitGroup
					for i := range 20 {
						clients.Go(func() {
							r.Must(r.Send(side, fmt.Sprint("m", i), name, 100))
							r.Must(r.Current(side, fmt.Sprint("m", i)))
						})
					}
					clients.Wait()
				}
				r.Pair()
				useAll(b, "on an earlier link")
				r.Settle()
				r.Part()
				r.Rejoin()
				time.Sleep(rig.Bound)

				const late = 1800 * time.Millisecond
				r.Wire.HoldUpAllButSignals(a, late)
				r.InTime(late/2, "the use of ceded accounts", func() error { useAll(a, "ceded"); return nil })
				r.Wire.Cut()
				c.then(r)
				useAll(a, "apart")
				r.Rejoin()
				useAll(b, "linked again")
				r.ConvergeWithin(c.newUIDs)
			})
		})
	}
}

// Bug P60.
func TestAPeerWhoseReadsAreSlowDelaysNoConditionalStore(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 100)
		queueReads(r, b, 1800*time.Millisecond)
		client := r.Login("c50")
		r.KeepsTheLink(func() {
			r.Promptly("a conditional STORE on a", func() error { return client.Do(`STORE 1 (UNCHANGEDSINCE 1000) +FLAGS (\Flagged)`) })
		})
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug L72. The account has not changed on either side, and the slow one is not through its queue.
func TestASlowPeerThatIsCatchingUpDelaysNoOtherAccount(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 100)
		r.Part()
		for i := range 50 {
			r.Must(r.Send(b, fmt.Sprint("c", i), "apart", 100))
		}
		r.Restart(b, r.Sides[b].FS)
		r.Restart(b, r.Sides[b].FS) // so that they are no longer in memory
		queueReads(r, b, 1800*time.Millisecond)
		r.Rejoin()
		r.KeepsTheLink(func() { r.Promptly("a read on a", func() error { return r.Read(a, "c75") }) })
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug L72. The healthy side's clients ask for the lead of every account, and half of those have mail that only the slow side has.
func TestASlowPeerThatIsCatchingUpCedesNoAccountThatHasChanged(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		coldAccounts(r, 20)
		r.Part()
		for i := range 10 {
			r.Must(r.Send(b, fmt.Sprint("c", i), "apart", 100))
			r.Must(r.Read(b, fmt.Sprint("c", i)))
		}
		r.Restart(b, r.Sides[b].FS)
		r.Restart(b, r.Sides[b].FS)
		queueReads(r, b, 500*time.Millisecond)
		r.Rejoin()
		var clients sync.WaitGroup
		for i := range 20 {
			clients.Go(func() {
				r.Must(r.Send(a, fmt.Sprint("c", i), "linked", 100))
				r.Must(r.Current(a, fmt.Sprint("c", i)))
			})
		}
		clients.Wait()
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug P60. Clients use it as a lock. The slow side's comes before the healthy side's, while the lead changes hands, or afterwards.
func TestOneOfTwoConditionalStoresSucceedsBesideASlowPeer(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const accounts = 40
		var views [accounts]rig.View
		coldAccounts(r, accounts)
		for i := range views {
			if i%2 == 0 { // the others have no leader yet
				r.Must(r.Send(a, fmt.Sprint("c", i), "linked", 100))
			}
			var err error
			views[i], err = r.List(a, fmt.Sprint("c", i))
			r.Must(err)
		}
		r.Settle()
		r.Wire.HoldUpAllButSignals(a, 1800*time.Millisecond)
		var wins [accounts]atomic.Int32
		var clients sync.WaitGroup
		for i, v := range views {
			for side, after := range [2]time.Duration{a: 200 * time.Millisecond, b: time.Duration(i) * 20 * time.Millisecond} {
				clients.Go(func() {
					time.Sleep(after)
					h := r.Sides[side].Open(fmt.Sprint("c", i))
					defer h.Close()
					m := v.Listed[0]
					change := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{fmt.Sprint("lock", side)}, Conditional: true, UnchangedSince: m.ModSeq}
					modified, err := h.Store(r.T.Context(), v.Ref, []mailbox.UID{m.UID}, change)
					r.Must(err)
					if len(modified) == 0 {
						wins[i].Add(1)
					}
				})
			}
		}
		clients.Wait()
		for i := range wins {
			if n := wins[i].Load(); n != 1 {
				t.Errorf("in account c%d, %d succeeded", i, n)
			}
		}
		r.ConvergeWithin(0)
	})
}

// Bug P60. The leader decides at once, but its answer waits for its disk.
func TestALeaderWhoseSyncsAreSlowDelaysNoConditionalStore(t *testing.T) {
	if isolate.KnownBug(t, "P60", `a conditional STORE on a at \S+ took \S+, with error <nil>`) {
		return
	}
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		account := rig.AccountAt(b)
		r.Must(r.Send(b, account, "first", 100))
		r.Settle()
		client := r.Login(account)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				time.Sleep(1500 * time.Millisecond)
			}
			return nil
		})
		r.Promptly("a conditional STORE on a", func() error { return client.Do(`STORE 1 (UNCHANGEDSINCE 1000) +FLAGS (\Flagged)`) })
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}

// Bug P60. The slow side leads already, and has yet to read the message.
func TestALeaderWhoseReadsAreSlowDelaysNoConditionalStore(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		account := rig.AccountAt(b)
		r.Must(r.Send(a, account, "stranded", 100))
		r.Multiply(account, 10)
		for _, side := range []int{b, b} {
			r.Settle()
			r.Restart(side, r.Sides[side].FS)
		}
		r.Settle()
		time.Sleep(10 * time.Second)
		r.Must(r.Send(b, account, "so that b leads", 100))
		client := r.Login(account)
		r.Must(client.Do("SELECT Trash"))
		queueReads(r, b, 1800*time.Millisecond)
		r.KeepsTheLink(func() {
			r.Promptly("a conditional STORE on a", func() error { return client.Do(`STORE 500 (UNCHANGEDSINCE 100000) +FLAGS (\Flagged)`) })
		})
		r.Fault.Store(nil)
		r.ConvergeWithin(0)
	})
}
