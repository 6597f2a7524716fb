package protocol

import (
	"errors"
	"testing"
	"time"
)

func lossy(time.Duration) Sample { return Sample{Sent: 35, Lost: 7, Moved: true} }
func sound(time.Duration) Sample { return Sample{Sent: 2, Moved: true} }

// breaks is a path that is down for the first second of each period.
func breaks(period time.Duration) func(time.Duration) Sample {
	return func(at time.Duration) Sample {
		if phase := at % period; phase > 0 && phase <= time.Second {
			return Sample{Sent: 2, Lost: 1, Stalled: phase}
		}
		return sound(at)
	}
}

// redial is connect, for sides of which those listed could do with a copy-only link.
func redial(pair [2]*server, able ...int) {
	for _, s := range pair {
		s.Broken(s.id, s.now)
		s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
	}
	for _, side := range able {
		pair[side].MayCopyOnly(pair[side].id, pair[side].now)
	}
	for _, s := range pair {
		s.Met(s.id, s.now, false)
	}
	signal(pair, 0, 1)
}

func calmAndAble(t *testing.T, able ...int) [2]*server {
	pair := [2]*server{newServer(0), newServer(1)}
	redial(pair, able...)
	run(t, pair, 2*timing.Lease, 0, 1)
	return pair
}

// copyingPair returns one whose side 0 has found the network bad, and whose link has traffic from now on.
func copyingPair(t *testing.T) [2]*server {
	t.Helper()
	pair := calmAndAble(t, 0, 1)
	if at, ended := sampled(t, pair, 1500*time.Millisecond, lossy, 0, 1); !errors.Is(ended, ErrBadNetwork) {
		t.Fatalf("after %v the link ended with %v", at, ended)
	}
	redial(pair, 0, 1)
	pair[0].disk.Traffic, pair[1].disk.Traffic = time.Hour, time.Hour
	return pair
}

// Bug R17.
func TestSidesServeAloneForAsLongAsTheNetworkLosesPackets(t *testing.T) {
	pair := copyingPair(t)
	for range 2 {
		for side, s := range pair {
			if !s.isAlone() || s.CopyOnly() != s.id || s.Leased(s.now) {
				t.Fatalf("side %d stands %+v, with copy-only link %d", side, s.Standing(s.now), s.CopyOnly())
			}
		}
		if at, ended := sampled(t, pair, time.Minute, lossy, 0, 1); ended != nil {
			t.Fatalf("after %v the link ended with %v", at, ended)
		}
	}
	if at, ended := sampled(t, pair, calmTime+time.Second, sound, 0, 1); !errors.Is(ended, ErrRecovered) {
		t.Fatalf("%v after the fault the link ended with %v", at, ended)
	}
	redial(pair, 0, 1)
	if pair[1].Standing(pair[1].now).Link == 0 {
		t.Error("the next link is not a full one")
	}
}

func TestTheEndOfACopyOnlyLinkMakesNobodyWait(t *testing.T) {
	pair := copyingPair(t)
	run(t, pair, timing.Lease, 0, 1)
	s := pair[1]
	s.Broken(s.id, s.now)
	if !s.isAlone() || s.given > s.now {
		t.Errorf("it stands %+v, and has given a lease for %v", s.Standing(s.now), s.given-s.now)
	}
}

// Bug R17.
func TestANetworkIsBadIfItBreaksAgainSoon(t *testing.T) {
	for period, want := range map[time.Duration]error{1500 * time.Millisecond: ErrBadNetwork, 5 * time.Second: ErrBadNetwork, 8 * time.Second: nil} {
		if at, ended := sampled(t, calmAndAble(t, 0, 1), period+time.Second, breaks(period), 0, 1); !errors.Is(ended, want) {
			t.Errorf("with a break every %v, the link ended after %v with %v", period, at, ended)
		}
	}
}

func TestARebuildOrAnOlderPeerKeepsItsFullLink(t *testing.T) {
	for able := range 2 {
		pair := calmAndAble(t, able)
		if _, ended := sampled(t, pair, time.Minute, lossy, 0, 1); ended != nil {
			t.Errorf("the link ended with %v", ended)
		}
		redial(pair, able)
		if pair[0].CopyOnly()+pair[1].CopyOnly() != 0 {
			t.Error("the next is copy-only")
		}
	}
}

