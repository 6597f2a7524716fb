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

func TestBugL16ALateDiskBringsBackNoImportedMailThatWasDeleted(t *testing.T) {
	first, second := emptyAccount(1), emptyAccount(2)
	second.Self.Birth, second.Birth = 1, 1
	for _, a := range []*merge.Account{first, second} {
		if _, err := a.Import(&merge.Import{Name: mailbox.Inbox, Validity: 7, Through: 2, Entries: []mailbox.Entry{{UID: 1}}}); err != nil {
			t.Fatal(err)
		}
	}
	second.Discard(second.Recount()[0].ID)
	if _, err := second.OpenName(mailbox.Inbox); err != nil {
		t.Fatal(err)
	}
	second.Trim(second.Seq, 1000)
	changes, _ := first.Outbox(0, 1000)
	if second.MergeLate(changes); second.Messages != 0 {
		t.Error("the deleted message is back")
	}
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
