package protocol

import (
	"testing"
	"time"
)

// A side hears its peer once after its start, and never again. It then stands still now and then, but runs for more than a lease in between.
func TestBugH6TheLongerWaitIsNotRepeatedAfterEachPause(t *testing.T) {
	s := newServer(0)
	tickFor := func(d time.Duration) {
		for ; d > 0; d -= tick {
			s.now += tick
			_, _ = s.Tick(s.now, s.disk) // there is no link to end
		}
	}
	heard := s.disk
	heard.Handshake = timing.Lease / 6
	_, _ = s.Tick(s.now, heard)
	for range 2 {
		s.now += timing.Lease * 3 / 4
		tickFor(timing.Lease * 3 / 2)
	}
	if !s.isAlone() {
		t.Error("it still waits for the peer, after more than three leases")
	}
}
