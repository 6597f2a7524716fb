package merge_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

func handOver(from, to *merge.Account) {
	changes, through := from.Outbox(from.Stored, 1000)
	to.Merge(changes)
	from.Confirm(through)
}

// Side a has the move, and leaves the rescue to b. But b turns out to be an old disk before it has stored the deletion.
func TestBugK2AMoveThatHadCrossedStillRescues(t *testing.T) {
	a, b, id := emptyAccount(1), emptyAccount(2), mailbox.ID{1}
	b.Self.Side = mailbox.B
	takeMail(t, a, 1)
	handOver(a, b)
	inbox, err := b.OpenName(mailbox.Inbox)
	if err == nil {
		_, _, err = b.Move(inbox.Ref(), []mailbox.UID{b.Message(id).UIDIn(mailbox.InboxID)}, "Sent")
	}
	if err != nil {
		t.Fatal(err)
	}
	a.Discard(id)
	handOver(b, a)

	b.Empty(b.Own)
	a.Resupply(new(merge.Offering), 1000)
	handOver(a, b)
	handOver(b, a)
	for side, acc := range []*merge.Account{a, b} {
		if m := acc.Survivor(id); m == nil || acc.Folder(m.Folder).Fact.Name != "Sent" {
			t.Errorf("side %d has %+v", side, m)
		}
	}
}
