package merge_test

import (
	"math"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/ledger"
	"twinbox.dev/twinbox/internal/ledger/memkv"
	"twinbox.dev/twinbox/internal/mailbox"
	"twinbox.dev/twinbox/internal/merge"
)

// Home has heard of both folders, but not yet of the move. A scenario can't stop a link at that point.
func TestMergingTwoFoldersUndoesNoMove(t *testing.T) {
	side := func(s mailbox.Side) *merge.Account {
		self := merge.Self{Side: s, Epoch: uint64(s) + 1, Base: 3000, Now: time.Unix(1000, 0)}
		return &merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Self: self, Alone: true}
	}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	tell := func(from, to *merge.Account) {
		changes, _ := from.Outbox(0, math.MaxInt, math.MaxInt64)
		to.Merge(changes, []uint64{from.Self.Epoch})
	}
	a, b, id := side(0), side(1), mailbox.ID{1}
	must(b.Create("Work", ""))
	must(b.Delete("Work"))
	must(b.Create("Work", "")) // another folder than a's, as b has used the name before
	must(b.Deliver(id, merge.Mail{}, "Work", 0))
	a.Self.Now = time.Unix(1001, 0)
	must(a.Create("Work", ""))
	tell(b, a)

	b.Self.Now = time.Unix(1002, 0)
	work, err := b.OpenName("Work")
	must(err)
	_, _, err = b.Move(work.Ref(), []mailbox.UID{work.Next - 1}, mailbox.Inbox)
	must(err)
	if !b.Message(id).In(mailbox.InboxID) {
		t.Fatal("it didn't move")
	}

	a.Self.Now, a.Alone = time.Unix(1003, 0), false
	a.Verdict(nil, nil, a.Seq)
	tell(a, b)
	tell(b, a)
	if !a.Message(id).In(mailbox.InboxID) || !b.Message(id).In(mailbox.InboxID) {
		t.Error("the message is back in Work")
	}
}
