package protocol

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

var proposedID = mailbox.ID{1}

// crash loses all that is not synced, and every body.
func (s *server) crash() {
	s.kv = s.kv.Survivor(0)
	s.account = Open("u", s.kv, s.self.Base, s.Side)
	s.self.Epoch += 2
	s.self.Holds = func(mailbox.ContentID) bool { return false }
}

// forgottenProposal returns a pair as 1.2.0 leaves it, after a crash has taken a delivery from the maker that the taker has merged.
func forgottenProposal() (pair [2]*server, maker, taker *server, proposed []merge.Change) {
	pair = [2]*server{newServer(0), newServer(1)}
	exchange(pair, 100, unheeded)
	maker, taker = pair[0], pair[1]
	if maker.account.place.role == Leading {
		maker, taker = taker, maker
	}
	_ = maker.kv.Commit() // nothing has failed
	maker.kv.Sync()
	sent := maker.step(func() {
		maker.account.AdmitDelivery(&Call{Command: new(Command), Need: ToDeliver}, proposedID, "", func() error {
			return maker.account.Rules.Deliver(proposedID, merge.Mail{Content: mailbox.ContentID{1}, Size: 1}, "", mailbox.Quota{})
		})
	})
	proposed, _ = maker.account.Rules.ChangesAfter(0, math.MaxInt)
	taker.receiveAll(sent[:1])
	maker.crash()
	return pair, maker, taker, proposed
}

func TestAUIDThatALostDiskWithdrewFromItsOwnProposalIsNotShownAgain(t *testing.T) {
	pair, maker, taker, proposed := forgottenProposal()
	taker.account.Ledger.Proposals = []ledger.Proposal{{Position: proposed[0].Position, Message: proposedID, Creates: true}}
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
