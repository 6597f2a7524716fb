package protocol

import (
	"slices"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Each of these stories came from one simulator seed in several hundred thousand.

func (s *server) deliverTo(id mailbox.ID, folder string) (sent [][]byte) {
	return s.step(func() {
		s.account.Admit(&Call{Command: new(Command), Need: ToDeliver}, func() {
			_ = s.account.Rules.Deliver(id, merge.Mail{}, folder, mailbox.Quota{})
		})
	})
}

// A body can come with no word to the account: in the peer's backfill just before the link ends, or with another account's mail.
func TestASideThatIsAloneShowsAMessageWhoseBodyHasCome(t *testing.T) {
	for side := range 2 {
		for cut := range 8 {
			pair := [2]*server{newServer(0), newServer(1)}
			lacks, id, shown := pair[side], mailbox.ID{1}, history{}
			lacks.self.Holds = func(mailbox.ContentID) bool { return false }
			pair[1-side].deliver(id)
			exchange(pair, cut, func(int, []byte) {})
			history{}.lookAlone(lacks)

			lacks.self.Holds = nil
			if shown.lookAlone(lacks); lacks.account.Ledger.Message(id) != nil && len(shown[id]) != 1 {
				t.Errorf("side %d, cut after %d: the message is still hidden", side, cut)
			}
		}
	}
}

// Both disks are old, and mail for a new folder comes at some point of the salvage.
// A verdict agrees all the follower's views, so those must not change once it has reported them.
func TestAFolderThatIsMadeDuringASalvageIsTheSameOnBothSides(t *testing.T) {
	for side := range 2 {
		for at := range 12 {
			for cut := at; cut < 24; cut++ {
				pair := [2]*server{newServer(0), newServer(1)}
				for _, s := range pair {
					s.self.Births = merge.Births{Birth: 1, PeerBirth: 1, Harmful: 1}
				}
				taker := pair[side]
				exchangeWith(pair, cut, func(int, []byte) {}, func(s *server, crossed int) [][]byte {
					if s != taker || crossed != at {
						return nil
					}
					return taker.step(func() {
						taker.account.Admit(&Call{Command: new(Command), Need: ToDeliver}, func() {
							_, _ = taker.account.Rules.File(mailbox.ID{1}, merge.Mail{}, mailbox.Filing{Copies: []mailbox.Copy{{Folder: "New", Create: true}}}, mailbox.Quota{})
						})
					})
				})
				exchange(pair, 100, func(int, []byte) {})
				for _, f := range taker.account.Ledger.Folders() {
					if other := pair[1-side].account.Ledger.Folder(f.ID()); f.Digest != other.Digest || f.Validity != other.Validity || taker.account.Repairs+pair[1-side].account.Repairs > 0 {
						t.Fatalf("side %d, mail after %d, cut after %d: the sides differ on %s", side, at, cut, f.Name)
					}
				}
			}
		}
	}
}

// The sides file one delivery in different folders, and a verdict that knows nothing of the follower's numbers it in the folder that loses.
func TestARetryThatWasFiledElsewhereIsShownInOneFolder(t *testing.T) {
	pair, id := [2]*server{newServer(0), newServer(1)}, mailbox.ID{1}
	leader, follower := pair[mailbox.Home("u")], pair[mailbox.Home("u").Peer()]
	exchange(pair, 100, func(int, []byte) {})
	follower.deliverTo(id, "Junk")
	follower.receiveAll(leader.deliver(id))

	var in []string
	follower.alone(func() {
		for _, name := range []string{mailbox.Inbox, "Junk"} {
			if f, _ := follower.account.Rules.OpenName(name); len(follower.account.Ledger.Entries(f, 0, mailbox.MaxUID)) > 0 {
				in = append(in, name)
			}
		}
	})
	if !slices.Equal(in, []string{"Junk"}) {
		t.Errorf("it is shown in %v, want Junk", in)
	}
}

// The peer takes an account's messages in order. So one that leaves while an earlier one waits for our own disk is no debt yet.
func TestThePeerOwesNothingForAMessageThatItCannotTakeYet(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	exchange(pair, 100, func(int, []byte) {})
	s := pair[0]
	held := &Message{Account: "u", Number: s.account.numbered + 1}
	s.Sent(s.id, s.now, &Message{Account: "u", Number: held.Number + 1, Through: 1000, live: true})
	if overdue := s.Place("u", s.now).overdue; overdue != never {
		t.Errorf("the peer is overdue %v from now", overdue-s.now)
	}
	// Nor may its client be answered ahead, or the peer's readers would wait for our disk.
	delivery := &Call{Command: new(Command), passage: passage{way: delivering, name: "u", link: s.id, own: 1000}}
	if s.Confirm(delivery, s.now); len(s.signals) > 0 {
		t.Errorf("it has sent %+v", *s.signals[0])
	}
	s.now += timing.Wait
	s.Sent(s.id, s.now, held)
	if overdue := s.Place("u", s.now).overdue; overdue != s.now+timing.Wait {
		t.Errorf("once it has both, the peer is overdue %v from now", overdue-s.now)
	}
}

// A side serves alone, and learns only on the next link that its disk counts as old. A session's command comes after the rebuild.
func TestAUIDThatAnOldDiskShowedAloneStillAddressesItsMessage(t *testing.T) {
	for side := range 2 {
		pair := [2]*server{newServer(0), newServer(1)}
		old, id, shown := pair[side], mailbox.ID{1}, history{}
		old.deliver(id)
		shown.lookAlone(old)
		noteOld(old, pair[1-side])
		exchange(pair, 100, func(int, []byte) {})

		old.alone(func() {
			f, _ := old.account.Rules.OpenName(mailbox.Inbox)
			_, _ = old.account.Rules.Store(f.Ref(), shown[id], mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen}})
		})
		if !old.account.Ledger.Message(id).Has(mailbox.Seen) {
			t.Errorf("on side %d, a STORE by the UID %v did nothing", side, shown[id])
		}
	}
}

