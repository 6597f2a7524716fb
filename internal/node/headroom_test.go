package node_test

import (
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestStatusWarnsBeforeAnOutageUsesUpAFoldersUIDs(t *testing.T) {
	t.Parallel()
	story(t, func(r *rig) {
		r.pair()
		monitor := status.NewMonitor(r.sides[a].Node, "")
		warned := func() bool {
			var text strings.Builder
			status.Judge("", [2]status.Side{monitor.Side(false), {Error: "away"}}).Print(&text)
			return strings.Contains(text.String(), "60% of the UIDs")
		}
		r.wire.cut()
		time.Sleep(bound)
		r.must(r.send(a, "u0", "one of millions", 100))
		r.must(r.read(a, "u0"))
		if warned() {
			t.Error("one message is cause for a warning")
		}
		r.must(r.sides[a].Look(t.Context(), "u0", func(account *merge.Account) {
			inbox := account.Folder(mailbox.InboxID)
			inbox.Unagreed = merge.MaxUnagreed * 601 / 1000
			account.PutFolder(inbox)
		}))
		if !warned() {
			t.Error("there is no warning")
		}
		r.wire.repair()
		if r.converge(); warned() {
			t.Error("the warning outlasts the outage")
		}
	})
}
