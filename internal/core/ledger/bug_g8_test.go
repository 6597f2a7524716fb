package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func TestBugG8ARecoveryFromAnEarlierBuildsOutboxMakesMailNoYounger(t *testing.T) {
	const came, recovery = 1000, 5000
	stamp := func(second int64) mailbox.Stamp { return mailbox.StampAt(second * 1e6) }
	for name, m := range map[string]mailbox.Message{
		"delivered":                     {Delivered: true, Date: came, Arrived: stamp(came)},
		"delivered after a fast clock":  {Delivered: true, Date: came, Arrived: stamp(2 * recovery)},
		"appended with an earlier date": {Date: 1, Arrived: stamp(came)},
		"appended with a later date":    {Date: 2 * recovery, Arrived: stamp(came)},
	} {
		l := ledger.Open(new(memkv.KV), 0)
		add := func(id byte, m mailbox.Message, now int64) {
			m.ID, m.Folder = mailbox.ID{id}, mailbox.InboxID
			l.PutFact(m, 0)
			l.Append(ledger.Change{Position: ledger.Position{Epoch: 7}, Own: true, Message: m.ID, Creates: true, To: mailbox.InboxID}, now)
		}
		add(1, mailbox.Message{Delivered: true, Date: 10, Arrived: stamp(10)}, 10)
		confirmed := l.CopyNews()
		l.Confirm(l.Seq)
		add(2, m, came)
		add(3, mailbox.Message{Delivered: true, Date: came + 10, Arrived: stamp(came + 10)}, came+10)
		waiting := l.CopyNews()
		confirmed.Since, waiting.Since = 0, 0 // an earlier build wrote none

		recovered := ledger.Open(new(memkv.KV), 0)
		recovered.Recover(nil, []*ledger.Unconfirmed{confirmed, waiting}, 0, recovery)
		if since := recovered.Backlog.Since; since != came {
			t.Errorf("%s: mail of second %d has waited since second %d", name, came, since)
		}
	}
}
