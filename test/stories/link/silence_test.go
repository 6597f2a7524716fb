package link_test

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug P4. The link is silent for just under a lease, works for a moment, and then fails. That moment renewed the lease, but was too short
// for a command that had been waiting. So a healthy server's client waited for two leases, where the promise is 3 s.
func TestTwoSilencesCostNoCommandMoreThanThreeSeconds(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	for contact := time.Duration(0); contact < 100*time.Millisecond; contact += 10 * time.Millisecond { // with none it is one silence
		rig.AtEachHome(t, fmt.Sprint("a contact of ", contact), func(r *rig.Rig, account string) {
			r.Wire.SetRoundTrip(40 * time.Millisecond)
			c := r.Login(account)
			time.Sleep(time.Second)
			const silence = 1500 * time.Millisecond
			r.Wire.HoldUp(a, silence)
			r.Wire.HoldUp(b, silence)
			defer time.AfterFunc(silence+contact-time.Millisecond, r.Wire.Cut).Stop()
			r.Promptly("a STORE", func() error { return c.Do(`STORE 1 +FLAGS (\Seen)`) })
		})
	}
}

// Bug R8. One answer to a heartbeat renewed a mature link's lease in full, however long the silence before it was. So a silence of nearly a
// lease, a moment's contact that is too short for a command, and a second silence kept a client waiting for two leases.
func TestTwoSilencesWithAMomentBetweenThemDelayNoClientForLong(t *testing.T) {
	rig.Long(t)
	for _, first := range []time.Duration{500 * time.Millisecond, 1600 * time.Millisecond} { // the first is the control
		rig.AtEachHome(t, fmt.Sprint("a first silence of ", first), func(r *rig.Rig, account string) {
			c := r.Login(account)
			r.Wire.SetRoundTrip(rig.FarAway)
			time.Sleep(2 * time.Second)
			stall(r, first)
			time.AfterFunc(first+rig.FarAway/2+10*time.Millisecond, func() { stall(r, 5*time.Second) })
			r.Promptly("the command", func() error { return c.Do(`STORE 1 +FLAGS (\Flagged)`) })
			time.Sleep(8 * time.Second)
			r.Converge()
		})
	}
}

// Bug R7. The link lives for as long as heartbeats cross, and nothing was done about a stream that is stuck until it had been silent for
// four leases. So while TCP backed off on the connection for rounds alone, a client whose side had had a notice waited for all of that.
func TestAStreamThatIsStuckDelaysNoClientForLong(t *testing.T) {
	rig.Long(t)
	for _, stuck := range []time.Duration{time.Second, 6200 * time.Millisecond} { // the control; TCP's first five back-offs
		rig.AtEachHome(t, fmt.Sprint("stuck for ", stuck), func(r *rig.Rig, account string) {
			r.Wire.HoldUpAllButSignals(a, stuck)
			r.Promptly("a delivery on a", func() error { return r.Send(a, account, "new", 10) })
			r.Promptly("a listing on b", func() error { return r.Current(b, account) })
			time.Sleep(stuck)
			r.Converge()
		})
	}
}

// Bug R7. The client goes on to read the message, whose body has connections of its own.
func TestStuckStreamsDelayNoReaderOfABodyForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const stuck = 5800 * time.Millisecond
	for name, c := range map[string]struct {
		ways      []int
		roundTrip time.Duration
		pause     time.Duration // between other deliveries
		size      int
	}{
		"one way":      {ways: []int{a}, pause: time.Hour, size: 200_000},
		"both ways":    {ways: []int{a, b}, pause: time.Hour, size: 200_000},
		"a long link":  {ways: []int{a, b}, roundTrip: 40 * time.Millisecond, pause: time.Hour, size: 10_000},
		"a busy store": {ways: []int{a, b}, pause: 10 * time.Millisecond, size: 10_000},
	} {
		rig.AtEachHome(t, name, func(r *rig.Rig, account string) {
			r.Wire.SetRoundTrip(c.roundTrip)
			time.Sleep(rig.Bound)
			stop := r.Every(c.pause, func(i int, clients *sync.WaitGroup) {
				clients.Go(func() {
					r.Promptly("other mail", func() error { return r.Send(i%2, fmt.Sprint("m", i%50), fmt.Sprint(i), 1000) })
				})
			})
			r.KeepsTheLink(func() {
				for _, way := range c.ways {
					r.Wire.HoldUpAllButSignals(way, stuck)
				}
				r.Promptly("a delivery on a", func() error { return r.Send(a, account, "new", c.size) })
				r.Promptly("a read on b", func() error { return r.Read(b, account) })
				r.Promptly("a STORE on b", func() error { return r.Mark(b, account, "new", mailbox.Flagged) })
				time.Sleep(stuck)
			})
			stop()
			r.ConvergeWithin(0)
		})
	}
}

