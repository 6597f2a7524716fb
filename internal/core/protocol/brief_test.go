package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bug DD5.
func TestAClientsStepDoesNoSliceOfARebuild(t *testing.T) {
	const messages = 5000
	pair := [2]*server{newServer(0), newServer(1)}
	fresh, sound := pair[0], pair[1]
	sound.alone(func() {
		for n := range messages {
			_ = sound.account.Rules.Deliver(mailbox.ID{1, byte(n >> 8), byte(n)}, merge.Mail{}, "", mailbox.Quota{})
		}
	})
	noteOld(fresh, sound)
	sound.byLog, sound.peerWhole, fresh.peerWhole = true, true, true

	a, between := sound.account, 0
	sound.stepped = func() {
		if !a.Unfinished() || a.offering == (merge.Offering{}) {
			return
		}
		seq := a.Ledger.Seq
		a.Begin(a.place, a.setting)
		a.Brief = true
		rd := a.End()
		a.Committed(&rd, 1)
		if a.Brief, between = false, between+1; a.Ledger.Seq != seq || !rd.Events.Has(EventUnfinished) {
			t.Errorf("a brief step has logged %d lines, and leaves more to do: %v", a.Ledger.Seq-seq, rd.Events.Has(EventUnfinished))
		}
	}
	exchange(pair, 1000, unheeded)
	if got := fresh.account.Ledger.Messages; between == 0 || got != messages {
		t.Errorf("with %d steps in between, the new disk has %d of %d messages", between, got, messages)
	}
}
