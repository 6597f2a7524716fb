package protocol

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// outset is how a link stands before it fails.
type outset struct {
	name            string
	unjoined, notes bool // the sides aren't through their queues; the peer has sent a notice
}

var outsets = []outset{{name: "all is known"}, {name: "not through", unjoined: true}, {name: "a notice", notes: true}}

// begin returns the pair, and the account's home.
func (o outset) begin(t *testing.T) ([2]*server, *server) {
	pair := calm(t)
	for _, s := range pair {
		if s.Interests.Declare(s.id, s.now, s.self.Side); !o.unjoined {
			s.Through(s.id, s.now)
		}
	}
	signal(pair, 0, 1)
	home := pair[mailbox.Home("u")]
	if o.notes {
		home.hearNotice(99)
	}
	return pair, home
}

func (o outset) allKnown() bool { return !o.unjoined && !o.notes }

// hearNotice is of 99 lines, of which so many may steer mail.
func (s *server) hearNotice(steering uint64) {
	_, _ = s.Hear(s.id, s.now, &Signal{Kind: Notice, Account: "u", Position: 99, AfterSteering: steering + 1})
}

// takes tries a call twice, as one that parts goes on only in the next step.
func (s *server) takes(c *Call, work func()) (admitted bool) {
	for try := 0; try < 2 && !admitted; try++ {
		s.step(func() { admitted = s.account.Admit(c, work) })
	}
	return admitted
}

func aLook() *Call    { return &Call{Command: new(Command)} }
func aFiling() *Call  { return &Call{Command: &Command{delivers: true}, Need: ToLearn} }
func withoutAnyWork() {}

func (s *server) keepMailBack() {
	s.takes(&Call{Command: new(Command), Need: ToDeliver}, func() {
		_ = s.account.Rules.Deliver(mailbox.ID{1}, merge.Mail{Size: 1}, "", mailbox.Quota{})
	})
}

func TestAfterAResetASideGoesOnlyByWhatItKnowsToBeCurrent(t *testing.T) {
	for _, o := range outsets {
		_, s := o.begin(t)
		s.Broken(s.id, s.now)
		if looks, files := s.takes(aLook(), withoutAnyWork), s.takes(aFiling(), withoutAnyWork); looks != o.allKnown() || files != o.allKnown() {
			t.Errorf("%s: it looks: %v, and files: %v", o.name, looks, files)
		}
	}
}

func TestAKeptLeaseRunsOut(t *testing.T) {
	pair, s := outsets[0].begin(t)
	s.Broken(s.id, s.now)
	if run(t, pair, s.held-s.now+tick); s.takes(aLook(), withoutAnyWork) {
		t.Error("it shows the account, though the peer may be alone")
	}
}

func TestASideGoesSoloOnlyWithAllThatThePeerHasAnsweredFor(t *testing.T) {
	for _, o := range outsets {
		pair, s := o.begin(t)
		s.keepMailBack()
		run(t, pair, time.Second)
		if looks := s.takes(aLook(), withoutAnyWork); looks != o.allKnown() {
			t.Errorf("%s: it looks: %v", o.name, looks)
		}
	}
}

func TestOnlyAChangeThatSteersMailWaitsForAPeerWithNoInterest(t *testing.T) {
	for _, want := range []Outcome{Answer, Wait} {
		pair, s := outsets[0].begin(t)
		s.keepMailBack()
		run(t, pair, time.Second)
		c := aLook()
		if want == Wait {
			s.takes(&Call{Command: c.Command, Need: ToChange}, func() { _ = s.account.Rules.PutScript("s", "keep;") })
		}
		if !s.takes(c, withoutAnyWork) {
			t.Fatal("it has not gone solo")
		}
		if got, _ := s.Confirm(c, s.now); got != want {
			t.Errorf("the outcome is %v, not %v", got, want)
		}
	}
}

// joinedPair has had a round, on a link that is mature.
func joinedPair(t *testing.T) [2]*server {
	pair := [2]*server{newServer(0), newServer(1)}
	exchange(pair, 100, func(int, []byte) {})
	run(t, pair, 2*timing.Lease, 0, 1)
	return pair
}

func TestACommandHeedsTheNoticesAheadOfTheAnswerToItsInterest(t *testing.T) {
	for _, notes := range []bool{false, true} {
		s, c := joinedPair(t)[mailbox.Home("u").Peer()], aLook()
		if s.Interests.Declare(s.id, s.now, s.self.Side); s.takes(c, withoutAnyWork) {
			t.Fatal("it has not waited for the answer")
		}
		if notes {
			s.hearNotice(0)
		}
		_, _ = s.Hear(s.id, s.now, &Signal{Kind: Heeded, Account: "u"})
		if looks := s.takes(c, withoutAnyWork); looks == notes {
			t.Errorf("with a notice: %v, it looks: %v", notes, looks)
		}
	}
}

