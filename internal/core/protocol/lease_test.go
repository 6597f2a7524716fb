package protocol

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"
)

const (
	length  = 2 * time.Second
	noLimit = Moment(math.MaxInt64)
)

// linkedAt returns a lease whose link has just come up, long after the start.
func linkedAt(now Moment) *Lease {
	l := NewLease(length, 0)
	l.Link(now, false)
	return &l
}

func TestLeaseCountsFromTheRequest(t *testing.T) {
	const asked = time.Minute
	holder, giver := linkedAt(asked), linkedAt(time.Hour)
	if holder.Held(asked) {
		t.Error("a new link has a lease")
	}
	answer, ok := giver.Hear(time.Hour, Heartbeat{Asks: asked}, noLimit)
	if !ok || giver.Free() != time.Hour+length {
		t.Fatalf("granted %v, free at %v", ok, giver.Free())
	}
	holder.Hear(asked+length/2, answer, noLimit) // a slow answer gains no time
	if !holder.Held(asked+length/2) || holder.Held(asked+length) {
		t.Errorf("held until %v", holder.held)
	}
	if holder.Link(asked+length/2, false); holder.Held(asked + length/2) {
		t.Error("a lease outlived its link")
	}
}

// The one promise: whatever the delays, the giver is not free while the holder holds.
func TestLeaseEndsBeforeItsGiverIsFree(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	held := 0
	for range 10_000 {
		rate := 0.97 + 0.06*random.Float64()
		holderAt := func(now Moment) Moment { return time.Hour + Moment(float64(now)*rate) }
		delay := func() Moment { return Moment(random.Int64N(int64(length))) }
		holder, giver := linkedAt(holderAt(time.Minute)), linkedAt(time.Minute)
		heard := time.Minute + delay()/8
		answer, ok := giver.Hear(heard, Heartbeat{Asks: holderAt(time.Minute), Stalled: delay()}, heard+2*delay())
		if !ok {
			continue
		}
		holder.Hear(holderAt(heard+delay()), answer, noLimit)
		if holder.Held(holderAt(heard)) {
			held++
		}
		if holder.Held(holderAt(giver.Free())) {
			t.Fatalf("at clock rate %v, %+v is held when the giver is free", rate, answer)
		}
	}
	if held == 0 {
		t.Error("no lease was ever held")
	}
}

// A peer that keeps asking must not keep us from serving alone if it is of no use.
func TestLeaseIsWithheld(t *testing.T) {
	const linked = time.Minute
	for name, c := range map[string]struct {
		answers, stalls bool
		limit           Moment
	}{
		"from a peer that can't hear us":  {limit: noLimit},
		"from a peer whose disk hangs":    {answers: true, stalls: true, limit: noLimit},
		"beyond a waiting client's limit": {answers: true, limit: linked + length},
	} {
		t.Run(name, func(t *testing.T) {
			l := linkedAt(linked)
			for now := linked; now < linked+10*length; now += l.Interval() {
				h := Heartbeat{Asks: now}
				if c.answers {
					h.Answers, h.Grants = now, length
				}
				if c.stalls {
					h.Stalled = now - linked
				}
				l.Hear(now, h, c.limit)
			}
			if l.Free() > linked+l.Patience() {
				t.Errorf("a client waits %v", l.Free()-linked)
			}
			if c.limit == noLimit && l.Lapses() > linked+length {
				t.Errorf("the link lasts %v", l.Lapses()-linked)
			}
		})
	}
}

func TestLeaseAfterAStartOrAPause(t *testing.T) {
	l := NewLease(length, time.Second)
	if l.Free() != time.Second+length {
		t.Errorf("after a start, free at %v", l.Free())
	}
	now := time.Second
	for ; now < time.Minute; now += l.Interval() {
		l.Wake(now)
	}
	if l.Free() > now {
		t.Error("running was taken for a pause")
	}
	now += length
	if l.Wake(now); l.Free() != now+length {
		t.Errorf("after a pause, free in %v", l.Free()-now)
	}
}

func TestLeaseHandedBack(t *testing.T) {
	l := linkedAt(time.Minute)
	l.Hear(time.Minute, Heartbeat{Asks: 1}, noLimit)
	if l.Hear(time.Minute+1, Heartbeat{Returns: true}, noLimit); l.Free() != time.Minute+1 {
		t.Errorf("free at %v", l.Free())
	}
}

func TestASideThatHasNotServedAloneWaitsForAnImpatientPeer(t *testing.T) {
	for past, want := range map[Past]Moment{Present: length, Away: length, Alone: 1} {
		l := NewLease(length, 0)
		l.Note(past)
		if l.Hear(1, Heartbeat{Returns: true, Briefly: true}, 0); l.Free() != want {
			t.Errorf("with past %d it serves alone from %v", past, l.Free())
		}
	}
}
