package ledger_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugG8ARecoveryFromAnEarlierBuildsOutboxMakesMailNoYounger(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	const delivered, recovery = 1000, 5000
	l, id := ledger.Open(new(memkv.KV), 0), mailbox.ID{1}
	l.PutFact(mailbox.Message{ID: id, Folder: mailbox.InboxID, Date: delivered}, 0)
	l.Append(ledger.Change{Position: ledger.Position{Epoch: 7}, Own: true, Message: id, Creates: true, To: mailbox.InboxID}, delivered)
	u := l.CopyNews()
	u.Since = 0 // an earlier build wrote none

	recovered := ledger.Open(new(memkv.KV), 0)
	recovered.Recover(nil, []*ledger.Unconfirmed{u}, 0, recovery)
	if since := recovered.Backlog.Since; since == 0 || since > delivered {
		t.Errorf("mail of second %d has waited since second %d", delivered, since)
	}
}
