package moves_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// The copy is left as an earlier release makes it, with nothing to say that it is only that.
func TestBugT15AMoveEndsAfterTheNewPairIsUpgradedInItsCopy(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	s := newScene(t)
	s.deliver(a)
	s.stallOnceCopied()
	s.must(s.fleet.Pairs[1].Stop())
	for _, side := range []mailbox.Side{mailbox.A, mailbox.B} {
		s.editLedger(1, side, func(l *ledger.Ledger) {
			n := l.Name(mailbox.Inbox)
			n.Fact.Arrival.Copy, n.Fact.Seal = false, mailbox.Seal{}
			l.PutName(n)
		})
	}
	s.must(s.fleet.Pairs[1].Start(s.ctx))
	s.cancelEnds()
}
