package protocol

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Only a backup knows that a message has left INBOX. Wherever the link ends as that is handed over, the
// peer shows the message under its agreed number or not at all. It takes a new one only if it came back.
func TestAHandOverThatIsCutRenumbersNothingThatHasLeft(t *testing.T) {
	id := mailbox.ID{1}
	numbers := func(a *Account, name string) (ref mailbox.Ref, uids []mailbox.UID) {
		f, _ := a.Rules.OpenName(name)
		for _, e := range a.Ledger.Entries(f, 0, mailbox.MaxUID) {
			uids = append(uids, e.UID)
		}
		return f.Ref(), uids
	}
	inbox := func(s *server) (uids []mailbox.UID) {
		s.alone(func() { _, uids = numbers(s.account, mailbox.Inbox) })
		return uids
	}
	move := func(a *Account, from, to string) {
		ref, uids := numbers(a, from)
		_, _, _ = a.Rules.Move(ref, uids, to)
		numbers(a, from)
	}
	for name, leave := range map[string]func(*Account){
		"deleted": func(a *Account) {
			ref, uids := numbers(a, mailbox.Inbox)
			_ = a.Rules.Expunge(ref, uids)
		},
		"moved": func(a *Account) { move(a, mailbox.Inbox, "Trash") },
		"back":  func(a *Account) { move(a, mailbox.Inbox, "Trash"); move(a, "Trash", mailbox.Inbox) },
	} {
		for restored := range 2 {
			for cut := range 20 {
				pair := [2]*server{newServer(0), newServer(1)}
				old, sound := pair[restored], pair[1-restored]
				old.alone(func() {
					_ = old.account.Rules.Deliver(id, merge.Mail{Flags: []string{mailbox.Deleted}}, "", mailbox.Quota{})
				})
				exchange(pair, 100, func(int, []byte) {})
				agreed := inbox(sound)
				old.alone(func() { leave(old.account) })
				inbox(old)
				old.self.Births, sound.self.Births = merge.Births{Birth: 1, Harmful: 1}, merge.Births{PeerBirth: 1, Harmful: 1, Fill: merge.Whole}

				exchange(pair, cut, func(int, []byte) {})
				if uids := inbox(sound); name != "back" && len(uids) > 0 && !slices.Equal(uids, agreed) {
					t.Errorf("%s on side %d, cut after %d: the peer shows it as %v, not %v", name, restored, cut, uids, agreed)
				}
				exchange(pair, 100, func(int, []byte) {})
				if uids := inbox(sound); old.account.Rules.Health() != merge.Sound || (len(uids) > 0) != (name == "back") || slices.Equal(uids, agreed) {
					t.Errorf("%s on side %d, cut after %d: it was %v, and ends as %v", name, restored, cut, agreed, uids)
				}
			}
		}
	}
}

// Bug K2. The mover is busy when the deletion comes, so its rescue is many windows from being sent. Its disk may be lost at any moment.
func TestARescueBehindAFullWindowOutlastsItsDisk(t *testing.T) {
	id := mailbox.ID{9}
	flood := func(s *server, n int) {
		for i := range n {
			_ = s.account.Rules.Deliver(mailbox.ID{byte(s.self.Side), byte(i >> 8), byte(i)}, merge.Mail{}, "", mailbox.Quota{})
		}
	}
	for side := range 2 {
		pair := [2]*server{newServer(0), newServer(1)}
		mover, deleter := pair[side], pair[1-side]
		mover.deliver(id)
		exchange(pair, 100, func(int, []byte) {})
		mover.alone(func() {
			f, _ := mover.account.Rules.OpenName(mailbox.Inbox)
			_, _, _ = mover.account.Rules.Move(f.Ref(), []mailbox.UID{mover.account.Ledger.Message(id).UIDIn(f.ID())}, "Sent")
		})
		deleter.alone(func() {
			flood(deleter, 3000)
			deleter.account.Rules.Discard(id)
		})

		var flooded, crossed bool
		exchangeWith(pair, 10_000, func(int, []byte) {}, func(s *server, after int) [][]byte {
			if s == mover && !flooded && s.account.phase != unjoined {
				flooded = true
				return s.step(func() { flood(s, 8000) })
			}
			kept := deleter.account.Ledger.Message(id).Escape != nil || deleter.account.Ledger.Survivor(id) != nil
			if crossed && !kept {
				t.Fatalf("side %d: after %d messages only the mover's disk has the mail", side, after)
			}
			crossed = kept
			return nil
		})
		if a := deleter.account; !flooded || a.Ledger.Survivor(id) == nil || a.Ledger.Message(id).Escape != nil || !a.Idle() {
			t.Errorf("side %d: the sides have not agreed on the rescue", side)
		}
	}
}

