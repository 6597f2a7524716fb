package merge_test

import (
	"math"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
)

// importRest brings what an account has yet to get of a folder with six messages, so many at a time.
func importRest(t *testing.T, a *merge.Account, batch mailbox.UID) {
	t.Helper()
	const through = 7
	for from := max(a.Name("Old").Fact.Arrival.Next, 1); from < through; from = min(from+batch, through) {
		in := &merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 7}, From: from, Through: min(from+batch, through)}
		for uid := from; uid < in.Through; uid++ {
			in.Entries = append(in.Entries, mailbox.Entry{UID: uid, Content: mailbox.ContentID{byte(uid / 2)}}) // some have the same bytes
		}
		if _, err := a.Import(in); err != nil {
			t.Fatal(err)
		}
	}
}

// Home's disk is lost when any part of its log has crossed. The import is run again, in batches of another size, and then that disk turns up.
func TestBugE7AnImportThatIsRunAgainAfterALostDiskDoublesNothing(t *testing.T) {
	home := emptyAccount(1)
	importRest(t, home, 3)
	log, _ := home.Outbox(0, math.MaxInt)
	for lines := range len(log) + 1 {
		for _, batch := range []mailbox.UID{1, 6} {
			survivor := emptyAccount(2)
			survivor.Merge(log[:lines])
			survivor.Tree()
			importRest(t, survivor, batch)
			survivor.MergeLate(log)
			f, err := survivor.OpenName("Old")
			if err != nil || f.Messages != 6 || survivor.Messages != 6 {
				t.Fatalf("after %d changes, and batches of %d, the account has %d messages of 6 (%v)", lines, batch, survivor.Messages, err)
			}
		}
	}
}

// The sender has counted the messages with those bytes, and one is missing, though not the one with that UID.
func TestAnImportTakesTheMailThatItsSenderHasFoundAbsent(t *testing.T) {
	a := emptyAccount(1)
	importRest(t, a, 6)
	again := mailbox.Entry{UID: 6, Content: mailbox.ContentID{3}}
	_, err := a.Import(&merge.Import{Name: "Old", Validity: 7, HighWater: mailbox.HighWater{Next: 7}, From: 6, Through: 7, Rewinds: true, Repeats: 7, Entries: []mailbox.Entry{again}})
	if err != nil || a.Messages != 7 {
		t.Errorf("the account has %d messages (%v)", a.Messages, err)
	}
}