// Bug R7. The detour carries 4 KiB in a round trip.
func TestAStuckStreamDelaysNoReaderOfALargeMessageOnALongLink(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "R7", `a read on b at \S+ took \S+, with error <nil>`) {
		return
	}
	rig.AtEachHome(t, "a read on b", func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(80 * time.Millisecond)
		time.Sleep(rig.Bound)
		r.Wire.HoldUpAllButSignals(a, 5800*time.Millisecond)
		r.Must(r.Send(a, account, "new", 200_000))
		r.Promptly("a read on b", func() error { return r.Read(b, account) })
		r.Converge()
	})
}

// Bug Z4. A guard against the fix of R8. It PASSES without any fix, and fails if an answer that comes late in the lease makes the
// link young again. A path that stalls for 1.4 s at a time is never silent for 2 s, so the sides must stay linked, show
// nothing stale but what D14 allows, and renumber nothing.
func TestStallsThatAreShorterThanALeaseEndNoLink(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		time.Sleep(5 * time.Second)
		account := rig.AccountAt(a)
		r.KeepsTheLink(func() {
			var mayLack [2]sync.Map // until when, of mail that was acknowledged in a stall
			var stalledUntil atomic.Value
			stalledUntil.Store(time.Now())
			stalls := r.Every(1600*time.Millisecond, func(int, *sync.WaitGroup) {
				stalledUntil.Store(time.Now().Add(1400 * time.Millisecond))
				r.Wire.HoldUp(a, 1400*time.Millisecond)
				r.Wire.HoldUp(b, 1400*time.Millisecond)
			})
			var stale sync.Once
			clients := r.Every(time.Second, func(i int, clients *sync.WaitGroup) {
				for side := range r.Sides {
					clients.Go(func() {
						name := fmt.Sprint(side, " ", i)
						mayLack[1-side].Store(name, time.Now().Add(time.Hour)) // or the other client could find it due before this one has noted the stall
						r.Must(r.Send(side, account, name, 10))
						if time.Now().Before(stalledUntil.Load().(time.Time)) {
							mayLack[1-side].Store(name, time.Now().Add(2*time.Second))
						} else {
							mayLack[1-side].Delete(name)
						}
						if err := r.CurrentBut(side, account, func(name string) bool {
							until, found := mayLack[side].Load(name)
							return found && time.Now().Before(until.(time.Time))
						}); err != nil {
							stale.Do(func() { t.Error(err) })
						}
					})
				}
			})
			time.Sleep(20 * time.Second)
			stalls()
			clients()
		})
		r.ConvergeWithin(0)
	})
}

// Only new mail may be missing after such a stall.
func TestStallsThatAreShorterThanALeaseHideNoDeletion(t *testing.T) {
	t.Parallel()
	rig.AtEachHome(t, "", func(r *rig.Rig, account string) {
		const letters = 16
		for i := range letters {
			r.Must(r.Send(a, account, fmt.Sprint(i, " old"), 10))
		}
		time.Sleep(5 * time.Second)
		before, err := r.List(a, account)
		r.Must(err)
		r.KeepsTheLink(func() {
			for i := range letters {
				side, name := i%2, fmt.Sprint(i, " old")
				r.Must(r.Read(1-side, account))
				r.Must(r.Read(side, account))
				r.Wire.HoldUp(side, 1400*time.Millisecond)
				if i%4 > 1 {
					r.Wire.HoldUp(1-side, 1400*time.Millisecond)
				}
				time.Sleep(time.Duration(i/4) * 300 * time.Millisecond)
				r.Must(r.Mark(side, account, name, mailbox.Deleted))
				v, err := r.List(1-side, account)
				if r.Must(err); len(v.Listed) != len(before.Listed)-1-i {
					r.T.Errorf("side %d shows %d messages after %d deletions", 1-side, len(v.Listed), i+1)
				}
				time.Sleep(2 * time.Second)
			}
		})
		r.ConvergeWithin(0)
	})
}