// It may be a retry of that mail.
func TestFiledMailWaitsForNewMailOnALinkThatWorks(t *testing.T) {
	pair := joinedPair(t)
	s, c := pair[0], aFiling()
	s.hearNotice(0)
	s.takes(c, withoutAnyWork)
	if run(t, pair, time.Second, 0, 1); s.takes(c, withoutAnyWork) {
		t.Error("it has gone ahead")
	}
	if run(t, pair, time.Second); !s.takes(c, withoutAnyWork) {
		t.Error("it waits for a silent peer")
	}
}

// Bug MU1.
func TestOnlyASideThatMayGoSoloPassesOverMailWithoutItsBody(t *testing.T) {
	for name, c := range map[string]struct {
		but   func(*server)
		taken bool
	}{
		"a silent peer":         {func(*server) {}, false},
		"the body is here":      {func(s *server) { s.self.Holds = nil }, true},
		"it has been noticed":   {func(s *server) { s.hearNotice(0) }, true},
		"no client":             {func(s *server) { s.Interests.Closed("u") }, true},
		"the peer has a client": {func(s *server) { _, _ = s.Hear(s.id, s.now, &Signal{Kind: Interest, Account: "u"}) }, true},
		"the peer has answered": {func(s *server) { _, _ = s.Hear(s.id, s.now, &Signal{Kind: Receipt}) }, true},
	} {
		pair, s := outsets[0].begin(t)
		peer, id := pair[s.self.Side.Peer()], mailbox.ID{1}
		s.self.Holds = func(mailbox.ContentID) bool { return false }
		s.Interests.Opened("u")
		run(t, pair, time.Second)
		c.but(s)
		answers := s.receivesAll(append(peer.deliver(id), peer.bidsNow()...))
		if taken := s.account.Ledger.Message(id) != nil; taken != c.taken {
			t.Errorf("%s: it is taken: %v", name, taken)
		}
		run(t, pair, time.Second, 0, 1)
		run(t, pair, time.Second) // a path that is only narrow may be silent again, and must still get on
		for sent, trips := append(answers, s.bidsNow()...), 0; len(sent) > 0 && trips < 10; trips++ {
			sent, _ = s.takeTogether(peer.receivesAll(sent))
		}
		if s.account.Ledger.Message(id) == nil || s.account.place.attempt > 1 {
			t.Errorf("%s: it is passed over again", name)
		}
	}
}

// Bug RQ1.
func TestAWorkerDeclaresNoInterest(t *testing.T) {
	s := joinedPair(t)[mailbox.Home("u").Peer()]
	s.Interests.Declare(s.id, s.now, s.self.Side)
	if learnt := s.takes(&Call{Command: new(Command), Need: ToLearn}, withoutAnyWork); !learnt || s.Interests.of("u").ours != none {
		t.Errorf("it has learnt: %v, with the interest %v", learnt, s.Interests.of("u").ours)
	}
}

// Bug RQ2.
func TestALookWaitsOnlyForAnUnansweredChangeOfTheTreeThatItMayShow(t *testing.T) {
	byMail := func(s *server, name string) {
		s.takes(&Call{Command: &Command{delivers: true}, Need: ToDeliver}, func() { _ = s.account.Rules.Create(name, "") })
	}
	byClient := func(s *server, name string) {
		s.takes(&Call{Command: new(Command), Need: ToChange}, func() { _ = s.account.Rules.Create(name, "") })
	}
	for name, c := range map[string]struct {
		makers  []func(*server, string)
		inInbox bool
		want    Outcome
	}{
		"mail":                      {[]func(*server, string){byMail, byMail}, false, Answer},
		"a client":                  {[]func(*server, string){byClient}, false, Wait},
		"a client, and then mail":   {[]func(*server, string){byClient, byMail, byMail}, false, Wait},
		"mail, and then a client":   {[]func(*server, string){byMail, byClient}, false, Wait},
		"a client, but it is INBOX": {[]func(*server, string){byClient}, true, Answer},
	} {
		pair, s := outsets[0].begin(t)
		s.keepMailBack()
		run(t, pair, time.Second)
		for i, makes := range c.makers {
			makes(s, string(rune('F'+i)))
		}
		look := aLook()
		admitted := s.takes(look, func() {
			if inbox, _ := s.account.Rules.OpenName(mailbox.Inbox); c.inInbox {
				look.Sees(inbox, inbox.ModSeq)
			}
		})
		if got, _ := s.Confirm(look, s.now); !admitted || got != c.want {
			t.Errorf("%s: the outcome is %v, not %v", name, got, c.want)
		}
	}
}
