package protocol

import (
	"testing"
	"time"
)

// One table's lock is held throughout, as by a goroutine that has lost its core. A caller that wanted it would hang the test.
func TestTimePassesWithoutEveryTablesLock(t *testing.T) {
	const step = 4 << 6 // anyTable is the first at each multiple of it
	now := Moment(step)
	s := NewSide(timing, 4, now)
	s.ReadClocks(now, Clocks{}.plus(now))
	s.tables[3].Lock()
	for range 40 {
		now += (s.instant() + time.Millisecond) / step * step
		s.ReadClocks(now, Clocks{}.plus(now))
		s.Standing(now)
	}
	s.tables[3].Unlock()
	rested := s.rested
	if s.Tick(now, Condition{Trusted: true}); s.rested != rested || s.latest.at != now {
		t.Errorf("at %v it counts as back until %v, not %v, and has last read its clocks at %v", now, s.rested, rested, s.latest.at)
	}
}
