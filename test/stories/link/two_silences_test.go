package link_test

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// stall holds up the link both ways.
func stall(r *rig.Rig, while time.Duration) {
	r.Wire.HoldUp(a, while)
	r.Wire.HoldUp(b, while)
}

// Bug R8. Whatever the moment's length, it is either enough for the command, or renews no whole lease.
func TestNoLengthOfContactBetweenTwoSilencesDelaysAClientForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const ms = time.Millisecond
	for _, roundTrip := range []time.Duration{ms, 20 * ms, rig.FarAway} {
		rig.AtEachHome(t, fmt.Sprint("a round trip of ", roundTrip), func(r *rig.Rig, account string) {
			c := r.Login(account)
			r.Wire.SetRoundTrip(roundTrip)
			for first := 500 * ms; first < 2*time.Second; first += 330 * ms {
				for contact := ms; contact < time.Second; contact += contact/2 + 10*ms {
					time.Sleep(2 * time.Second)
					stall(r, first)
					time.AfterFunc(first+contact, func() { stall(r, rig.Bound) })
					what := fmt.Sprintf("after %v of silence and %v of contact, a STORE", first, contact)
					r.Promptly(what, func() error { return c.Do(fmt.Sprintf(`STORE 1 FLAGS (k%d)`, contact)) })
					time.Sleep(time.Second + rig.Bound)
					r.Settle()
				}
			}
			r.Converge()
		})
	}
}

// Bug R8. Its cure must not shorten the lease for a link that has recovered.
func TestLongStallsEndNoLinkThatRecoversBetweenThem(t *testing.T) {
	t.Parallel()
	for _, roundTrip := range []time.Duration{0, rig.FarAway} {
		rig.Story(t, func(r *rig.Rig) {
			r.Wire.SetRoundTrip(roundTrip)
			r.Pair()
			time.Sleep(rig.Bound)
			r.KeepsTheLink(func() {
				const silence = 1650 * time.Millisecond
				for range 20 {
					stall(r, silence)
					time.Sleep(silence + 270*time.Millisecond + 7*roundTrip)
				}
			})
		})
	}
}

// Bug V13. The first silence ends the link, and the contact is just enough to make another.
func TestANewLinkBetweenTwoSilencesDelaysNoClientForLong(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	const ms = time.Millisecond
	rig.AtEachHome(t, "a command of several calls", func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(2 * ms)
		for first := 1750 * ms; first < 2200*ms; first += 70 * ms {
			for contact := 10 * ms; contact < 200*ms; contact *= 2 {
				time.Sleep(2 * time.Second)
				stall(r, first)
				time.AfterFunc(first+contact, func() { stall(r, rig.Bound) })
				var clients sync.WaitGroup
				for side := range r.Sides {
					what := fmt.Sprintf("after %v of silence and %v of contact, a command on side %d", first, contact, side)
					clients.Go(func() {
						r.Promptly(what, func() error {
							err := r.Send(side, account, what, 10)
							time.Sleep(50 * ms) // as on a busy machine
							return errors.Join(err, r.Status(side, account), r.Send(side, account, "again "+what, 10))
						})
					})
				}
				clients.Wait()
				time.Sleep(time.Second + rig.Bound)
				r.Settle()
			}
		}
		r.Converge()
	})
}

// Bug L60. TCP tells the sides nothing of this flap, as behind a proxy, and no stall is long enough to end the link.
func TestAFlapThatIsNotRecognisedDelaysNoClientForLong(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "L60", `a read on b at \S+ took \S+, with error <nil>`) {
		return
	}
	rig.AtEachHome(t, "a read on b", func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(rig.FarAway)
		r.Wire.Limit(1_500_000)
		time.Sleep(rig.Bound)
		r.Must(r.Send(a, account, "on a sound link", 2_000_000))
		r.Promptly("the control", func() error { return r.Read(b, account) })
		const period = 1200 * time.Millisecond
		stop := r.Every(period, func(int, *sync.WaitGroup) { stall(r, time.Second) })
		time.Sleep(period + time.Millisecond)
		r.Must(r.Send(a, account, "new", 2_000_000))
		r.KeepsTheLink(func() { r.Promptly("a read on b", func() error { return r.Read(b, account) }) })
		stop()
		r.Converge()
	})
}
