package protocol

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug SW1.
func TestASlowSideThatHasShownNumbersFollowsAndReportsWithItsBid(t *testing.T) {
	for _, peer15 := range []bool{true, false} {
		pair, home, away := unelected(true)
		for _, s := range pair {
			s.self.Peer15 = peer15
			s.alone(func() { _, _ = s.account.Rules.OpenName(mailbox.Inbox) })
		}
		home.lagging = home.now + time.Minute
		connect(pair)
		fromHome := home.bidsNow()
		reports := slices.ContainsFunc(fromHome, func(data []byte) bool { return decode(data).Report != nil })
		home.receivesAll(away.receivesAll(fromHome))
		follows := home.account.place.role == Following
		if reports != peer15 || follows != peer15 || !home.account.Current() {
			t.Errorf("with protocol 15 %v: it reports %v, follows %v, and has its verdict %v", peer15, reports, follows, home.account.Current())
		}
	}
}

// Bug SW1.
func TestASlowSideStopsServingAloneOnceOnlyItHoldsUpTheLink(t *testing.T) {
	for _, slow := range []bool{true, false} {
		pair, home, away := unelected(true)
		for _, s := range pair {
			s.alone(func() {})
			s.id = s.Connect(s.now, func(g *Signal) { s.signals = append(s.signals, g) })
		}
		if slow {
			home.lagging = home.now + time.Minute
		}
		serves := func() bool {
			signal(pair, 0, 1)
			p := home.Place("u", home.now)
			return p.servesAlone()
		}
		if !serves() {
			t.Errorf("slow %v: it has stopped while the peer was not ready", slow)
		}
		if away.Met(away.id, away.now, false); serves() == slow {
			t.Errorf("slow %v: that it serves once the peer is ready is the same", slow)
		}
	}
}

// Bug SW1.
func TestAReportAheadWaitsForItsViewsAndForNoLaterMail(t *testing.T) {
	pair, s, _ := unelected(true)
	s.self.Peer15 = true
	s.alone(func() {})
	a := s.account
	step := func(ticket Ticket, do func()) Ready {
		a.Begin(s.Place("u", s.now), Setting{Self: s.self, Trusted: true, Synced: 1, Pending: ticket - 1})
		do()
		rd := a.End()
		a.Committed(&rd, ticket)
		return rd
	}
	deliver := func(id byte) func() {
		return func() { _ = a.Rules.Deliver(mailbox.ID{id}, merge.Mail{Size: 1}, "", mailbox.Quota{}) }
	}
	s.lagging = s.now + time.Minute
	step(2, deliver(1))
	step(3, func() { a.Admit(&Call{Command: new(Command)}, func() { _, _ = a.Rules.OpenName(mailbox.Inbox) }) })
	step(4, deliver(2))
	connect(pair)
	early := step(5, func() { a.Want(true) }).Early
	report := slices.IndexFunc(early, func(m *Message) bool { return m.Report != nil })
	if report != 2 || early[1].Ticket != 3 || len(early[1].Changes) != 1 || early[report].Ticket != 3 {
		t.Errorf("the report is message %d of %+v", report, early)
	}
}
