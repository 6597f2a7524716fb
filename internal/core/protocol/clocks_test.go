package protocol

import (
	"testing"
	"time"
)

// ahead has a side read clocks that have counted so much more than its monotonic one.
func (s *server) ahead(by Clocks) { s.ReadClocks(s.now, by.plus(s.now)) }

// runWith is run for a side 0 that reads its clocks.
func runWith(t *testing.T, pair [2]*server, by Clocks, d time.Duration, heard ...int) (ended bool) {
	t.Helper()
	for ; d > 0; d -= tick {
		pair[0].ahead(by)
		ended = run(t, pair, tick, heard...) != [2]error{} || ended
	}
	return ended
}

func calmWithClocks(t *testing.T) [2]*server {
	pair := calm(t)
	runWith(t, pair, Clocks{}, timing.Lease, 0, 1)
	if !pair[0].Leased(pair[0].now) {
		t.Fatal("it has no lease to begin with")
	}
	return pair
}

// Bug E21.
func TestALeaseEndsByAnyClock(t *testing.T) {
	for name, by := range map[string]Clocks{"since boot": {Boot: timing.Lease, Day: -time.Hour}, "of day": {Day: timing.Lease}} {
		t.Run(name, func(t *testing.T) {
			pair := calmWithClocks(t)
			s := pair[0]
			s.heartbeat(s.now)
			s.ahead(by)
			if s.Leased(s.now) {
				t.Error("it has outlasted the suspend")
			}
			s.ReadClocks(s.now-1, Clocks{}.plus(s.now)) // by a caller that was held up
			signal(pair, 0, 1)
			if s.Leased(s.now) {
				t.Error("the answer to a heartbeat from before the suspend has renewed it")
			}
		})
	}
}

func TestAClockThatIsSetCostsOneHeartbeatAtMost(t *testing.T) {
	for _, by := range []Clocks{{Day: time.Hour}, {Day: -time.Hour}} {
		pair := calmWithClocks(t)
		ended := runWith(t, pair, by, timing.Interval()+tick, 0, 1)
		if ended || !pair[0].Leased(pair[0].now) {
			t.Errorf("set by %v: the link has ended (%v), or there is no new lease", by.Day, ended)
		}
	}
}

func TestAClockThatIsSetMakesNobodyAloneSooner(t *testing.T) {
	pair := calmWithClocks(t)
	pair[0].Broken(pair[0].id, pair[0].now)
	runWith(t, pair, Clocks{Day: time.Hour}, timing.Lease-timing.Interval()-tick)
	if pair[0].isAlone() {
		t.Error("it is alone before the lease that it gave has run out")
	}
}

// Nothing tells it that its connections are gone, as behind a firewall that has forgotten them.
func TestASideThatWakesHasALeaseInWhichToLinkAgain(t *testing.T) {
	pair, slept := calmWithClocks(t), Clocks{Boot: time.Minute}
	ended := runWith(t, pair, slept, timing.Lease*3/2)
	if !ended || pair[0].isAlone() {
		t.Errorf("the link has ended: %v; it is alone: %v", ended, pair[0].isAlone())
	}
	runWith(t, pair, slept, timing.Lease/2+tick)
	if !pair[0].isAlone() {
		t.Error("it is still not alone after two leases")
	}
}
