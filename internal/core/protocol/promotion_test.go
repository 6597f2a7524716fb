package protocol

import (
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// splitBrain returns two sides that have each taken and shown so many messages.
func splitBrain(messages int, drafts bool) (pair [2]*server) {
	for side := range pair {
		s := newServer(side)
		s.hurried, pair[side] = !drafts, s
		s.alone(func() {
			for i := range messages {
				_ = s.account.Rules.Deliver(mailbox.ID{byte(side), byte(i >> 8), byte(i)}, merge.Mail{Size: int64(i)}, "", mailbox.Quota{})
			}
			inboxOf(s.account)
		})
	}
	return pair
}

func leaderFirst(pair [2]*server) (leader, follower *server) {
	return pair[mailbox.Home("u")], pair[mailbox.Home("u").Peer()]
}

// join lets the two agree, with a turn for each after every message. It returns how many bytes the follower
// had yet to get once the leader had begun to promote: a link that ends among those costs all of the mail another UID.
func join(t *testing.T, pair [2]*server, turn func(s *server, crossed int) [][]byte) (atRisk int) {
	t.Helper()
	leader, follower := leaderFirst(pair)
	exchangeWith(pair, 10_000, func(side int, data []byte) {
		if pair[side] == follower && leader.account.phase != unjoined && !follower.account.Current() {
			atRisk += len(data)
		}
		if m := decode(data); leader.hurried && (m.Draft != nil || m.Runs != nil) {
			t.Fatal("a leader with no time for a draft has sent one")
		}
	}, turn)
	var views [2][]mailbox.Entry
	for side, s := range pair {
		if a := s.account; !a.Current() || !a.Idle() || a.Repairs > 0 || a.draft != nil || a.sketch != nil || a.promoting {
			t.Fatalf("side %d has not joined cleanly", side)
		}
		views[side] = inboxOf(s.account)
	}
	if fmt.Sprint(views[0]) != fmt.Sprint(views[1]) {
		t.Fatal("the views differ")
	}
	return atRisk
}

func noTurn(*server, int) [][]byte { return nil }

// Bug N9.
func TestLittleOfALongPromotionHasToCrossOnceTheLeaderHasMadeIt(t *testing.T) {
	drafted := splitBrain(manyMessages, true)
	plain := splitBrain(manyMessages, false)
	short, long := join(t, drafted, noTurn), join(t, plain, noTurn)
	if short > 2<<10 || long < 20*short {
		t.Errorf("%d bytes had to, and %d with no draft", short, long)
	}
	if !reflect.DeepEqual(inboxOf(drafted[0].account), inboxOf(plain[0].account)) {
		t.Error("the draft has changed the outcome")
	}
}

// Bug N9. Mail comes faster than any pass can catch up with, and what has been drafted is flagged and deleted.
func TestAJoinComesThoughItsDraftIsAlwaysOutOfDate(t *testing.T) {
	pair := splitBrain(manyMessages, true)
	leader, _ := leaderFirst(pair)
	join(t, pair, func(s *server, crossed int) [][]byte {
		if crossed > 500 {
			t.Fatal("the draft has no end")
		}
		if s != leader || s.account.draft == nil || s.account.phase != unjoined {
			return nil
		}
		return s.step(func() {
			a := s.account
			for i := range 40 {
				_ = a.Rules.Deliver(mailbox.ID{2, byte(crossed >> 8), byte(crossed), byte(i)}, merge.Mail{}, "", mailbox.Quota{})
			}
			inbox, entries := a.Ledger.Folder(mailbox.InboxID).Ref(), inboxOf(a)
			_, _ = a.Rules.Store(inbox, []mailbox.UID{entries[2*crossed].UID}, mailbox.FlagChange{Flags: []string{mailbox.Seen}})
			_ = a.Rules.Remove(inbox, []mailbox.UID{entries[2*crossed+1].UID})
		})
	})
}

// flap ends five links at the first message for which ends holds, and has both sides serve alone after each.
// Neither may have shown a message under more than so many UIDs in the end.
func flap(t *testing.T, most int, ends func(*Message) bool) {
	pair := splitBrain(150, true)
	seen := [2]history{{}, {}}
	lookAtBoth := func() {
		for side, s := range pair {
			s.alone(func() { seen[side].note(inboxOf(s.account)) })
		}
	}
	for range 5 {
		lookAtBoth()
		exchangeUntil(pair, ends)
	}
	lookAtBoth()
	exchange(pair, 10_000, func(int, []byte) {})
	lookAtBoth()
	for side := range seen {
		for _, uids := range seen[side] {
			if len(uids) > most {
				t.Fatalf("side %d has shown a message as %v", side, uids)
			}
		}
	}
}

// exchangeUntil loses the first message for which ends holds, and all after it.
func exchangeUntil(pair [2]*server, ends func(*Message) bool) {
	connect(pair)
	var queue [2][][]byte
	for side, s := range pair {
		queue[1-side] = s.step(func() { s.account.Want(true) })
	}
	for side := 0; len(queue[0])+len(queue[1]) > 0; side = 1 - side {
		if len(queue[side]) == 0 {
			continue
		}
		m := decode(queue[side][0])
		if queue[side] = queue[side][1:]; ends(m) {
			return
		}
		queue[1-side] = append(queue[1-side], pair[side].receive(m)...)
	}
}

// Bug N9.
func TestLinksThatEndAmongThePromotedEntriesPromoteNothing(t *testing.T) {
	flap(t, 2, func(m *Message) bool {
		return m.Draft != nil && m.Draft.Known > 0 || m.Verdict != nil && len(m.Verdict.Folders[0].Entries) > 0
	})
}

// Bug N9, a limit. Some message is the one after which the sides would show different UIDs, and every link may end just there.
func TestLinksThatEachEndAtTheVerdictItselfPromoteOnceEach(t *testing.T) {
	flap(t, 2+5, func(m *Message) bool { return m.Verdict != nil })
}

// Bug N9.
func TestRunsThatDoNotFitTheDraftSetTheAccountAside(t *testing.T) {
	for _, m := range []Message{
		{Runs: []Run{{Count: 1, From: 1}}}, {Runs: []Run{{Count: 1, From: -1}}}, {Runs: []Run{{Count: 1, Folder: 1}}}, {Runs: []Run{{Count: 1, Folder: -1}}},
		{Runs: []Run{{}}}, {Runs: []Run{{Count: maxSpelled}, {Count: 1}}}, {Draft: &Draft{Known: 1}}, {Draft: &Draft{Known: -1}},
		{Draft: &Draft{Entries: make([]mailbox.Entry, 2)}, Runs: []Run{{Count: 2, From: 2}}},
	} {
		pair := diverged()
		exchange(pair, 100, func(int, []byte) {})
		s := pair[1]
		revision := s.account.Ledger.Revision()
		m.Account, m.Number, m.More = "u", s.account.taken+1, true
		m.Verdict = &merge.Views{Folders: []merge.FolderView{{ID: mailbox.InboxID}}}
		if s.receive(&m); len(s.Side.Aside()) != 1 || s.account.Ledger.Revision() != revision {
			t.Errorf("%+v with %+v was taken", m.Runs, m.Draft)
		}
	}
}

// Bug N9. The peer's answers never come. The leader's client is let in once it is plain that they may take very long.
func TestTheLeadersClientsDoNotWaitWithoutEndForADraftOrItsVerdict(t *testing.T) {
	for stage, stuck := range map[string]func(*Message) bool{
		"draft":   func(m *Message) bool { return m.Draft != nil },
		"verdict": func(m *Message) bool { return m.Verdict != nil },
	} {
		for why, befall := range map[string]func(leader, follower *server){
			"the follower's disk is slow": func(_, follower *server) { follower.disk.Stalled = timing.Wait },
			"its own disk is slow":        func(leader, _ *server) { leader.disk.Stalled = timing.Wait },
			"the follower barely runs":    func(_, follower *server) { follower.now += timing.Interval() * 3 / 2 },
			"it has taken very long":      nil,
		} {
			t.Run(stage+", "+why, func(t *testing.T) {
				pair := splitBrain(150, true)
				leader, follower := leaderFirst(pair)
				exchangeUntil(pair, stuck)
				call := &Call{Command: new(Command), Need: ToLook}
				admittedWithin := func(limit time.Duration) (admitted bool) {
					for end := leader.now + limit; leader.now < end && !admitted; signal(pair, 0, 1) {
						leader.step(func() { admitted = leader.account.Admit(call, func() {}) })
						for _, s := range pair {
							s.now += timing.Glance()
							if _, ended := s.Tick(s.now, s.disk); ended != nil {
								t.Fatal(ended)
							}
						}
					}
					return admitted
				}
				if admittedWithin(2 * timing.Lease) {
					t.Fatal("the client did not wait at all")
				}
				limit := timing.longestQueue()
				if befall != nil {
					befall(leader, follower)
					limit = timing.Lease / 2
				}
				if !admittedWithin(limit) {
					t.Errorf("the client is still waiting after %v", limit)
				}
			})
		}
	}
}

// Bug N9. Each thing befalls the account after each message of the join, on each side.
func TestAJoinWithADraftSurvivesWhateverHappensMeanwhile(t *testing.T) {
	someUIDs := func(a *Account) (uids []mailbox.UID) {
		for i, e := range inboxOf(a) {
			if i%3 == 0 {
				uids = append(uids, e.UID)
			}
		}
		return uids
	}
	inbox := func(a *Account) mailbox.Ref { return a.Ledger.Folder(mailbox.InboxID).Ref() }
	for name, befall := range map[string]func(*server){
		"a deletion": func(s *server) { _ = s.account.Rules.Remove(inbox(s.account), someUIDs(s.account)) },
		"long keywords": func(s *server) {
			_, _ = s.account.Rules.Store(inbox(s.account), someUIDs(s.account), mailbox.FlagChange{Flags: []string{strings.Repeat("k", 100), strings.Repeat("l", 100)}})
		},
		"a slow disk": func(s *server) { s.lagging = never },
		"a request for the lead": func(s *server) {
			s.link.send(&Signal{Kind: Take, Account: "u", Position: s.account.Ledger.Absorbed})
		},
	} {
		t.Run(name, func(t *testing.T) {
			for at, reached := 1, true; reached; at++ {
				for side := range 2 {
					pair := splitBrain(130, true)
					reached = false
					join(t, pair, func(s *server, crossed int) [][]byte {
						if crossed != at || s != pair[side] {
							return nil
						}
						reached = true
						sent := s.step(func() { befall(s) })
						signal(pair, side)
						return sent
					})
				}
			}
		})
	}
}
