package history

import (
	"testing"
	"time"
)

// pass lets time go by, so that a wait is over before the next step.
func (s *story) pass(d time.Duration) { s.now = s.now.add(d) }

// showAhead has a take a message after a wait, and show it. Then a crashes, and b serves alone.
func showAhead(s *story, wait time.Duration) {
	s.deliver(A, "m").Wait = wait
	s.look(A, 2, uids{1: "m"})
	s.pass(Lease)
	s.during(Kill, A, func() { s.look(B, 1, nil) })
	s.end(1026, uids{1025: "m"})
}

// hearOfMail has b return from an outage, and show a message whose body may not have crossed.
func hearOfMail(s *story) {
	s.fault(Kill, B, func() { s.deliver(A, "m") })
	s.join()
	s.look(B, 2, uids{1: "m"})
	s.pass(Lease)
}

func withdraw(s *story, side Side) {
	s.apart(func() { s.look(side, 2, nil) })
	s.end(3, uids{2: "m"})
}

func behindTales() []tale {
	return []tale{
		{"a slow disk is no excuse for a stale folder", only(Visible), func(s *story) {
			s.during(SlowDisk, B, func() {
				s.deliver(A, "m")
				s.look(B, 1, nil)
			})
			s.end(2, uids{1: "m"})
		}},
		{"even if a break follows", only(Visible), func(s *story) {
			s.during(SlowDisk, B, func() {
				s.deliver(A, "m")
				s.look(B, 1, nil)
				s.fault(Link, "", func() {})
			})
			s.end(2, uids{1: "m"})
		}},
		{"a narrow link is no excuse for renumbering", only(Renumbering), func(s *story) {
			s.during(NarrowLink, "", func() {
				s.deliver(A, "m")
				s.look(A, 2, uids{1: "m"})
				s.look(B, 2, uids{1: "m"})
			})
			s.end(3, uids{2: "m"})
		}},
		{"a side that had gone ahead crashes", nil, func(s *story) { showAhead(s, PeerWait) }},
		{"one that had not", only(Ascending, Renumbering, Visible), func(s *story) { showAhead(s, 0) }},
		{"a delivery that went ahead is lost with its disk", nil, func(s *story) {
			s.during(SlowDisk, B, func() {
				s.deliver(A, "m")
				s.look(B, 2, uids{1: "m"})
				s.loseDisk(A)
			})
			s.end(2, nil)
		}},
		{"but not once status has called it safe", only(Kept), func(s *story) {
			s.during(SlowDisk, B, func() { s.deliver(A, "m") })
			s.loseDisk(A)
			s.link()
			s.end(2, nil)
		}},
		{"a UID whose body had not crossed is withdrawn", nil, func(s *story) {
			hearOfMail(s)
			withdraw(s, B)
		}},
		{"not by the side that has the body", only(Visible), func(s *story) {
			hearOfMail(s)
			withdraw(s, A)
		}},
		{"nor once it has crossed", only(Renumbering, Visible), func(s *story) {
			hearOfMail(s)
			s.link()
			withdraw(s, B)
		}},
		{"nor twice for one break", only(Renumbering), func(s *story) {
			hearOfMail(s)
			s.apart(func() { s.look(B, 2, nil) })
			s.look(B, 3, uids{2: "m"})
			s.end(4, uids{3: "m"})
		}},
		{"withdrawn mail never comes back", only(Kept), func(s *story) {
			hearOfMail(s)
			s.apart(func() { s.look(B, 2, nil) })
			s.end(2, nil)
		}},
		{"a body that is slow ends the session", nil, func(s *story) {
			s.during(NarrowLink, "", func() { s.add(Event{Op: Fetch, Side: B, Outcome: Deferred, Reply: "BYE [UNAVAILABLE]"}) })
			s.end(1, nil)
		}},
		{"or is refused", only(Available), func(s *story) {
			s.during(NarrowLink, "", func() { s.add(Event{Op: Fetch, Side: B, Outcome: Deferred, Reply: "NO [UNAVAILABLE]"}) })
			s.end(1, nil)
		}},
		{"a side that is back refuses while it catches up", only(Available), func(s *story) {
			s.fault(Kill, B, func() {})
			s.do(Look, B, "", "").Outcome = Deferred
			s.link()
			s.end(1, nil)
		}},
		{"a folder is stale just after a cut", nil, func(s *story) { lookAfterCut(s, Current/2) }},
		{"and later", only(Visible), func(s *story) { lookAfterCut(s, Current) }},
		{"a follower beside a slow disk gives no APPENDUID", nil, func(s *story) {
			s.during(SlowDisk, B, func() { s.do(Append, A, "m", "").Unnumbered = true })
			s.end(2, uids{1: "m"})
		}},
		{"nor does a calm pair", only(Available), func(s *story) {
			s.do(Append, A, "m", "").Unnumbered = true
			s.end(2, uids{1: "m"})
		}},
		{"but for a folder that is deleted meanwhile", nil, func(s *story) { appendToDeleted(s, "Work", true) }},
		{"and not afterwards", only(Available), func(s *story) { appendToDeleted(s, "Work", false) }},
		{"nor if it is another folder", only(Available), func(s *story) { appendToDeleted(s, "Other", true) }},
		{"a client waits for an account that the slow side has shown", nil, func(s *story) {
			s.during(SlowDisk, B, func() {
				s.look(B, 1, nil)
				s.look(A, 1, nil).Wait = time.Minute
			})
			s.end(1, nil)
		}},
		{"and for one that it has not", only(Prompt), func(s *story) {
			s.during(SlowDisk, B, func() { s.look(A, 1, nil).Wait = time.Minute })
			s.end(1, nil)
		}},
	}
}

