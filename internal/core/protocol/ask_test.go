package protocol

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug EL6. The follower gives up on a request, sets the flag itself, and takes it off again. The leader gets
// the request a second later, ahead of those changes or with them.
func TestARequestThatIsCarriedOutLateUndoesNoLaterChange(t *testing.T) {
	for _, together := range []bool{false, true} {
		pair, home, away := unelected(true)
		home.deliver(mailbox.ID{1})
		exchange(pair, 1000, unheeded)
		inbox, e := away.account.Ledger.Folder(mailbox.InboxID).Ref(), inboxOf(away.account)[0]
		uids, flags := []mailbox.UID{e.UID}, []string{mailbox.Deleted}
		sent := away.step(func() {
			change := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: flags, Conditional: true, UnchangedSince: e.ModSeq}
			away.account.Ask(Request{Folder: inbox, UIDs: uids, Change: change})
		})
		own := away.account.Ledger.Own
		away.step(func() {
			for _, op := range []mailbox.FlagOp{mailbox.AddFlags, mailbox.RemoveFlags} {
				if _, err := away.account.Rules.Store(inbox, uids, mailbox.FlagChange{Op: op, Flags: flags}); err != nil {
					t.Fatal(err)
				}
			}
		})
		later, _ := away.account.Rules.ChangesAfter(own, 100)

		home.self.Now = away.self.Now.Add(time.Second)
		home.step(func() {
			for _, m := range home.Heard(home.id, home.now, decode(sent[0])) {
				home.account.Receive(home.id, m)
			}
			if together {
				home.account.Rules.Merge(later)
			}
		})
		home.step(func() { home.account.Rules.Merge(later) })
		if home.account.Ledger.Message(e.Message).Has(mailbox.Deleted) {
			t.Errorf("the flag is back (with the later changes: %v)", together)
		}
	}
}

// Bug MV6.
func TestOnlyTheModSeqFailsARequest(t *testing.T) {
	pair, home, away := unelected(true)
	home.deliver(mailbox.ID{1})
	exchange(pair, 1000, unheeded)
	inbox, uids := home.account.Ledger.Folder(mailbox.InboxID).Ref(), []mailbox.UID{inboxOf(home.account)[0].UID}
	asked := away.account.Rules.Asking(mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged}, Conditional: true, UnchangedSince: 1 << 62})
	home.self.Now = away.self.Now.Add(time.Second)
	for _, change := range []mailbox.FlagChange{{Op: mailbox.AddFlags, Flags: []string{mailbox.Seen}}, asked} {
		home.step(func() {
			if modified, err := home.account.Rules.Store(inbox, uids, change); err != nil || len(modified) > 0 {
				t.Errorf("%v fails for %v (%v)", change.Flags, modified, err)
			}
		})
		exchange(pair, 1000, unheeded)
	}
}
