package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestALargeFolderIsMergedIntoItsTwinInParts(t *testing.T) {
	if isolate.KnownBug(t, "CY7", "one step has moved") {
		return
	}
	const messages = 2048
	r := newRace(t)
	r.must(r.a.Create("Work", ""))
	r.must(r.a.Delete("Work"))
	r.must(r.a.Create("Work", ""))
	r.must(r.b.Create("Work", ""))
	for i := range messages {
		r.must(r.a.Deliver(mailbox.ID{1, byte(i), byte(i >> 8)}, merge.Mail{}, "", mailbox.Quota{}))
	}
	r.moveAll(r.a, mailbox.Inbox, "Work")
	tell(r.b, r.a)
	before := r.a.Ledger.Seq
	if r.a.Tree(); r.a.Ledger.Seq-before >= messages {
		t.Errorf("one step has moved all %d messages", messages)
	}
}
