package link_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// The first link of a side that has just started is reset at once. Its peer pauses, and the next link must come up before that side's lease has run out.
func resetAfterAStart(t *testing.T, roundTrip time.Duration) {
	rig.AtEachHome(t, fmt.Sprint("a round trip of ", roundTrip), func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(roundTrip)
		r.Stop(b)
		time.Sleep(rig.Bound)
		r.Must(r.Send(a, account, "during the outage", 10))
		r.Must(r.Read(a, account))
		for i := range 300 {
			r.Must(r.Send(a, fmt.Sprint("m", i), "backlog", 0))
		}
		r.Restart(b, r.Sides[b].FS)
		r.AwaitLink()
		r.Wire.Repair()
		if err := r.Current(b, account); err != nil {
			r.T.Errorf("both servers run, and the network is whole: %v", err)
		}
	})
}

// Bug H6.
func TestAResetJustAfterAStartShowsNothingStale(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	resetAfterAStart(t, 40*time.Millisecond)
}

// Bug H6.
func TestAResetJustAfterAStartOnALongLink(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	resetAfterAStart(t, 250*time.Millisecond)
}

// Bug H6. Whenever the reset comes, and also if the network is only there late in the first lease.
func TestAResetAtAnyMomentAfterAStart(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const ms = time.Millisecond
	for _, path := range []struct {
		roundTrip, late time.Duration
		rate            int
	}{{roundTrip: 350 * ms}, {roundTrip: 100 * ms, rate: 20 << 10}, {roundTrip: 40 * ms, late: 1500 * ms}} {
		for reset := 100 * ms; reset < 1600*ms; reset += 200 * ms {
			rig.AtEachHome(t, fmt.Sprint(path, ", reset after ", reset), func(r *rig.Rig, account string) {
				r.Wire.SetRoundTrip(path.roundTrip)
				r.Stop(b)
				r.Part()
				r.Must(r.Send(a, account, "during the outage", 10))
				r.Must(r.Read(a, account))
				r.Wire.Limit(path.rate)
				r.Restart(b, r.Sides[b].FS)
				time.Sleep(path.late)
				r.Wire.Repair()
				time.Sleep(reset)
				r.Wire.Repair()
				r.Must(r.Current(b, account))
			})
		}
	}
}

// Bug H6. If the peer is heard and then gone for good, the wait ends, and deliveries have no part in it.
func TestASideThatHeardItsPeerOnceServesAloneInTheEnd(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for roundTrip, limit := range map[time.Duration]time.Duration{10 * time.Millisecond: rig.Bound, 350 * time.Millisecond: 2 * rig.Bound} {
		rig.AtEachHome(t, fmt.Sprint(roundTrip), func(r *rig.Rig, account string) {
			r.Wire.SetRoundTrip(roundTrip)
			r.Restart(b, r.Sides[b].FS)
			time.Sleep(2 * roundTrip)
			r.Wire.Cut()
			r.InTime(limit, "a delivery and a look", func() error {
				r.Promptly("a delivery", func() error { return r.Send(b, account, "new", 10) })
				return r.Read(b, account)
			})
		})
	}
}

// Bug R6. When a link breaks, a side looks for the next only once the old one's workers and bodies have finished with its disk
// (runLink waits for them). Meanwhile it turns the peer away, and counts that time as the peer's silence. So beside a slow disk,
// a connection that is merely reset becomes a split brain: both sides serve alone, show stale folders, and renumber mail.
func TestALinkThatIsResetBesideASlowDiskIsBackAtOnceAndRenumbersNothing(t *testing.T) {
	for _, slow := range []time.Duration{0, 6 * time.Second} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint("reads of ", slow), func(r *rig.Rig, account string) {
			r.Part()
			r.Must(r.Send(b, "other", "backlog", 8<<10))
			r.Inject(func(side int, op errorfs.Op) error { // as in TestABacklogThatTricklesOffASlowDiskDelaysNoListing
				if side == b && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, rig.Bodies) {
					time.Sleep(slow)
				}
				return nil
			})
			r.Rejoin()
			time.Sleep(time.Second)
			r.Wire.Repair() // which only resets the connections: the network works throughout
			deliverAndList(r, account)
			r.Inject(func(int, errorfs.Op) error { return nil })
			r.ConvergeWithin(0)
		})
	}
	for _, slow := range []time.Duration{300 * time.Millisecond, 1500 * time.Millisecond} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint("syncs of ", slow), func(r *rig.Rig, account string) {
			cure := r.Stall(slow, rig.Bodies)
			stop := r.Every(100*time.Millisecond, func(i int, clients *sync.WaitGroup) {
				clients.Go(func() { r.Must(r.Send(a, "other", fmt.Sprint(i), 1000)) })
			})
			time.Sleep(5 * time.Second)
			r.Wire.Repair()
			deliverAndList(r, account)
			stop()
			cure()
			r.ConvergeWithin(0)
		})
	}
}

