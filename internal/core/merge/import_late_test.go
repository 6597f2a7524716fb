package merge_test

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// importOfThree is a run against a source with three messages, that may be unable to read the second.
func importOfThree(t *testing.T, a *merge.Account, repaired bool) {
	t.Helper()
	entry := func(uid mailbox.UID) mailbox.Entry {
		return mailbox.Entry{UID: uid, Content: mailbox.ContentID{byte(uid)}}
	}
	last := a.Ledger.Name("Old").Fact.Arrival
	in := &merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 4}, From: max(last.Next, 1), Through: 4}
	switch {
	case !repaired:
		in.Entries, in.Skipped = []mailbox.Entry{entry(1), entry(3)}, "2"
	case in.From == 1:
		in.Entries = []mailbox.Entry{entry(1), entry(2), entry(3)}
	case last.Skipped == "2":
		in.Late = []mailbox.Entry{entry(2)}
	}
	if _, err := a.Import(in); err != nil {
		t.Fatal(err)
	}
}

// Home's disk is lost when any part of its log has crossed. The import is run again, and then that disk turns up.
func TestASkippedMessageComesOnceWhereverHomesDiskIsLost(t *testing.T) {
	home := emptyAccount(1)
	importOfThree(t, home, false)
	importOfThree(t, home, true)
	log, _ := home.ChangesAfter(0, math.MaxInt)
	firstBatch, _ := home.ChangesAfter(0, 1)
	for lines := range len(log) + 1 {
		survivor := emptyAccount(2)
		wantThree := func(when string) {
			f, err := survivor.OpenName("Old")
			if err != nil || survivor.Ledger.Messages != 3 || f.Messages != 3 {
				t.Fatalf("after %d changes and %s, the account has %d messages of 3 (%v)", lines, when, survivor.Ledger.Messages, err)
			}
			// No view crosses here. So a survivor that has the whole batch numbers it, and must not do that under the source's UIDVALIDITY.
			if (f.Validity == 7) != (lines < len(firstBatch)) {
				t.Fatalf("after %d changes and %s, UIDVALIDITY is %d", lines, when, f.Validity)
			}
			for _, e := range survivor.Ledger.Entries(f, 1, 3) {
				if f.Validity == 7 && e.Content != (mailbox.ContentID{byte(e.UID)}) {
					t.Fatalf("after %d changes and %s, UID %d names another message than at the source", lines, when, e.UID)
				}
			}
		}
		survivor.Merge(log[:lines])
		survivor.Tree()
		importOfThree(t, survivor, true)
		wantThree("another run")
		survivor.MergeLate(log)
		wantThree("the disk's return")
	}
}
