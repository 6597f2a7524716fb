package turns

import (
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

const lapse = 100 * time.Millisecond

func TestALineGoesInOrderAndTheSlowMakeWay(t *testing.T) {
	const places, comers = 4, 20
	for _, stay := range []time.Duration{lapse / 2, time.Hour} {
		synctest.Test(t, func(t *testing.T) {
			var line Line
			line.Open(places, lapse)
			var all sync.WaitGroup
			began, each := time.Now(), min(stay, lapse)
			for i := range comers {
				all.Go(func() {
					leave := line.Await(nil, nil)
					if waited, want := time.Since(began), time.Duration(i/places)*each; waited != want {
						t.Errorf("with stays of %v, number %d waited %v and not %v", stay, i, waited, want)
					}
					time.Sleep(stay)
					leave()
					leave()
				})
				synctest.Wait()
			}
			if line.Try() != nil {
				t.Error("a newcomer has passed those who wait")
			}
			if line.GiveWay(); time.Since(began) != (comers/places-1)*each {
				t.Errorf("other work gave way for %v", time.Since(began))
			}
			all.Wait()
			for i := range places + 1 {
				if free := line.Try() != nil; free != (i < places) {
					t.Errorf("afterwards, place %d is free: %v", i, free)
				}
			}
		})
	}
}

// A failure deadlocks the bubble.
func TestWhoeverGivesUpLeavesTheLine(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var line Line
		line.GiveWay()
		line.Open(0, lapse)
		over := make(chan struct{})
		time.AfterFunc(time.Second, func() { close(over) })
		go line.Await(over, nil)
		if line.Await(nil, over) != nil {
			t.Error("it has got a place")
		}
		line.GiveWay()
	})
}
