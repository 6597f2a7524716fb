package protocol

import (
	"errors"
	"math/rand/v2"
	"testing"
	"time"
)

const tick = 10 * time.Millisecond

// run lets time pass, in which only the listed sides are heard. It returns why each side ended its link, if it did.
func run(t *testing.T, pair [2]*server, d time.Duration, heard ...int) (ended [2]error) {
	t.Helper()
	for ; d > 0; d -= tick {
		for side, s := range pair {
			s.now += tick
			if _, err := s.Tick(s.now, s.disk); err != nil {
				ended[side] = err
			}
		}
		signal(pair, heard...)
		for side, s := range pair {
			if peer := pair[1-side]; s.Standing(s.now).Alone && s.contact == apart && peer.now < peer.held {
				t.Fatalf("side %d is alone while its peer holds a lease", side)
			}
		}
	}
	return ended
}

// calm returns a pair that has been linked for a while.
func calm(t *testing.T) [2]*server {
	pair := [2]*server{newServer(0), newServer(1)}
	connect(pair)
	run(t, pair, 2*timing.Lease, 0, 1)
	return pair
}

func (s *server) isAlone() bool { return s.Standing(s.now).Alone }

func TestALeaseCountsFromTheRequest(t *testing.T) {
	l := newLease(timing, 1)
	if l.granted(time.Minute+time.Second, time.Minute, timing.Lease); l.held >= time.Minute+timing.Lease || l.held < time.Minute+timing.Lease*7/8 {
		t.Errorf("it is held until %v", l.held)
	}
}

// The one promise: whatever the delays and the clocks' rates, the giver is not free while the holder holds.
func TestALeaseEndsBeforeItsGiverIsFree(t *testing.T) {
	random, held := rand.New(rand.NewPCG(1, 2)), 0
	delay := func() Moment { return Moment(random.Int64N(int64(timing.Lease))) }
	for range 10_000 {
		const asked = time.Minute
		rate := 0.97 + 0.06*random.Float64()
		holderAt := func(now Moment) Moment { return time.Hour + Moment(float64(now)*rate) }
		holder, giver := newLease(timing, 1), newLease(timing, 1)
		giver.born, giver.mature, giver.silent = asked-delay(), random.IntN(2) == 0, asked+delay()
		heard := asked + delay()/8
		holder.granted(holderAt(heard+delay()), holderAt(asked), giver.grant(heard))
		if holderAt(heard) < holder.held {
			held++
		}
		if holderAt(max(giver.given, heard)) < holder.held {
			t.Fatalf("at clock rate %v, %+v holds a lease when %+v is free", rate, holder, giver)
		}
	}
	if held == 0 {
		t.Error("no lease was ever held")
	}
}

// A peer that keeps asking, and answers nothing, must not keep us from serving alone.
func TestALeaseIsWithheldFromAPeerThatCannotHearUs(t *testing.T) {
	pair := calm(t)
	s, deaf := pair[0], pair[0].now
	for ; s.now < deaf+5*timing.Lease; s.now += timing.Interval() {
		_, _ = s.Hear(s.id, s.now, &Signal{Kind: Heartbeat, Asked: s.now, Ready: true})
	}
	if s.given > deaf+timing.Lease+timing.Interval() {
		t.Errorf("a client waits %v", s.given-deaf)
	}
}

// Each of these makes the peer forget the lease that it gave.
func TestALeaseOutlastsAResetButNoGoodbyeOrNewLink(t *testing.T) {
	for name, end := range map[string]func(*server){
		"a goodbye":          func(s *server) { s.Leave(s.id, s.now) },
		"a goodbye after it": func(s *server) { s.Broken(s.id, s.now); s.Leave(0, s.now) },
		"a new link":         func(s *server) { s.Broken(s.id, s.now); s.Connect(s.now, func(*Signal) {}) },
		"an abandoned link": func(s *server) {
			s.Broken(s.id, s.now)
			_, _ = s.Hear(s.id, s.now, &Signal{Kind: Goodbye, Redial: true})
		},
	} {
		s := calm(t)[0]
		if end(s); s.now < s.held {
			t.Errorf("it is still held after %s", name)
		}
	}
	s := calm(t)[0]
	held := s.held
	if s.Broken(s.id, s.now); s.now >= s.held {
		t.Error("a reset has ended it")
	} else if s.held > held {
		t.Error("a reset has lengthened it")
	}
}

func TestOnlyAWholeLeaseOfSilenceMakesASideAlone(t *testing.T) {
	pair := calm(t)
	pair[0].Broken(pair[0].id, pair[0].now) // the other end knows nothing of that
	if run(t, pair, timing.Lease-timing.Interval()-tick); pair[0].isAlone() || pair[1].isAlone() {
		t.Error("a side is alone early")
	}
	if ended := run(t, pair, timing.Interval()+2*tick); !pair[0].isAlone() || !pair[1].isAlone() || !errors.Is(ended[1], ErrSilence) {
		t.Errorf("after a lease, the link ended with %v", ended)
	}
}

