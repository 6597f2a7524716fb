package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// The mover is busy when the deletion comes, so its rescue is many windows from being sent. Its disk may be lost at any moment.
func TestBugK2ARescueBehindAFullWindowOutlastsItsDisk(t *testing.T) {
	id := mailbox.ID{9}
	flood := func(s *server, n int) {
		for i := range n {
			_ = s.account.Deliver(mailbox.ID{byte(s.self.Side), byte(i >> 8), byte(i)}, merge.Mail{}, "", mailbox.Quota{})
		}
	}
	for side := range 2 {
		pair := [2]*server{newServer(0), newServer(1)}
		mover, deleter := pair[side], pair[1-side]
		mover.deliver(id)
		exchange(pair, 100, func(int, []byte) {})
		mover.alone(func() {
			f, _ := mover.account.OpenName(mailbox.Inbox)
			_, _, _ = mover.account.Move(f.Ref(), []mailbox.UID{mover.account.Message(id).UIDIn(f.ID())}, "Sent")
		})
		deleter.alone(func() {
			flood(deleter, 3000)
			deleter.account.Discard(id)
		})

		var flooded, crossed bool
		exchangeWith(pair, 10_000, func(int, []byte) {}, func(s *server, after int) [][]byte {
			if s == mover && !flooded && s.account.phase != unjoined {
				flooded = true
				return s.step(func() { flood(s, 8000) })
			}
			kept := deleter.account.Message(id).Escape != nil || deleter.account.Survivor(id) != nil
			if crossed && !kept {
				t.Fatalf("side %d: after %d messages only the mover's disk has the mail", side, after)
			}
			crossed = kept
			return nil
		})
		if a := deleter.account; !flooded || a.Survivor(id) == nil || a.Message(id).Escape != nil || !a.Idle() {
			t.Errorf("side %d: the sides have not agreed on the rescue", side)
		}
	}
}
