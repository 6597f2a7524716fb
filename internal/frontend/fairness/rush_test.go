package fairness

import (
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// Bugs L48 and L52. None of these commands ever ends, as when they wait for the peer.
func TestOnlySomeOfARushWorkAtOnce(t *testing.T) {
	const crowd, placeTime, maxRushWait = 1000, 2400 * time.Millisecond, 2500 * time.Millisecond
	fakeclock.Test(t, func(t *testing.T) {
		rush := NewPool(Limits{Cores: 1}).NewRush()
		var begun atomic.Int64
		come := func(account func(int) string) {
			for i := range crowd {
				n := rush.Join(account(i))
				go func() {
					n.Begin(t.Context(), nil)
					begun.Add(1)
				}()
			}
		}
		want := func(when string, count int64) {
			synctest.Wait()
			if got := begun.Swap(0); got != count {
				t.Errorf("%s, %d began; want %d", when, got, count)
			}
		}
		come(func(int) string { return "shared" })
		want("of one account", crowd)
		come(func(i int) string { return fmt.Sprint(i) })
		want("of as many accounts", rushPlacesPerCore-1)
		time.Sleep(placeTime)
		want("once their places had lapsed", rushPlacesPerCore)

		calm, came := rush.Join("late"), time.Now()
		calm.Begin(t.Context(), nil)
		if time.Since(came) > 0 {
			t.Error("a client that came after the rush had to wait")
		}
		time.Sleep(maxRushWait - placeTime)
		want("in the end", crowd-2*rushPlacesPerCore+1)
	})
}

func TestStrangersGetMoreCoresOnlyWhileManyLogIn(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		pool := NewPool(Limits{Cores: 6})
		pool.cores.inRush = 6 // as on eight cores
		rush := pool.NewRush()
		coresAfter := func(logins int) int {
			for range logins {
				rush.Join("ann")
			}
			const visits = 60
			var storm sync.WaitGroup
			began := time.Now()
			for range visits {
				storm.Go(func() {
					seat := pool.Seat(netip.Addr{})
					defer seat.Leave()
					seat.Worked(time.Second)
					seat.Work(t.Context())
					time.Sleep(time.Millisecond)
				})
			}
			storm.Wait()
			defer time.Sleep(time.Second)
			return int(visits * time.Millisecond / time.Since(began))
		}
		if got := [...]int{coresAfter(10), coresAfter(1000), coresAfter(10)}; got != [...]int{4, 6, 4} {
			t.Errorf("before, in and after a rush the strangers had %v cores", got)
		}
	})
}

// Bug L52.
func TestASessionThatCameInAnEarlierRushWaitsForNoPlace(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		rush := NewPool(Limits{Cores: 1}).NewRush()
		var settled Newcomer
		for range 2 * calmLoginsPerCore {
			settled = rush.Join("ann")
		}
		time.Sleep(6 * time.Second)
		for i := range calmLoginsPerCore + rushPlacesPerCore {
			n := rush.Join(fmt.Sprint(i))
			n.Begin(t.Context(), nil)
		}
		began := time.Now()
		settled.Begin(t.Context(), nil)
		if time.Since(began) > 0 {
			t.Errorf("it waited for %v", time.Since(began))
		}
	})
}

// Bug L52.
func TestNobodyWaitsForAPlaceInACatchUp(t *testing.T) {
	fakeclock.Test(t, func(t *testing.T) {
		rush, began := NewPool(Limits{Cores: 1}).NewRush(), time.Now()
		rush.CatchingUp = func() bool { return true }
		for i := range 1000 {
			n := rush.Join(fmt.Sprint(i))
			n.Begin(t.Context(), nil)
		}
		if time.Since(began) > 0 {
			t.Errorf("they waited for %v", time.Since(began))
		}
	})
}