// deliverAndList delivers a message to a, and lists the folder on both sides.
func deliverAndList(r *rig.Rig, account string) {
	r.Must(r.Send(a, account, "new", 10))
	for side := range r.Sides {
		if err := r.Current(side, account); err != nil {
			r.T.Errorf("with no partition: %v", err)
		}
	}
}

// Bug R6. The old link's worker is still in a step, which takes several slow reads of the metadata.
func TestALinkThatIsResetDuringASlowStepIsBackAtOnce(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "reads of 1.5 s", func(r *rig.Rig, account string) {
		for range 2 { // the second start has none of the account in memory
			r.Restart(b, r.Sides[b].FS)
			r.Settle()
		}
		time.Sleep(10 * time.Second)
		r.Inject(func(side int, op errorfs.Op) error {
			if side == b && rig.Reads(".sst")(op) {
				time.Sleep(1500 * time.Millisecond)
			}
			return nil
		})
		r.Must(r.Send(a, account, "before the reset", 10))
		links := r.Sides[a].Status().Links
		r.Wire.Repair()
		time.Sleep(time.Second / 2)
		if r.Sides[a].Status().Links == links {
			r.T.Error("the link is not back")
		}
		r.Fault.Store(nil)
		deliverAndList(r, account)
		r.ConvergeWithin(0)
	})
}

// Bug Q2. A client had waited on a link for its account's records, for longer than one waits for a peer that is away. When that
// link broke, it was refused at once, though the side was healthy and could serve it alone within a lease.
func TestAClientThatWaitedLongOnALinkIsServedWhenThatBreaks(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const cutAfter = 20 * time.Second
	rig.AtEachHome(t, "a STATUS", func(r *rig.Rig, account string) {
		r.DeliverApart(b, account, 6000)
		r.Must(r.Current(b, account))
		r.Wire.Limit(16 << 10)
		r.Rejoin()
		began := time.Now()
		time.AfterFunc(cutAfter, r.Wire.Cut)
		r.InTime(cutAfter+rig.Bound, "a STATUS", func() error { return r.Status(a, account) })
		if time.Since(began) < cutAfter {
			r.T.Fatal("the records crossed before the cut")
		}
		r.Wire.Limit(0)
		r.Rejoin()
		r.Converge()
	})
}

// Bug Q2. No break is long enough for the side to go on alone, and no link for the records to cross. The breaks added up to a refusal.
func TestShortBreaksDoNotAddUpToARefusal(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.AtEachHome(t, "a STATUS", func(r *rig.Rig, account string) {
		r.DeliverApart(b, account, 300)
		r.Must(r.Current(b, account))
		r.Wire.SetRoundTrip(40 * time.Millisecond)
		relink := func() {
			r.Wire.HoldUpAllButSignals(b, 0)
			r.Wire.Repair()
			for !r.Sides[a].Status().Linked {
				time.Sleep(time.Millisecond)
			}
			r.Wire.HoldUpAllButSignals(b, time.Second)
		}
		relink()
		var client sync.WaitGroup
		client.Go(func() { r.InTime(time.Minute, "a STATUS", func() error { return r.Status(a, account) }) })
		for range 20 {
			time.Sleep(900 * time.Millisecond)
			r.Wire.Cut()
			time.Sleep(700 * time.Millisecond)
			relink()
		}
		client.Wait()
		r.Converge()
	})
}