func lookAfterCut(s *story, d time.Duration) {
	s.fault(Link, "", func() { s.deliver(A, "m") })
	s.pass(d)
	s.look(B, 1, nil)
	s.link()
	s.end(2, uids{1: "m"})
}

// appendToDeleted has an APPEND to Work get no UID, and then deletes both folders. The one that is named goes first.
func appendToDeleted(s *story, first string, meanwhile bool) {
	s.folder(Create, A, "Work")
	s.folder(Create, A, "Other")
	added := s.add(Event{Op: Append, Side: A, Folder: "Work", Message: "m", Unnumbered: true})
	if deleted := s.add(Event{Op: Delete, Side: B, Folder: first}); meanwhile {
		added.End = deleted.End
	}
	s.folder(Delete, B, map[string]string{"Work": "Other", "Other": "Work"}[first])
	s.end(1, nil)
}

func TestWhatAShortWaitOfADeliveryExcusesBesideAStandIn(t *testing.T) {
	const roundTrip = 80 * time.Millisecond
	lengthen := func(ago time.Duration) func(*story) {
		return func(s *story) {
			s.add(Event{Op: Delay, Wait: roundTrip}).Account = ""
			s.pass(ago)
		}
	}
	for name, c := range map[string]struct {
		before      func(*story)
		wait, until time.Duration // the crash
		excused     bool
	}{
		"a peer that may have been late since":     {lengthen(0), MailWait, Lease, true},
		"one that can't be late enough for a mark": {lengthen(0), MailWait, 0, false},
		"no more than the round trip":              {lengthen(2 * Lease), roundTrip + MailWait - 1, Lease, false},
		"that much more":                           {lengthen(2 * Lease), roundTrip + MailWait, Lease, true},
	} {
		s := newStory()
		c.before(s)
		s.deliver(A, "m").Wait = c.wait
		s.look(A, 2, uids{1: "m"})
		s.pass(c.until)
		s.during(Kill, A, func() { s.look(B, 1, nil) })
		s.end(1026, uids{1025: "m"})
		if broken := Check(s.events, Options{Timing: true, StandIn: true}).Broken(); (len(broken) == 0) != c.excused {
			t.Errorf("%s: broken are %v", name, broken)
		}
	}
}
