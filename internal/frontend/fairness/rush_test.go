package fairness

import (
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"twinbox.dev/twinbox/internal/lab/fakeclock"
)

// Bug L48. None of these commands ever ends, as when they wait for the peer.
func TestOnlySomeOfARushWorkAtOnce(t *testing.T) {
	const crowd = 1000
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