// Bug Y6. A guard for the fix of O1: it passes on 101206c and on a right fix. Both disks are lost, and a is restored from a backup. The link
// breaks in the first meeting, after a has stored the outcome and before b has. So a is in mid-rebuild beside an empty folder.
// That folder hides no disk, as a has met it. If the next meeting is refused, the pair serves nobody until an operator comes.
func TestAMeetingThatOnlyTheRestoredSideHasStoredCanBeRepeated(t *testing.T) {
	a, b := machine{disk: Disk{Side: mailbox.A}}.boot(t, 1), machine{disk: Disk{Side: mailbox.B}}.boot(t, 2)
	if err := meeting(a, b); err != nil {
		t.Fatal(err)
	}
	backup := a.disk.Clone()
	a, b = a.boot(t, 3), b.boot(t, 4)
	if err := meeting(a, b); err != nil {
		t.Fatal(err)
	}
	a, b = machine{disk: backup, witness: a.witness}.boot(t, 5), machine{disk: Disk{Side: mailbox.B}, witness: b.witness}.boot(t, 6)
	if a.disk.Fill != merge.Old || b.disk.Awaits == 0 {
		t.Fatalf("the story needs an old disk and an empty one: %+v, %+v", a.disk, b.disk)
	}

	var err error
	if a.disk, err = Meet(a.disk.Hello(0), b.disk.Hello(0)); err != nil {
		t.Fatal(err)
	}
	a.sync()
	for name, empty := range map[string]*machine{"at once": b, "after b's restart": b.boot(t, 7)} {
		if _, err := Meet(a.disk.Hello(0), empty.disk.Hello(0)); err != nil {
			t.Errorf("the next meeting, %s, is refused: %v", name, err)
		}
	}
}

// Bug LX8.
func TestAnOldDiskSetsALargeAccountAsideInSlices(t *testing.T) {
	const messages, atOnce = 5000, 1100
	idOf := func(n int) mailbox.ID { return mailbox.ID{1, byte(n >> 8), byte(n)} }
	pair := [2]*server{newServer(0), newServer(1)}
	old, sound := pair[0], pair[1]
	old.alone(func() {
		for n := range messages {
			_ = old.account.Rules.Deliver(idOf(n), merge.Mail{}, "", mailbox.Quota{})
		}
	})
	exchange(pair, 1000, func(int, []byte) {})
	old.self.Births, sound.self.Births = merge.Births{Birth: 1}, merge.Births{PeerBirth: 1, Fill: merge.Whole}
	sound.byLog, sound.peerWhole, old.peerWhole = true, true, true

	doubted, most := 0, 0
	old.stepped = func() {
		was := doubted
		doubted = 0
		for n := range messages {
			if old.account.Ledger.Doubted(idOf(n)) != nil {
				doubted++
			}
		}
		if most = max(most, doubted); max(doubted-was, was-doubted) > atOnce {
			t.Errorf("in one step, %d doubted facts have become %d", was, doubted)
		}
	}
	exchange(pair, 1000, func(int, []byte) {})
	inbox := old.account.Ledger.Folder(mailbox.InboxID)
	if old.account.Rules.Health() != merge.Sound || most != messages || inbox.Messages != messages || !old.account.Ledger.Sound(inbox) {
		t.Errorf("it has doubted %d of %d messages, and ends with %d", most, messages, inbox.Messages)
	}
}

// Bug CR6.
func TestASurvivorSeesToALargeDeleteInSlices(t *testing.T) {
	const messages, atOnce = 5000, 1100
	pair := [2]*server{newServer(0), newServer(1)}
	sound := pair[0]
	var sent []merge.Sent
	sound.alone(func() {
		_ = sound.account.Rules.Create("Large", "")
		_, sent, _ = sound.account.Rules.AddAll("Large", make([]merge.Mail, messages), mailbox.Quota{})
	})
	exchange(pair, 1000, func(int, []byte) {})
	sound.alone(func() {
		sound.account.Rules.OpenName("Large")
		_ = sound.account.Rules.Delete("Large")
	})
	pair[1] = newServer(1)
	pair[1].self.Births, sound.self.Births = merge.Births{Birth: 1}, merge.Births{PeerBirth: 1, Fill: merge.Whole}
	sound.peerWhole, pair[1].peerWhole = true, true

	records := make([]string, messages)
	rewritten := func() (n int) {
		for i, s := range sent {
			if now := string(sound.kv.Get(append([]byte{ledger.MessageKey}, s.ID[:]...))); now != records[i] {
				records[i], n = now, n+1
			}
		}
		return n
	}
	count := func(l *ledger.Ledger, test func(*ledger.Message) bool) (n int) {
		for _, s := range sent {
			if test(l.Message(s.ID)) {
				n++
			}
		}
		return n
	}
	unheard := func(m *ledger.Message) bool { return m.Unheard != 0 }
	kept := 0 // for a RENAME of the lost disk's that may yet turn up
	rewritten()
	sound.stepped = func() {
		was := kept
		kept = count(sound.account.Ledger, func(m *ledger.Message) bool { return m.Escape != nil && m.Escape.Lasts && unheard(m) })
		if kept-was > atOnce {
			t.Errorf("one step has seen to %d tombstones", kept-was)
		}
		if !sound.account.Ledger.PeerNeedsAll {
			return
		}
		if n := rewritten(); n > 2*atOnce { // the last slice of those, and the first that is retold
			t.Errorf("one step has written %d tombstones", n)
		}
		if n := count(ledger.Open(sound.kv, 0), unheard); n != messages {
			t.Errorf("after a restart, only %d would count as unheard", n)
		}
	}
	exchange(pair, 1000, func(int, []byte) {})
	if health := pair[1].account.Rules.Health(); health != merge.Sound || kept != messages || count(pair[1].account.Ledger, unheard) != messages {
		t.Errorf("the rebuild ends as %v, with %d of %d tombstones seen to", health, kept, messages)
	}
}
