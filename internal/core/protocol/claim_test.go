package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug H7.
func TestAClaimThatLapsesOnALinkLetsNoMoveGoOn(t *testing.T) {
	pair := calm(t)
	mover, peer := pair[0], pair[1]
	folder, uids := mailbox.Ref{Folder: mailbox.InboxID}, []mailbox.UID{1}
	var turn Turn
	for _, sent := range mover.step(func() { mover.account.TakeTurn(&turn, folder, uids) }) {
		peer.receive(decode(sent)) // its answer is held up
	}
	run(t, pair, timing.claimTime()+tick, 0, 1)
	mover.step(func() {
		if a := mover.account; !a.TakeTurn(&turn, folder, uids) || a.HasTurn(&turn, folder, uids) {
			t.Error("the MOVE that has had no answer is not refused")
		}
	})
	peer.receive(&Message{Account: "u", Number: mover.account.numbered + 1})
	peer.step(func() {
		if a := peer.account; a.Claimed(folder, uids) || !a.Contested(folder, uids) {
			t.Error("the peer's own MOVE is not refused")
		}
	})
}

// Bug KC3.
func TestAClaimThatLapsesBehindTheAccountsRecordsRefusesNoMove(t *testing.T) {
	for _, backlog := range []bool{true, false} {
		pair := calm(t)
		mover, wait := pair[0], timing.claimTime()
		for n := range 300 {
			mover.deliver(mailbox.ID{1, byte(n >> 8), byte(n)})
		}
		if backlog {
			connect(pair)
			wait = timing.Wait
		}
		folder, uids := mailbox.Ref{Folder: mailbox.InboxID}, []mailbox.UID{1}
		var turn Turn
		mover.step(func() { mover.account.TakeTurn(&turn, folder, uids) })
		run(t, pair, wait+tick, 0, 1)
		mover.step(func() {
			if a := mover.account; a.Link() == 0 || !a.TakeTurn(&turn, folder, uids) || !a.HasTurn(&turn, folder, uids) {
				t.Errorf("with backlog=%v, the MOVE can't go on", backlog)
			}
		})
	}
}
