package history

import (
	"slices"
	"testing"
	"time"
)

func TestOnlyMailThatIsAcknowledgedInASilenceMayBeMissingAndOnlyForALease(t *testing.T) {
	hiccup := func(wait time.Duration) func(*story, func()) {
		return func(s *story, meanwhile func()) {
			start := s.now + 1
			meanwhile()
			e := s.add(Event{Op: Hiccup, Wait: wait})
			e.Start, e.Account = start, ""
		}
	}
	pauseOf := func(before time.Duration) func(*story, func()) {
		return func(s *story, meanwhile func()) {
			s.fault(Pause, B, func() {
				s.pass(before)
				meanwhile()
			})
		}
	}
	pause := pauseOf(PeerWait)
	for name, c := range map[string]struct {
		silence func(*story, func())
		standIn bool
		op      Op
		after   time.Duration
		side    Side
		want    []Promise
	}{
		"a hiccup":                {hiccup(PeerWait), false, Deliver, 0, B, nil},
		"a short one, third host": {hiccup(MailWait), true, Deliver, 0, B, nil},
		"a pause":                 {pause, false, Deliver, 0, B, nil},
		"as a pause begins":       {pauseOf(0), false, Deliver, 0, B, only(Visible)},
		"a short one":             {hiccup(MailWait), false, Deliver, 0, B, only(Visible)},
		"a lease after a hiccup":  {hiccup(PeerWait), false, Deliver, Lease, B, only(Visible)},
		"a lease after a pause":   {pause, false, Deliver, Lease, B, only(Visible)},
		"on the side that has it": {hiccup(PeerWait), false, Deliver, 0, A, only(Visible)},
		"an APPEND":               {hiccup(PeerWait), false, Append, 0, B, only(Visible)},
		"an APPEND in a pause":    {pause, false, Append, 0, B, only(Visible)},
		"mail after a hiccup": {func(s *story, after func()) {
			hiccup(PeerWait)(s, func() {})
			after()
		}, false, Deliver, 0, B, only(Visible)},
	} {
		s := newStory()
		c.silence(s, func() { s.deliver(A, "m").Op = c.op })
		s.pass(c.after)
		s.look(c.side, 1, nil)
		s.link()
		s.end(2, uids{1: "m"})
		if got := Check(s.events, Options{Timing: true, StandIn: c.standIn}).Broken(); !slices.Equal(got, c.want) {
			t.Errorf("%s: broken are %v, want %v", name, got, c.want)
		}
	}
}