func TestAOneWayLinkLeavesBothSidesAloneAfterOneLease(t *testing.T) {
	pair := calm(t)
	if run(t, pair, timing.Lease+timing.Interval()+tick, 0); !pair[0].isAlone() || !pair[1].isAlone() {
		t.Errorf("alone: %v and %v", pair[0].isAlone(), pair[1].isAlone())
	}
}

func TestAStarvedPeerKeepsItsLinkWhileOtherTrafficComes(t *testing.T) {
	// starve loses every signal, but notes that other frames are crossing.
	starve := func(pair [2]*server, d time.Duration) (ended error) {
		for ; d > 0 && ended == nil; d -= timing.Interval() {
			pair[0].disk.Traffic, pair[1].disk.Traffic = pair[0].now, pair[1].now
			why := run(t, pair, timing.Interval())
			ended = errors.Join(why[:]...)
		}
		return ended
	}
	pair := calm(t)
	if err := starve(pair, 2*timing.Lease); err != nil || pair[0].now < pair[0].held {
		t.Fatalf("the link ended with %v, or a lease outlasted its time", err)
	}
	if run(t, pair, 2*timing.Interval(), 0, 1); pair[0].now >= pair[0].held {
		t.Error("there is no new lease once heartbeats are answered again")
	}
	if err := starve(pair, timing.Lease+timing.reprieve()+timing.Interval()); !errors.Is(err, ErrSilence) {
		t.Errorf("a peer that answers no heartbeat for good ended the link with %v", err)
	}

	pair = calm(t)
	_ = starve(pair, timing.Lease)
	if run(t, pair, timing.Lease/2); !pair[0].isAlone() {
		t.Error("the traffic has stopped too, and the side is not alone")
	}
}

func TestAGoodbyeHandsTheLeaseBack(t *testing.T) {
	pair := calm(t)
	pair[1].Leave(pair[1].id, pair[1].now)
	if signal(pair, 1); !pair[0].isAlone() || pair[1].isAlone() {
		t.Errorf("alone: %v and %v", pair[0].isAlone(), pair[1].isAlone())
	}
}

func TestASideThatWasAwayWaitsALeaseEvenAfterAGoodbye(t *testing.T) {
	paused := calm(t)
	paused[0].now += time.Minute
	started := [2]*server{newServer(0), newServer(1)}
	connect(started)
	for name, pair := range map[string][2]*server{"paused": paused, "started": started} {
		pair[1].Leave(pair[1].id, pair[1].now)
		signal(pair, 1)
		if run(t, pair, timing.Lease-tick); pair[0].isAlone() {
			t.Errorf("%s: it is alone early", name)
		}
		if run(t, pair, 2*tick); !pair[0].isAlone() {
			t.Errorf("%s: it is not alone after a lease", name)
		}
	}
}

func TestOurOwnShortPausesAreNoSilence(t *testing.T) {
	pair := calm(t)
	s := pair[0]
	for range 3 {
		s.now += timing.Lease * 2 / 5
		if _, ended := s.Tick(s.now, s.disk); ended != nil || s.isAlone() {
			t.Fatalf("a side that was starved ended the link with %v", ended)
		}
	}
}

func TestOnlyADiskThatHangsForALeaseEndsTheLink(t *testing.T) {
	pair := calm(t)
	pair[1].disk.Stalled = timing.Lease - tick
	if ended := run(t, pair, 5*timing.Lease, 0, 1); ended != [2]error{} {
		t.Errorf("a slow disk ended the link: %v", ended)
	}
	pair[1].disk.Stalled = timing.Lease
	if ended := run(t, pair, tick, 0, 1); !errors.Is(ended[1], ErrHung) || !pair[0].isAlone() {
		t.Errorf("a hung disk ended the link with %v", ended)
	}
	if run(t, pair, 5*timing.Lease); pair[1].isAlone() || pair[1].NextLink() <= pair[1].now {
		t.Error("the side whose disk hangs is alone, or is linking again")
	}
}

func TestLinksThatDieYoungDoNotKeepASideFromBeingAlone(t *testing.T) {
	for life := tick; life < timing.youth(); life += 7 * tick {
		pair := calm(t)
		s, began := pair[0], pair[0].now
		for !s.isAlone() {
			if s.now >= s.NextLink() {
				connect(pair)
				run(t, pair, life, 0, 1)
				s.Broken(s.id, s.now)
				pair[1].Broken(pair[1].id, pair[1].now)
			}
			if run(t, pair, tick); s.now > began+timing.Lease*3/2 {
				t.Fatalf("with links that live for %v, the side is not alone after %v", life, s.now-began)
			}
		}
	}
}