// A leader took a UID back as unshown, and learns in the join that the follower has shown it. A verdict in parts says those two things in turn.
func TestAUIDThatTheLeaderTookForUnshownStillAddressesItsMessage(t *testing.T) {
	s, id, shown := newServer(0), mailbox.ID{1}, history{}
	s.deliver(id)
	shown.lookAlone(s)
	s.step(func() {
		f := s.account.Ledger.Folder(mailbox.InboxID)
		for _, why := range []mailbox.Reason{mailbox.Unshown, mailbox.BothAlone} {
			view := f.View
			view.ModSeq++
			gone := mailbox.Delta{Vanished: []mailbox.Vanished{{UID: shown[id][0], ModSeq: view.ModSeq, Why: why}}}
			s.account.Rules.ApplyPart(&merge.Views{Folders: []merge.FolderView{{ID: f.ID(), View: view, Delta: gone}}})
		}
		if s.account.Ledger.Promoted(f, shown[id][0]) == nil {
			t.Error("a command by that UID would miss it")
		}
	})
}

// A side bids with the mark that its resupply will raise, and the disk's rebuild ends before the account needs one.
// That mark would stay live for as long as the link, and a slow leader would never hand over.
func TestAMarkThatWasBidForAResupplyIsAbsorbedWithoutOne(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	noteOld(pair[1], pair[0])
	pair[1].self.Fill = merge.Rebuilt
	exchange(pair, 100, func(int, []byte) { pair[0].self.Fill = merge.Rebuilt })
	if seat := pair[0].find("u"); seat.role != Leading || seat.mark > seat.absorbed {
		t.Errorf("with the role %v, the mark is %d, and the peer has absorbed %d", seat.role, seat.mark, seat.absorbed)
	}
}

// The leader has numbered a message in a verdict that was lost, and that entry is then damaged. The join can't take
// the number back. If the verdict still had it from memory, the follower would hold two, and the digests would agree.
func TestADamagedEntryDoesNotDoubleAMessageOnTheFollower(t *testing.T) {
	pair, id := [2]*server{newServer(0), newServer(1)}, mailbox.ID{1}
	leader, follower := pair[mailbox.Home("u")], pair[mailbox.Home("u").Peer()]
	kv := new(memkv.KV)
	leader.account = Open("u", kv, leader.self.Base, leader.Side)
	exchange(pair, 100, func(int, []byte) {})
	leader.receiveAll(follower.deliver(id))
	history{}.lookAlone(follower)
	kv.Delete([]byte(kv.Keys(string(ledger.EntryKey))[0]))
	for leader.Broken(leader.id, leader.now); !leader.Standing(leader.now).Alone; {
		leader.now += timing.Interval()
	}

	exchange(pair, 100, func(int, []byte) {})
	if follower.alone(func() {}); len(inboxOf(follower.account)) != 1 {
		t.Errorf("the follower has %v", inboxOf(follower.account))
	}
}

// An account that comes back to a pair may have a lower UIDVALIDITY than the pair now gives an empty one.
// If the link ends in the middle of that verdict, the follower must not report its own.
func TestAPartOfAVerdictBringsItsUIDVALIDITY(t *testing.T) {
	s := newServer(0)
	s.step(func() {
		f := s.account.Ledger.Folder(mailbox.InboxID)
		view := f.View
		view.Validity--
		if s.account.Rules.ApplyPart(&merge.Views{Folders: []merge.FolderView{{ID: f.ID(), View: view}}}); f.Validity != view.Validity {
			t.Errorf("it has %d, and the leader %d", f.Validity, view.Validity)
		}
	})
}

// A slow leader that held its own time against the follower would go ahead, and its mark would then keep the lead on the slow side.
func TestOnlyThePeersTimeCountsInAVerdictOfManyParts(t *testing.T) {
	pair := [2]*server{newServer(0), newServer(1)}
	exchange(pair, 100, func(int, []byte) {})
	s := pair[mailbox.Home("u")]
	sent, heard := s.account.numbered, s.account.taken
	const quick = 100 * time.Millisecond
	for taken := time.Duration(0); taken < timing.Wait; taken += quick {
		sent, heard = sent+1, heard+1
		s.Sent(s.id, s.now, &Message{Account: "u", Number: sent, Verdict: new(merge.Views), More: true})
		if left := s.Place("u", s.now).overdue - s.now; left != timing.Wait-taken {
			t.Fatalf("the peer has taken %v, and has %v left", taken, left)
		}
		s.now += quick
		s.Heard(s.id, s.now, &Message{Account: "u", Number: heard, Taken: sent})
		s.now += time.Second // of our own disk's
	}
	if s.Place("u", s.now).overdue > s.now {
		t.Error("clients are still to wait for the peer, though it has used up its time")
	}
}
