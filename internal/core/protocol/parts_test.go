package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

const manyMessages = 1100 // more than one slice

func deliverMany(a *Account, folder string) {
	for i := range manyMessages {
		_ = a.Deliver(mailbox.ID{1, byte(i >> 8), byte(i)}, merge.Mail{}, folder, mailbox.Quota{})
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
			_ = a.Deliver(mailbox.ID{2}, merge.Mail{}, "", mailbox.Quota{})
			f, _ := a.OpenName(mailbox.Inbox)
			_ = a.Remove(f.Ref(), []mailbox.UID{inboxOf(a)[0].UID})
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
			if f, _ := a.OpenName("Junk"); int64(f.Messages) != f.Holds {
				t.Errorf("cut after %d: %d of %d messages are listed", cut, f.Messages, f.Holds)
			}
		})
		exchange(pair, 1000, func(int, []byte) {})
		for _, s := range pair {
			if f, _ := s.account.OpenName("Junk"); f.Messages != manyMessages || !s.account.Idle() || s.account.Repairs > 0 {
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
