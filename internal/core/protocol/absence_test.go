package protocol

import (
	"testing"
	"time"
)

// idle lets time pass for a side that has no link, and returns for how much of it a client would have been shown mail.
func (s *server) idle(d time.Duration) (served time.Duration) {
	for ; d > 0; d -= tick {
		s.now += tick
		_, _ = s.Tick(s.now, s.disk)
		s.step(func() { s.account.Admit(&Call{Command: new(Command)}, func() { served += tick }) })
	}
	return served
}

func loneServer(t *testing.T) *server {
	s := newServer(0)
	if s.idle(2*timing.Lease) == 0 {
		t.Fatal("it does not serve alone")
	}
	return s
}

func TestALoneSideListensForItsPeerAfterAnAbsence(t *testing.T) {
	pause := func(s *server) { s.now += 2 * timing.Lease }
	for name, absence := range map[string]func(*server){
		"a pause": pause,
		"two pauses": func(s *server) {
			pause(s)
			s.idle(tick)
			pause(s)
		},
		"a suspend": func(s *server) {
			s.ReadClocks(s.now, Clocks{})
			s.ReadClocks(s.now, Clocks{Boot: time.Minute})
		},
		"starvation and a long pause": func(s *server) {
			for range 20 {
				pause(s)
				s.idle(tick)
			}
			s.now += absencePerWait * timing.Lease
		},
	} {
		s := loneServer(t)
		absence(s)
		if s.idle(timing.Lease-2*tick) > 0 || s.isAlone() {
			t.Errorf("after %s, it serves within a lease", name)
		}
		if s.idle(4*tick) == 0 || !s.isAlone() {
			t.Errorf("after %s, it waits for more than a lease", name)
		}
	}
}

func TestAStarvedSideThatIsAloneStillServes(t *testing.T) {
	for _, pause := range []time.Duration{timing.Lease * 3 / 5, 2 * timing.Lease} {
		for _, spell := range []time.Duration{pause / 10, timing.Lease / 2, timing.Lease + tick} {
			s := loneServer(t)
			for round := range 20 {
				s.now += pause
				if served := s.idle(spell); round >= 6 && served < spell/3 {
					t.Fatalf("after pause %d of %v, it serves for %v of %v", round, pause, served, spell)
				}
			}
		}
	}
}

func TestAStarvedSideWaitsForAPeerThatAnswers(t *testing.T) {
	s := loneServer(t)
	for range 20 {
		s.idle(timing.Interval())
		s.now += timing.Lease
	}
	s.disk.Handshake = tick
	if s.idle(timing.Lease) > 0 {
		t.Error("it serves while the link is being made")
	}
	if s.idle(2*timing.Lease) == 0 {
		t.Error("handshakes that lead to no link keep it from serving")
	}
}

func TestANewDiskDoesNotCountItsPauseAsListening(t *testing.T) {
	s := newServer(0)
	s.disk.Trusted = false
	s.now += time.Minute
	if s.idle(timing.Lease - tick); !s.Listening(s.now) {
		t.Error("it has stopped early")
	}
	if s.idle(3 * tick); s.Listening(s.now) {
		t.Error("it goes on after a lease")
	}
}
