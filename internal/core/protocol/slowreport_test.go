package protocol

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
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
