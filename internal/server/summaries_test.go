package server

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node/nodetest"
)

func TestEachSideSummarizesWhatTheOthersClientsList(t *testing.T) {
	const envelope, structure = 3, 5
	a, b := nodetest.Pair(t)
	defer keepSummarizing(t.Context(), a)()
	defer keepSummarizing(t.Context(), b)()
	onA, onB := a.Open("ann"), b.Open("ann")
	defer onA.Close()
	defer onB.Close()
	deliver := func(n int) []mailbox.Entry {
		for i := range n {
			must.Succeed(t, rig.Deliver(t.Context(), a, "ann", fmt.Sprintf("Subject: %d of %d\r\n\r\n", i, n)))
		}
		status, index, err := onA.Select(t.Context(), "INBOX")
		must.Succeed(t, err)
		var uids []mailbox.UID
		for _, uid := range index.All.ToArray() {
			uids = append(uids, mailbox.UID(uid))
		}
		return must.Get(onA.Entries(t.Context(), status.Ref, uids))(t)
	}
	await := func(entries []mailbox.Entry) {
		for i := range entries { // one at a time is no listing
			must.Await(t, "side b has the summary", func() bool { return onB.Summaries(mailbox.InboxID, envelope, entries[i:i+1])[0] != "" })
		}
	}
	entries := deliver(80)
	onA.Summaries(mailbox.InboxID, envelope, entries[1:])
	await(entries[1:])
	await(deliver(1)[80:])
	if onB.Summaries(mailbox.InboxID, envelope, entries[:1])[0]+onB.Summaries(mailbox.InboxID, structure, entries[1:2])[0] != "" {
		t.Error("it has made one that nobody wants")
	}
}
