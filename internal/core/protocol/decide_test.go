package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// Bug P60. The follower has sent a conditional STORE, and then takes the lead. Nothing but the yield comes back.
func TestOnlyOneSideDecidesARequestWhileTheLeadChangesHands(t *testing.T) {
	for when, c := range map[string]struct{ oldDecides, newDecides bool }{
		"before the leader's step": {newDecides: true},
		"in that step":             {newDecides: true},
		"in a decision":            {},
		"after that step":          {oldDecides: true},
		"from 1.1.0":               {},
	} {
		pair, home, away := unelected(true)
		home.deliver(mailbox.ID{1})
		exchange(pair, 1000, unheeded)
		var request uint64
		sent := away.step(func() {
			inbox, e := away.account.Ledger.Folder(mailbox.InboxID), inboxOf(away.account)[0]
			change := mailbox.FlagChange{Op: mailbox.AddFlags, Flags: []string{mailbox.Flagged}, Conditional: true, UnchangedSince: e.ModSeq}
			request = away.account.Ask(Request{Folder: inbox.Ref(), UIDs: []mailbox.UID{e.UID}, Change: change})
		})
		takeLead := func(now string) {
			if now != when {
				return
			}
			away.step(away.account.claimLead)
			for _, g := range away.signals {
				_, _ = home.Hear(home.id, home.now, g)
			}
			away.signals = nil
			for _, g := range home.signals {
				g.NamesDecision = g.NamesDecision && now != "from 1.1.0"
			}
			signal(pair, 0, 1)
		}
		own := home.account.Ledger.Own
		takeLead("before the leader's step")
		takeLead("from 1.1.0")
		home.step(func() {
			takeLead("in that step")
			home.account.Admit(&Call{Command: new(Command), Need: ToDecide}, func() { takeLead("in a decision") })
			for _, m := range home.Heard(home.id, home.now, decode(sent[0])) {
				home.account.Receive(home.id, m)
			}
		})
		takeLead("after that step")
		away.step(func() {
			oldDecides, withdrawn := home.account.Ledger.Own > own, away.account.Answered(request)
			newDecides := away.account.Admit(&Call{Command: new(Command), Need: ToDecide}, func() {})
			if away.account.place.role != Leading || oldDecides != c.oldDecides || newDecides != c.newDecides || withdrawn != c.newDecides {
				t.Errorf("%s: role %v; the old leader decided: %v; the new one may: %v; withdrawn: %v", when, away.account.place.role, oldDecides, newDecides, withdrawn)
			}
		})
	}
}
