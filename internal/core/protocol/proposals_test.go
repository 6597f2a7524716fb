package protocol

import (
	"slices"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var proposedID = mailbox.ID{1}

// joinedToPropose returns a pair, its follower and its leader.
func joinedToPropose() (pair [2]*server, maker, taker *server) {
	pair = [2]*server{newServer(0), newServer(1)}
	for _, s := range pair {
		s.proposes = true
	}
	exchange(pair, 100, unheeded)
	maker, taker = pair[0], pair[1]
	if maker.account.place.role == Leading {
		maker, taker = taker, maker
	}
	_ = maker.kv.Commit() // nothing has failed
	maker.kv.Sync()
	return pair, maker, taker
}

func (s *server) takeMail(id mailbox.ID) (sent [][]byte) {
	return s.step(func() {
		s.account.AdmitDelivery(&Call{Command: new(Command), Need: ToDeliver}, id, "", func() error {
			return s.account.Rules.Deliver(id, merge.Mail{Content: mailbox.ContentID{1}, Size: 1}, "", mailbox.Quota{})
		})
	})
}

// crash loses all that is not synced, and every body.
func (s *server) crash() {
	s.kv = s.kv.Survivor(0)
	s.account = Open("u", s.kv, s.self.Base, s.Side)
	s.self.Epoch += 2
	s.self.Holds = func(mailbox.ContentID) bool { return false }
}

func proposalsAmong(sent [][]byte) int {
	return len(slices.DeleteFunc(slices.Clone(sent), func(frame []byte) bool { return decode(frame).Proposal == 0 }))
}

func TestOfTheCommandsOnlyAStoreIsProposed(t *testing.T) {
	for name, want := range map[string]int{"STORE": 1, "EXPUNGE": 0, "MOVE": 0, "COPY": 0, "CREATE": 0} {
		_, maker, taker := joinedToPropose()
		for sent := maker.takeMail(proposedID); len(sent) > 0; {
			sent = maker.receivesAll(taker.receivesAll(sent))
		}
		a := maker.account
		inbox, uids := a.Ledger.Folder(mailbox.InboxID).Ref(), []mailbox.UID{a.Ledger.Message(proposedID).UIDIn(mailbox.InboxID)}
		before := a.Ledger.Own
		command := map[string]func(){ // the log shows whether they worked
			"STORE":   func() { _, _ = a.Rules.Store(inbox, uids, mailbox.FlagChange{Flags: []string{mailbox.Seen}}) },
			"EXPUNGE": func() { _ = a.Rules.Remove(inbox, uids) },
			"MOVE":    func() { _, _, _ = a.Rules.Move(inbox, uids, "Trash") },
			"COPY":    func() { _, _, _ = a.Rules.Copy(inbox, uids, "Trash", mailbox.Quota{}) },
			"CREATE":  func() { _ = a.Rules.Create("Work", "") },
		}[name]
		sent := maker.step(func() { a.Admit(&Call{Command: new(Command), Need: ToChange}, command) })
		got := proposalsAmong(sent)
		if got != want || a.Ledger.Own == before {
			t.Errorf("%s logs %d lines, and makes %d proposals", name, a.Ledger.Own-before, got)
		}
	}
}

func TestTheListOfProposalsIsShortAndEndsWithTheRound(t *testing.T) {
	_, maker, taker := joinedToPropose()
	var sent [][]byte
	for i := range byte(3 * mostProposed) {
		sent = append(sent, maker.takeMail(mailbox.ID{1, i})...)
	}
	if got := proposalsAmong(sent); got != mostProposed {
		t.Errorf("a peer that confirms nothing gets %d proposals", got)
	}
	for len(sent) > 0 {
		sent = maker.receivesAll(taker.receivesAll(sent))
	}
	if left := taker.account.Ledger.Proposals; len(left) > 0 {
		t.Errorf("an idle account lists %v", left)
	}
}

func TestAUIDThatALostDiskWithdrewFromItsOwnProposalIsNotShownAgain(t *testing.T) {
	pair, maker, taker := joinedToPropose()
	taker.receiveAll(maker.takeMail(proposedID)[:1])
	maker.crash()
	exchange(pair, 100, unheeded)
	before, after := history{}, history{}
	before.lookAlone(maker)
	maker.alone(func() { maker.account.Rules.Withdraw(proposedID) })

	pair[maker.self.Side] = newServer(int(maker.self.Side))
	noteOld(pair[maker.self.Side], taker)
	exchange(pair, 100, unheeded)
	after.lookAlone(taker)
	if len(after[proposedID]) != 1 || after[proposedID][0] <= before[proposedID][0] {
		t.Errorf("the UID %v was withdrawn, and the peer now shows %v", before[proposedID], after[proposedID])
	}
}
