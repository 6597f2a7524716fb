package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// Bugs DV3 and DV4. The mail leaves its folder, which is deleted, and is expunged later. The link ends at any line, and the peer files the slip.
func TestASlipIsFiledWhereTheLinesThatOvertookItLeftItsMail(t *testing.T) {
	for lines, more := 0, true; more; lines++ {
		r := newDesk(t)
		start := r.a.Ledger.Own
		r.must(r.a.Deliver(mailbox.ID{'x'}, merge.Mail{Date: r.a.Self.Now.Unix()}, "Sales", mailbox.Quota{}))
		slip := merge.SlipAfter(r.a, start)
		r.moveAll(r.a, "Sales", "Support")
		r.moveAll(r.a, "Support", "Done")
		r.must(r.a.Delete("Sales"))
		r.must(r.a.Delete("Support"))
		r.removeFirst(r.a, "Done")
		log, _ := r.a.ChangesAfter(start, 100)
		more = lines < len(log)
		r.b.Merge(log[:lines])
		if slip.File(r.b); more && r.b.Ledger.Messages != 1 {
			t.Errorf("after %d lines the peer has %d messages", lines, r.b.Ledger.Messages)
		}
		r.b.Tree()
		r.endsIn()
		if r.a.FolderNamed("Sales")+r.a.FolderNamed("Support") != 0 {
			t.Errorf("after %d lines the slip brings back a deleted folder", lines)
		}
	}
}
