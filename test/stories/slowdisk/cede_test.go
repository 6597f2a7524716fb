package slowdisk_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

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
	if isolate.KnownBug(t, "P60", `a conditional STORE on a at \S+ took \S+, with error <nil>`) {
		return
	}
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

// Bug L72. The account has not changed on either side, but a side cedes nothing until it is through its queue.
func TestASlowPeerThatIsCatchingUpDelaysNoOtherAccount(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "L72", `a read on a at \S+ took \S+, with error <nil>`) {
		return
	}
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
