package segment

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// pause returns how long a piece of a backlog waits for its turn.
func pause(t *Throttle) time.Duration {
	began := time.Now()
	t.Bulk(writeSize)()
	return time.Since(began)
}

func TestABacklogPausesOnlyWhileADeliveryIsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newThrottle(1)
		var told []bool
		throttle.Announce(func(paused bool) { told = append(told, paused) })
		time.AfterFunc(patience+4*time.Millisecond, throttle.Live(time.Now()))
		if got := pause(throttle); got != 0 {
			t.Errorf("it paused %v for a new delivery", got)
		}
		time.Sleep(patience + time.Millisecond)
		if got := pause(throttle); got != 3*time.Millisecond {
			t.Errorf("it paused %v for one that needed 3 ms more", got)
		}
		defer throttle.PeerPaused()()
		if first, second := pause(throttle), pause(throttle); first != maxPause || second != 0 {
			t.Errorf("it paused %v and then %v for a peer that never resumes", first, second)
		}
		if !slices.Equal(told, []bool{true, false}) {
			t.Errorf("the peer was told %v, and should hear only of our own pause", told)
		}
	})
}

func TestDeliveriesThatAreAlwaysLateCannotStarveABacklog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const run = 20 * time.Second
		throttle := newThrottle(1)
		var paused, longest time.Duration
		for began := time.Now(); time.Since(began) < run; time.Sleep(time.Millisecond) {
			for range 10 {
				defer throttle.Live(began.Add(-time.Second))()
			}
			p := pause(throttle)
			paused, longest = paused+p, max(longest, p)
		}
		if paused < run/6 || paused > run/4 || longest > 150*time.Millisecond {
			t.Errorf("it paused %v of %v, and %v at once", paused, run, longest)
		}
	})
}

// Bug S91.
func TestAClientsReadWaitsForOnePauseAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newThrottle(1)
		for range 10 {
			defer throttle.PeerPaused()()
		}
		backlog := make(chan time.Duration)
		go func() { backlog <- pause(throttle) }()
		synctest.Wait()
		began := time.Now()
		throttle.GiveWayBesideBacklog()
		client, all := time.Since(began), <-backlog
		if client != maxPause || all < 4*maxPause {
			t.Errorf("a client waited %v, and the backlog %v", client, all)
		}
	})
}

func TestOnlyAQuickDiskGetsADeepQueue(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		throttle := newThrottle(1)
		// deepest returns the most requests that a disk has had at once, after the first hundred.
		deepest := func(each time.Duration) (most int64) {
			var queued atomic.Int64
			for i := range 200 {
				done := throttle.Bulk(writeSize)
				if n := queued.Add(1); i >= 100 {
					most = max(most, n)
				}
				time.AfterFunc(each, func() {
					queued.Add(-1)
					done()
				})
			}
			time.Sleep(each)
			synctest.Wait()
			return most
		}
		const least = bulkQueue / writeSize
		quick, slow := deepest(queueTime/3), deepest(3*queueTime)
		if quick != least*maxDepth || slow != least {
			t.Errorf("a quick disk had %d requests at once, and once it was slow %d", quick, slow)
		}
	})
}
