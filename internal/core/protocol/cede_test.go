package protocol

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// unelected returns a pair on a new link, and its sides.
func unelected(through bool) (pair [2]*server, home, away *server) {
	pair = [2]*server{newServer(0), newServer(1)}
	connect(pair)
	for _, s := range pair {
		if through {
			s.Through(s.id, s.now)
		}
	}
	signal(pair, 0, 1)
	return pair, pair[mailbox.Home("u")], pair[1-mailbox.Home("u")]
}

func (s *server) bidsNow() [][]byte { return s.step(func() { s.account.Want(true) }) }

func (s *server) receivesAll(sent [][]byte) (answers [][]byte) {
	for _, data := range sent {
		answers = append(answers, s.receive(decode(data))...)
	}
	return answers
}

// Bug Z12.
func TestASideCedesTheLeadOnlyIfItsDiskCanHaveNothingToSay(t *testing.T) {
	for name, c := range map[string]struct{ through, hasBid, cedes bool }{
		"current":             {through: true, cedes: true},
		"catching up":         {},
		"its bid is crossing": {through: true, hasBid: true},
	} {
		pair, home, away := unelected(c.through)
		var fromHome [][]byte
		if c.hasBid {
			fromHome = home.bidsNow()
		}
		fromAway := away.bidsNow()
		away.signals = []*Signal{{Kind: Hurry, Account: "u"}}
		signal(pair, 0, 1)
		if leads := away.Place("u", away.now).role == Leading; leads != c.cedes {
			t.Errorf("%s: before any bid has come, that the other side leads is %v", name, leads)
		}
		if !c.hasBid {
			home.Rest("u")
		}
		away.receivesAll(slices.Concat(fromHome, home.receivesAll(fromAway)))
		want := [2]Role{Leading, Following}
		if c.cedes {
			want = [2]Role{Following, Leading}
		}
		if got := [2]Role{home.account.place.role, away.account.place.role}; got != want {
			t.Errorf("%s: the roles are %v", name, got)
		}
	}
}

// Bug Z12. A request for the lead can overtake the bid. If it were granted at once, the election would make both sides leaders.
func TestALeadThatWasCededIsGivenBackOnlyAfterTheElection(t *testing.T) {
	pair, home, away := unelected(true)
	fromAway := away.bidsNow()
	away.signals = []*Signal{{Kind: Hurry, Account: "u"}}
	signal(pair, 0, 1)
	fromHome := home.receivesAll(fromAway)
	home.signals = []*Signal{{Kind: Take, Account: "u"}}
	signal(pair, 0, 1)
	away.receivesAll(fromHome)
	signal(pair, 0, 1)
	if got := [2]Role{home.Place("u", home.now).role, away.Place("u", away.now).role}; got != [2]Role{Leading, Following} {
		t.Errorf("the roles are %v", got)
	}
}

// Bug L72. The peer may ask before the queue has been read, or after.
func TestASideThatIsCatchingUpCedesOnlyWhatIsNotInItsQueue(t *testing.T) {
	for _, queued := range []string{"u", "another"} {
		for _, askedFirst := range []bool{false, true} {
			pair, home, away := unelected(false)
			home.setAlone(true)
			queue := new(Queue)
			queue.Add(queued)
			events := []func(){
				func() { home.KnowQueue(home.id, home.now, &Disk{Pair: 1, Births: home.self.Births}, queue) },
				func() { away.signals = []*Signal{{Kind: Hurry, Account: "u"}} },
			}
			if askedFirst {
				slices.Reverse(events)
			}
			away.bidsNow()
			for _, event := range events {
				event()
				signal(pair, 0, 1)
				home.Rest("u")
			}
			leads, alone := away.Place("u", away.now).role == Leading, home.Place("u", home.now).alone
			if cedes := queued != "u"; leads != cedes || alone == cedes {
				t.Errorf("%s queued, asked first %v: that the peer leads is %v, and that this side is alone %v", queued, askedFirst, leads, alone)
			}
		}
	}
}
