package protocol

import (
	"fmt"
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func (s *server) soundDisk() *Disk {
	return &Disk{Pair: 1, PeerProtocol15: true, Births: s.self.Births}
}

// callRolls has each side tell the other whether the account is in its queue.
func callRolls(t *testing.T, pair [2]*server) {
	for side, s := range pair {
		queue, peer := new(Queue), pair[1-side]
		if s.account.Ledger.Dirty() {
			queue.Add("u")
		}
		page := s.KnowQueue(s.id, s.now, s.soundDisk(), queue).Next(1)
		if page != nil && peer.HearRoll(peer.id, peer.now, peer.soundDisk(), page) != nil {
			t.Fatal("the roll is refused")
		}
	}
}

func (s *server) looks(folder string) (admitted bool, sent [][]byte) {
	sent = s.step(func() {
		admitted = s.account.Admit(&Call{Command: new(Command)}, func() { _, _ = s.account.Rules.OpenName(folder) })
	})
	return admitted, sent
}

func TestARollIsShortAndOmitsNothingThatIsQueued(t *testing.T) {
	for _, n := range []int{0, 1, 100_000, 400_000} {
		queue, heard, bytes := new(Queue), new(roll), 0
		for i := range n {
			queue.Add(fmt.Sprint("queued", i))
		}
		s := newServer(0)
		call := s.KnowQueue(s.id, s.now, s.soundDisk(), queue)
		for page := call.Next(5000); page != nil; page = call.Next(5000) {
			if bytes += len(codec.Append(nil, page)); heard.add(page) != nil {
				t.Fatalf("of %d, a page is refused", n)
			}
		}
		omitted := 0
		for i := range max(n, 1000) {
			if i < n && heard.omits(fmt.Sprint("queued", i)) {
				t.Fatalf("of %d, account %d is omitted", n, i)
			}
			if i < 1000 && heard.omits(fmt.Sprint("other", i)) {
				omitted++
			}
		}
		if least := map[bool]int{true: 985, false: 600}[n <= maxRoll]; omitted < least || bytes > 20+2*min(n+2, maxRoll) {
			t.Errorf("a roll of %d takes %d bytes, and omits %d of 1,000 others", n, bytes, omitted)
		}
	}
}

func TestAnEarlierReleaseGetsNoRoll(t *testing.T) {
	s := newServer(0)
	d := s.soundDisk()
	if d.PeerProtocol15 = false; s.KnowQueue(s.id, s.now, d, new(Queue)).Next(1) != nil {
		t.Error("it has a page")
	}
}

func FuzzRollPage(f *testing.F) {
	f.Add(codec.Append(nil, &RollPage{Gaps: []uint32{1, 2}, End: 9}), codec.Append(nil, &RollPage{Gaps: []uint32{7}, End: 1 << rollBits}))
	f.Fuzz(func(t *testing.T, first, second []byte) {
		var r roll
		for _, data := range [][]byte{first, second} {
			var page RollPage
			if codec.Decode(data, &page) == nil && r.add(&page) == nil && !slices.IsSorted(r.hashes) {
				t.Errorf("it has taken %v", r.hashes)
			}
			r.omits("u")
		}
	})
}

func TestASideTakesTheLeadOnlyOfWhatThePeerHasNotChanged(t *testing.T) {
	for name, c := range map[string]struct{ changed, alone, takes [2]bool }{
		"a return":                  {changed: [2]bool{true}, alone: [2]bool{true}, takes: [2]bool{true}},
		"home's return":             {changed: [2]bool{false, true}, alone: [2]bool{false, true}, takes: [2]bool{false, true}},
		"a tie, with nothing shown": {changed: [2]bool{false, true}, alone: [2]bool{true, true}},
		"a reset":                   {changed: [2]bool{true}, takes: [2]bool{true}},
		"a split brain":             {changed: [2]bool{true}, alone: [2]bool{true, true}, takes: [2]bool{true}},
		"changes on both sides":     {changed: [2]bool{true, true}, alone: [2]bool{true, true}},
		"changes on neither":        {alone: [2]bool{true, true}},
		"only the peer is alone":    {changed: [2]bool{true}, alone: [2]bool{false, true}},
	} {
		pair, home, away := unelected(false)
		sides := [2]*server{home, away}
		for i, s := range sides {
			if s.Broken(s.id, s.now); c.changed[i] {
				s.deliver(mailbox.ID{byte(1 + i)})
			}
		}
		connect(pair)
		for i, s := range sides {
			s.setAlone(c.alone[i])
		}
		callRolls(t, pair)
		var sent [2][][]byte
		for i, s := range sides {
			if sent[i] = s.bidsNow(); (s.account.place.role == Leading) != c.takes[i] {
				t.Errorf("%s: side %d is %v before the peer's bid", name, i, s.account.place.role)
			}
		}
		away.receivesAll(sent[0])
		home.receivesAll(sent[1])
		if r := home.account.place.role; r == away.account.place.role || c.takes[0] && r != Leading || c.takes[1] && r != Following {
			t.Errorf("%s: the roles are %v and %v", name, r, away.account.place.role)
		}
	}
}

func TestAGlanceShowsOnlyWhatNeedsNoNewMark(t *testing.T) {
	testGlances(t, false)
	testGlances(t, true)
}

// The catch-up's join takes a bid, a verdict and their two answers. A follower that owes a jump has something to report after all.
func TestAJoinByTheRollTakesOneRoundTripUnlessThereIsAReport(t *testing.T) {
	for _, jumps := range []bool{false, true} {
		pair, leader, follower := unelected(false)
		leader.Broken(leader.id, leader.now)
		leader.deliver(mailbox.ID{1})
		connect(pair)
		callRolls(t, pair)
		if jumps {
			follower.step(func() { follower.account.Rules.Audit(); follower.account.began = follower.account.progress() })
		}
		trips, messages := 0, 0
		for sent := leader.catchUp(); !leader.account.Settled() && trips < 5; trips++ {
			answers := follower.receivesAll(sent)
			messages += len(sent) + len(answers)
			if follower.account.Settled() != (trips > 0 || !jumps) {
				t.Errorf("jumps %v: after %d round trips, that the follower has a verdict is %v", jumps, trips, follower.account.Settled())
			}
			sent = leader.receivesAll(answers)
		}
		if jumps && trips != 2 || !jumps && (trips != 1 || messages != 4) {
			t.Errorf("jumps %v: it took %d round trips, and %d messages", jumps, trips, messages)
		}
	}
}

func testGlances(t *testing.T, hasBid bool) {
	for name, c := range map[string]struct {
		then    func(s *server)
		folder  string
		glances bool
	}{
		"nothing new":    {func(*server) {}, mailbox.Inbox, true},
		"new mail":       {func(s *server) { s.deliver(mailbox.ID{2}) }, mailbox.Inbox, false},
		"another folder": {func(s *server) { s.deliver(mailbox.ID{2}) }, "Trash", true},
		"a restart":      {func(s *server) { s.account = Open("u", s.kv, s.self.Base, s.Side) }, mailbox.Inbox, false},
		"a jump is owed": {func(s *server) { s.self.Harmful, s.self.PeerBirth, s.self.Fill = 1, 1, merge.Whole }, mailbox.Inbox, false},
	} {
		pair, _, s := unelected(false)
		s.Broken(s.id, s.now)
		s.deliver(mailbox.ID{1})
		s.alone(func() { _, _ = s.account.Rules.OpenName(mailbox.Inbox) })
		c.then(s)
		for _, side := range pair {
			side.now = s.now
		}
		connect(pair)
		callRolls(t, pair)
		if hasBid {
			s.catchUp()
		}
		mark := s.account.Ledger.Mark
		if admitted, sent := s.looks(c.folder); admitted != c.glances || (len(sent) == 0) != c.glances || s.account.Ledger.Mark != mark {
			t.Errorf("%s, after its bid %v: admitted %v, with %d messages", name, hasBid, admitted, len(sent))
		}
	}
}

func TestANoticeVoidsTheRoll(t *testing.T) {
	pair, home, away := unelected(false)
	callRolls(t, pair)
	if admitted, _ := home.looks(mailbox.Inbox); !admitted {
		t.Fatal("an account that neither side has changed is not shown")
	}
	away.signals = []*Signal{{Kind: Notice, Account: "u", Position: 1}}
	signal(pair, 0, 1)
	if admitted, _ := home.looks(mailbox.Inbox); admitted {
		t.Error("it is shown without the peer's change")
	}
}

// A leader's change numbers the folder's new mail without showing it, and may then find nothing to do. The mark that left with the bid doesn't cover those numbers.
func TestAGlanceShowsNothingThatWasNumberedAfterTheBid(t *testing.T) {
	pair, _, s := unelected(false)
	s.Broken(s.id, s.now)
	s.deliver(mailbox.ID{1})
	open := func() { _, _ = s.account.Rules.OpenName(mailbox.Inbox) }
	s.alone(open)
	pair[0].now, pair[1].now = s.now, s.now
	connect(pair)
	callRolls(t, pair)
	s.catchUp()
	s.deliver(mailbox.ID{2})
	var changed bool
	s.step(func() { changed = s.account.Admit(&Call{Command: new(Command), Need: ToChange}, open) })
	if shown, _ := s.looks(mailbox.Inbox); !changed || shown {
		t.Errorf("the change was admitted: %v, and the look: %v", changed, shown)
	}
}

// The gaps of a page count from the last one's hashes.
func TestTheRestOfARollIsIgnoredOnceAPageHasBeen(t *testing.T) {
	pair, home, away := unelected(false)
	connect(pair)
	queue, names := new(Queue), []string{"u", "v", "w"}
	for _, name := range names {
		queue.Add(name)
	}
	call, unfilled := away.KnowQueue(away.id, away.now, away.soundDisk(), queue), home.soundDisk()
	unfilled.Fill = merge.Filling
	for _, d := range []*Disk{unfilled, home.soundDisk()} {
		if err := home.HearRoll(home.id, home.now, d, call.Next(2)); err != nil {
			t.Fatal(err)
		}
	}
	if slices.ContainsFunc(names, home.link.roll.omits) {
		t.Error("an account of the peer's queue is off its roll")
	}
}