func TestASideThatIsAloneSkipsItsPauseOnlyAFewTimes(t *testing.T) {
	pair := calm(t)
	s := pair[0]
	skips := func() bool {
		connect(pair)
		s.Broken(s.id, s.now)
		pair[1].Broken(pair[1].id, pair[1].now)
		s.Hasten(s.now)
		return s.NextLink() <= s.now
	}
	for range 2 { // a link that lasts renews the allowance
		s.Broken(s.id, s.now)
		pair[1].Broken(pair[1].id, pair[1].now)
		run(t, pair, 2*timing.Lease)
		if got := [...]bool{skips(), skips(), skips(), skips()}; got != [...]bool{true, true, true, false} {
			t.Errorf("the pauses that were skipped: %v", got)
		}
		connect(pair)
		run(t, pair, 2*timing.Lease, 0, 1)
	}
}

func TestHasteDoesNotKeepASideFromBeingAlone(t *testing.T) {
	pair := calm(t)
	s := pair[0]
	s.Broken(s.id, s.now)
	s.next = s.now + timing.Lease/2 // as after a link that died young
	if s.Hasten(s.now); s.isAlone() || s.NextLink() <= s.now {
		t.Error("a side that is not alone has skipped its pause")
	}
}

// On starved machines, the first answer on each link takes longer than a lease.
func TestSidesThatAreAloneGiveEachGreetingMoreTime(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	run(t, pair, 2*timing.Lease)
	for links := 1; ; links++ {
		for _, s := range pair {
			s.signals = nil
			s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
		}
		var ended error
		for began := pair[0].now; ended == nil && pair[0].now < began+timing.Lease*5/2; {
			for _, s := range pair {
				s.now += tick
				_, ended = s.Tick(s.now, s.disk)
			}
		}
		if ended == nil {
			break
		}
		if links == 3 {
			t.Fatalf("link %d ended too: %v", links, ended)
		}
	}
	for _, s := range pair {
		s.Met(s.id, s.now, false)
	}
	if ended := run(t, pair, 5*timing.Lease, 0, 1); ended != [2]error{} || pair[0].contact != linked {
		t.Fatalf("the link ended with %v", ended)
	}
	if ended := run(t, pair, timing.Lease+tick); !errors.Is(ended[0], ErrSilence) {
		t.Error("clients now wait for the link, and a silence has not ended it within a lease")
	}
}

func TestALinkThatIsBackedUpLastsLongerButNotForEver(t *testing.T) {
	pair := calm(t)
	s, began := pair[0], pair[0].now
	for ended := error(nil); ended == nil && s.now < began+time.Hour; {
		s.now += tick
		_, ended = s.Tick(s.now, Condition{Trusted: true, Traffic: s.now, BackedUp: true})
	}
	if lasted := s.now - began; lasted < timing.longestQueue() || lasted > timing.longestQueue()+timing.Lease {
		t.Errorf("it lasted for %v", lasted)
	}
}

func TestTheOldestDebtIsTheOldestThatIsUnpaid(t *testing.T) {
	var d debts
	first, same, second, third := d.add(100, 10), d.add(105, 10), d.add(110, 10), d.add(200, 10)
	for _, step := range []struct{ paid, oldest Moment }{{second, 100}, {first, 100}, {same, 200}, {third, never}} {
		if d.settle(step.paid); d.oldest() != step.oldest {
			t.Fatalf("after paying one from %d, the oldest is from %d", step.paid, d.oldest())
		}
	}
}

// The peer is alone, and goes on showing its own folders until it is linked. So it can take no notice before that.
func TestASideThatReturnsAcknowledgesNothingUntilItsPeerHasNotice(t *testing.T) {
	for _, greeting := range []time.Duration{tick, 2 * timing.Lease} {
		pair := [2]*server{newServer(0), newServer(1)}
		survivor, returned := pair[0], pair[1]
		survivor.alone(func() {})
		for _, s := range pair {
			s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
		}
		survivor.Met(survivor.id, survivor.now, false)
		run(t, pair, greeting, 0, 1)

		call := &Call{Command: new(Command), Need: ToDeliver, passage: passage{way: delivering, name: "u", own: 1}}
		answered := func() bool {
			outcome, _ := returned.Confirm(call, returned.now)
			return outcome == Answer
		}
		if answered() {
			t.Fatalf("after greeting for %v, a delivery is answered with no link", greeting)
		}
		if returned.Met(returned.id, returned.now, false); answered() {
			t.Fatalf("after greeting for %v, a delivery is answered before the peer knows of the link", greeting)
		}
		if signal(pair, 0, 1); !answered() || survivor.Place("u", survivor.now).noticed != 1 {
			t.Errorf("after greeting for %v, a delivery is not answered once the peer has notice of it", greeting)
		}
	}
}

// Bug H6. A side hears its peer once after its start, and never again. It then stands still now and then, but runs for more than a lease in between.
func TestTheLongerWaitIsNotRepeatedAfterEachPause(t *testing.T) {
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