func TestSidesAgreeOnALinksKindThoughAWishChangesInTheGreeting(t *testing.T) {
	for _, remembered := range []bool{true, false} {
		pair := copyingPair(t)
		for _, s := range pair {
			s.Broken(s.id, s.now)
			s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
			s.MayCopyOnly(s.id, s.now)
		}
		a, b := pair[0], pair[1]
		if !remembered { // or b would wish for a copy-only link too, whatever a says
			b.hearsay = 0
		}
		a.Met(a.id, a.now, false)
		a.network.bad = false
		run(t, pair, timing.Interval(), 0, 1)
		b.Met(b.id, b.now, false)
		signal(pair, 0, 1)
		if a.contact != b.contact {
			t.Errorf("remembered=%v: a has contact %d, and b %d", remembered, a.contact, b.contact)
		}
	}
}

// restarted returns a copyingPair whose side 0 has been away for a while, and so knows nothing of the network.
func restarted(t *testing.T, end func(*Side, uint64, Moment), away time.Duration) [2]*server {
	pair := copyingPair(t)
	a, b := pair[0], pair[1]
	end(a.Side, a.id, a.now)
	run(t, pair, away, 0, 1)
	b.Broken(b.id, b.now)
	run(t, pair, away)
	a.Side, a.signals, b.signals = NewSide(timing, 1, a.now), nil, nil
	redial(pair, 0, 1)
	return pair
}

// Bug R22.
func TestASideRemembersThatItsPeerFoundTheNetworkBad(t *testing.T) {
	for name, end := range map[string]func(*Side, uint64, Moment){"a stop": (*Side).Leave, "a kill": (*Side).Broken} {
		pair := restarted(t, end, timing.Lease)
		if at, ended := sampled(t, pair, time.Minute, lossy, 0, 1); ended != nil || pair[1].CopyOnly() == 0 {
			t.Errorf("%v after %s there is no copy-only link: %v", at, name, ended)
		}

		pair = restarted(t, end, timing.Lease)
		ended := run(t, pair, calmTime+time.Second, 0, 1)[1]
		redial(pair, 0, 1)
		if !errors.Is(ended, ErrRecovered) || pair[0].contact != linked {
			t.Errorf("after %s and a repair, the link ended with %v, and the next has contact %d", name, ended, pair[0].contact)
		}

		if restarted(t, end, hearsayTime+time.Second)[0].contact != linked {
			t.Errorf("long after %s, the link is not a full one", name)
		}
	}
}

func TestBodiesThatACatchUpLeftAwaitedArePulledOnACopyOnlyLink(t *testing.T) {
	eachAwaiting(100, func(pair [2]*server, sender, taker *server) {
		sender.network.bad = true
		redial(pair, 0, 1)
		taker.catchUp()
		if pressing := taker.account.Pressing(2); len(pressing) != 1 || pressing[0].Message != awaitedID {
			t.Errorf("%v are to be pulled", pressing)
		}
	})
}

// Bug RP2.
func TestAnAccountStaysInMemoryThroughAGlossaryOnACopyOnlyLink(t *testing.T) {
	s := copyingPair(t)[0]
	for _, goesOn := range []bool{true, false} {
		s.step(func() {
			s.account.Receive(s.id, &Message{Keywords: &Glossary{Words: []string{"NonJunk"}, GoesOn: goesOn}})
		})
		if s.account.Idle() == goesOn || len(s.Aside()) > 0 {
			t.Errorf("the glossary goes on: %v; idle: %v; set aside: %v", goesOn, s.account.Idle(), s.Aside())
		}
	}
}

// Bug RP2.
func TestAnAccountThatHasNothingLeftToCopyIsNoLongerAside(t *testing.T) {
	pair := copyingPair(t)
	s := pair[0]
	s.SetAside("u", s.now)
	if _, ended := sampled(t, pair, timing.asideTime()+time.Second, lossy, 0, 1); ended != nil {
		t.Fatal(ended)
	}
	if s.step(func() { s.account.Want(false) }); len(s.Aside()) > 0 {
		t.Error("it is still listed")
	}
}

// Bug HL9.
func TestANewMachineIsNotJudgedByThePathToTheLast(t *testing.T) {
	survivor := copyingPair(t)[0]
	survivor.Broken(survivor.id, survivor.now)
	survivor.MetAnother(survivor.now)
	pair := [2]*server{survivor, newServer(1)}
	pair[1].now = survivor.now
	if redial(pair, 0, 1); survivor.CopyOnly() != 0 {
		t.Error("their link is copy-only")
	}
}
