package protocol

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// backlogged returns the leader and the follower on a new link. Each has taken so many messages alone.
func backlogged(ofLeader, ofFollower int) (leader, follower *server) {
	pair := [2]*server{newServer(0), newServer(1)}
	leader, follower = leaderFirst(pair)
	for s, messages := range map[*server]int{leader: ofLeader, follower: ofFollower} {
		s.alone(func() {
			for i := range messages {
				_ = s.account.Rules.Deliver(mailbox.ID{1, byte(s.self.Side), byte(i >> 8), byte(i)}, merge.Mail{Size: 1}, "", mailbox.Quota{})
			}
		})
	}
	connect(pair)
	return leader, follower
}

func (s *server) catchUp() [][]byte { return s.step(func() { s.account.Want(false) }) }

// takeTogether takes all that has come in one step, as the server does. It reports whether that stored anything that needs a sync.
func (s *server) takeTogether(frames [][]byte) (sent [][]byte, synced bool) {
	a := s.account
	before := a.progress()
	sent = s.step(func() {
		for _, frame := range frames {
			for _, m := range s.Heard(s.id, s.now, decode(frame)) {
				a.Receive(s.id, m)
			}
		}
	})
	return sent, a.loud || a.progress() != before
}

func haveChanges(frames [][]byte) bool {
	return slices.ContainsFunc(frames, func(frame []byte) bool { return len(decode(frame).Changes) > 0 })
}

func TestAJoinThatNobodyWaitsForTakesOneSyncOnEachSide(t *testing.T) {
	for _, backlogs := range [][2]int{{3, 0}, {0, 3}, {3, 3}, {100, 100}} {
		for opener, wantLegs := range []int{4, 5} {
			t.Run(fmt.Sprint(backlogs, opener), func(t *testing.T) {
				leader, follower := backlogged(backlogs[0], backlogs[1])
				sides := [2]*server{leader, follower}
				var legs, syncs int
				for frames := sides[opener].catchUp(); len(frames) > 0; {
					legs++
					var synced bool
					frames, synced = sides[(opener+legs)%2].takeTogether(frames)
					if synced {
						syncs++
					}
				}
				if legs != wantLegs || syncs != 2 {
					t.Errorf("it took %d legs and %d syncs", legs, syncs)
				}
				for _, s := range sides {
					shown := len(inboxOf(s.account))
					if !s.account.Settled() || shown != backlogs[0]+backlogs[1] {
						t.Errorf("%v has not settled, or shows %d messages", s.self.Side, shown)
					}
				}
			})
		}
	}
}

func TestOnlyAShortBacklogThatNobodyWaitsForLingers(t *testing.T) {
	for name, c := range map[string]struct {
		messages, script int
		urgent, lingers  bool
	}{
		"a few messages":      {messages: 3, lingers: true},
		"a client is waiting": {messages: 3, urgent: true},
		"many messages":       {messages: 300},
		"one long change":     {script: 2 * longestLinger},
	} {
		leader, follower := backlogged(c.messages, 0)
		if c.script > 0 {
			leader.alone(func() { _ = leader.account.Rules.PutScript("long", strings.Repeat("#", c.script)) })
			connect([2]*server{leader, follower})
		}
		sent := leader.step(func() { leader.account.Want(c.urgent) })
		if haveChanges(sent) == c.lingers || haveChanges(leader.lingering) != c.lingers {
			t.Errorf("%s: %d messages have left, and %d linger", name, len(sent), len(leader.lingering))
		}
	}
}

func TestNoConfirmationLingers(t *testing.T) {
	leader, follower := backlogged(3, 5000)
	answer, _ := leader.takeTogether(follower.catchUp())
	more, _ := follower.takeTogether(answer)
	if !haveChanges(more) {
		t.Error("the follower's window stays full")
	}
}

func TestAnAccountHasJoinedOnlyOnceItHasSettledOnThisLink(t *testing.T) {
	leader, follower := backlogged(3, 3)
	sides := [2]*server{follower, leader}
	for leg, frames := 0, leader.catchUp(); len(frames) > 0; leg++ {
		if leader.Joined(leader.id, "u") {
			t.Fatalf("it has joined after %d legs", leg)
		}
		frames, _ = sides[leg%2].takeTogether(frames)
	}
	leader.Rest("u")
	if !leader.Joined(leader.id, "u") {
		t.Error("it is forgotten once the account has left memory")
	}
	leader.SetAside("u", leader.now)
	if leader.Joined(leader.id, "u") {
		t.Error("it has joined though it is set aside")
	}
}

// A young link's record of that outlasts it; a mature one keeps it in the seat.
func TestAnAccountThatHasJoinedNeverBidsAsAloneAgainOnThatLink(t *testing.T) {
	for _, mature := range []bool{false, true} {
		leader, follower := backlogged(1, 1)
		follower.mature = mature
		if !follower.Side.isAlone("u") {
			t.Fatal("it was not alone")
		}
		follower.takeTogether(leader.catchUp())
		follower.Rest("u")
		follower.SetAside("u", follower.now)
		if follower.Side.isAlone("u") || !follower.Side.isAlone("other") {
			t.Errorf("mature %v: the wrong accounts are alone", mature)
		}
	}
}
