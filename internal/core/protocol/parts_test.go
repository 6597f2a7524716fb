package protocol

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

const manyMessages = 1100 // more than one slice

func deliverMany(a *Account, folder string) {
	for i := range manyMessages {
		_ = a.Rules.Deliver(mailbox.ID{1, byte(i >> 8), byte(i)}, merge.Mail{}, folder, mailbox.Quota{})
	}
}

// The leader has shown a message and deleted it, behind a long backlog for another folder. So its entry crosses in the first
// part of the verdict, and its removal in a later one. Wherever the link ends, the peer lists only what it can serve.
func TestAVerdictThatIsCutLeavesAViewThatCanBeServed(t *testing.T) {
	for cut, whole := 0, false; !whole; cut++ {
		pair := [2]*server{newServer(0), newServer(1)}
		leader, follower := pair[0], pair[1]
		leader.alone(func() {
			a := leader.account
			deliverMany(a, "Junk")
			_ = a.Rules.Deliver(mailbox.ID{2}, merge.Mail{}, "", mailbox.Quota{})
			f, _ := a.Rules.OpenName(mailbox.Inbox)
			_ = a.Rules.Remove(f.Ref(), []mailbox.UID{inboxOf(a)[0].UID})
		})
		exchange(pair, cut, func(_ int, data []byte) {
			var m Message
			if _ = codec.Decode(data, &m); m.Size() > 1024 {
				t.Fatalf("one message has %d changes and entries", m.Size())
			}
		})
		whole = follower.account.Current()
		follower.alone(func() {
			a := follower.account
			if entries := inboxOf(a); len(entries) > 0 {
				t.Errorf("cut after %d: deleted mail is listed: %v", cut, entries)
			}
			if f, _ := a.Rules.OpenName("Junk"); int64(f.Messages) != f.Holds {
				t.Errorf("cut after %d: %d of %d messages are listed", cut, f.Messages, f.Holds)
			}
		})
		exchange(pair, 1000, func(int, []byte) {})
		for _, s := range pair {
			if f, _ := s.account.Rules.OpenName("Junk"); f.Messages != manyMessages || !s.account.Idle() || s.account.Repairs > 0 {
				t.Fatalf("cut after %d: it ends with %d messages, and %d repairs", cut, f.Messages, s.account.Repairs)
			}
		}
	}
}

// A command that came before the mail need not wait for it. But a UIDNEXT with some of that mail missing below it would hide that for good.
func TestAFollowerShowsNoVerdictBeforeItsLastPart(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	leader, follower := pair[mailbox.Home("u")], pair[mailbox.Home("u").Peer()]
	command, delivered, shown := new(Command), false, 0
	exchangeWith(pair, 1000, func(int, []byte) {}, func(s *server, _ int) [][]byte {
		switch a := s.account; {
		case s == follower:
			return s.step(func() {
				a.Admit(&Call{Command: command}, func() {
					if shown = len(inboxOf(a)); shown != 0 && shown != manyMessages {
						t.Errorf("it shows %d of %d messages", shown, manyMessages)
					}
				})
			})
		case !delivered && follower.account.Current():
			delivered = true
			return s.step(func() { deliverMany(leader.account, "") })
		}
		return nil
	})
	if shown != manyMessages {
		t.Errorf("it ends with %d messages", shown)
	}
}

// scanCounter counts the bytes of the log that are read.
type scanCounter struct {
	memkv.KV
	read, written int
}

func (c *scanCounter) Set(key, value []byte) {
	if c.KV.Set(key, value); key[0] == ledger.LogKey {
		c.written += len(value)
	}
}

func (c *scanCounter) Scan(from, to []byte, visit func(key, value []byte) bool) {
	c.KV.Scan(from, to, func(key, value []byte) bool {
		if key[0] == ledger.LogKey {
			c.read += len(value)
		}
		return visit(key, value)
	})
}

// After a partition, a side's log grows by the peer's lines while it sends its own. It must not go through those for each chunk.
func TestSendingABacklogDoesNotReadThePeersLines(t *testing.T) {
	s, kv := newServer(0), new(scanCounter)
	s.account = Open("u", kv, s.self.Base, s.Side)
	s.deliver(mailbox.ID{2})
	peer := newServer(1)
	peer.step(func() { deliverMany(peer.account, "") })
	changes, _ := peer.account.Rules.ChangesAfter(0, manyMessages)
	s.step(func() { s.account.Rules.Merge(changes) })
	s.account = Open("u", kv, s.self.Base, s.Side) // with none of the log in memory
	for _, sent := range []uint64{0, s.account.Ledger.Own} {
		if kv.read = 0; !s.account.onlyAddsAfter(sent) || kv.read > kv.written/4 {
			t.Errorf("with %d changes sent, it has read %d bytes of a log of %d", sent, kv.read, kv.written)
		}
	}
}

// The follower answers once for each sync. With few parts on their way, a large verdict would take as long as thousands of those.
func TestDozensOfAVerdictsPartsLeaveBeforeTheFollowerAnswers(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	leader := pair[mailbox.Home("u")]
	var keywords []string
	for i := range 60 {
		keywords = append(keywords, fmt.Sprintf("%0255d", i))
	}
	exchange(pair, 100, func(int, []byte) {})
	parts := 0
	for _, data := range leader.step(func() {
		for i := range 400 {
			_ = leader.account.Rules.Deliver(mailbox.ID{1, byte(i >> 8), byte(i)}, merge.Mail{Flags: keywords}, "", mailbox.Quota{})
		}
	}) {
		if decode(data).Verdict != nil {
			parts++
		}
	}
	if whole := leader.account.flight != nil; parts < 24 || whole {
		t.Errorf("%d parts have left; the last among them: %t", parts, whole)
	}
}

// Bug LM8. Each reply is one change.
func TestTheWindowBoundsTheBytesInFlight(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	s, text := pair[0], strings.Repeat("x", 1<<20)
	exchange(pair, 100, func(int, []byte) {})
	var sent int
	for _, data := range s.step(func() {
		for i := range 40 {
			post := mailbox.Post{Text: text}
			if _, err := s.account.Rules.File(mailbox.ID{1, byte(i)}, merge.Mail{}, mailbox.Filing{Redirects: []mailbox.Post{post}}, mailbox.Quota{}); err != nil {
				t.Fatal(err)
			}
		}
	}) {
		sent += len(data)
	}
	if sent == 0 || sent > 12<<20 {
		t.Errorf("%d bytes have left", sent)
	}
}
