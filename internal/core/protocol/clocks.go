package protocol

import (
	"slices"
	"time"
)

// The monotonic clock may stand still while a machine is suspended, and its peer goes on alone. So the lease that a side
// holds ends as soon as any clock says so. The lease that it gave, and the peer's silence, count by the monotonic
// clock alone: a clock that is set can make clients wait for the next heartbeat, but ends no link and makes nobody alone.

// Clocks are the readings of a machine's other clocks, each from any fixed origin.
type Clocks struct {
	Boot time.Duration // counts a suspend that the kernel knows of
	Day  time.Duration // the time of day, which a hypervisor may put right after one that it doesn't
}

func (c Clocks) plus(d time.Duration) Clocks { return Clocks{c.Boot + d, c.Day + d} }

// since returns the most time that either clock has counted.
func (c Clocks) since(then Clocks) time.Duration { return max(c.Boot-then.Boot, c.Day-then.Day) }

// reading has the clocks as they were last read, as of a moment.
type reading struct {
	at Moment
	Clocks
}

// uncounted returns how much more the other clocks have counted since than the monotonic one.
func (r reading) uncounted(now Moment, c Clocks) time.Duration {
	return c.since(r.Clocks) - (now - r.at)
}

// orLater returns the later of two readings, and r if they are of one moment.
func (r reading) orLater(other reading) reading {
	if other.at > r.at {
		return other
	}
	return r
}

// ReadClocks must come before each Tick, Place and Confirm. The clocks must have been read after now was.
func (s *Side) ReadClocks(now Moment, c Clocks) {
	if s.readsInPassing(now, c) {
		return
	}
	s.looking.Lock()
	defer s.looking.Unlock()
	if s.readsInPassing(now, c) {
		return
	}
	defer s.lockToChange(now)()
	if now < s.latest.at { // another caller has read them meanwhile, and found the lease as it should be
		return
	}
	uncounted := s.latest.uncounted(now, c)
	if s.latest.at != 0 && uncounted > s.Lease/2 {
		// A link that has died meanwhile may take a whole silence to end, and only then can the next begin.
		s.returned(s.latest.at, max(now, s.silent), uncounted)
	}
	s.latest = reading{now, c}
	s.heedClocks()
}

// readsInPassing takes a reading without holding up other callers, unless it shows a suspend or has ended the lease.
func (s *Side) readsInPassing(now Moment, c Clocks) bool {
	t := s.anyTable(now).lock()
	defer t.Unlock()
	last := t.read.orLater(s.latest)
	switch {
	case now < last.at:
		return true // another caller has read them since
	case last.at == 0, last.uncounted(now, c) > s.Lease/2, s.held != 0 && c.since(s.heldUntil) >= 0:
		return false
	}
	t.read = reading{now, c}
	return true
}

// grantedByClocks notes when a lease ends by the other clocks. It counts from readings made before its heartbeat left.
func (s *Side) grantedByClocks(asked Moment, length time.Duration) {
	i := slices.IndexFunc(s.link.beats, func(beat reading) bool { return beat.at == asked })
	if i >= 0 {
		s.heldUntil, s.link.beats = s.link.beats[i].plus(usable(length)), s.link.beats[i+1:]
	}
	s.heedClocks()
}

func (s *Side) heedClocks() {
	if s.latest.since(s.heldUntil) >= 0 {
		s.held = 0
	}
}

// Leased reports whether the side holds a lease, and so has just heard its peer.
func (s *Side) Leased(now Moment) bool {
	defer s.anyTable(now).lock().Unlock()
	return s.contact != apart && now < s.held
}

// Back reports whether the side has just been down or paused, and so may have missed what a peer in reach has done.
func (s *Side) Back(now Moment) bool {
	defer s.lockAndLook(s.anyTable(now), now).Unlock()
	return now < s.rested+s.grace
}
