package node_test

// The same mail that comes again after the retry window is new mail. But one side may prune a tombstone while the other has yet to hear
// that the deletion was stored. If the link ends just then, the repeat gets its 250 on the first, and the other's tombstone then deletes it.

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/server/node"
)

func TestBugK11ARepeatAfterTheRetryWindowIsKeptThoughTheLinkEndedJustAfterTheDeletion(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, lastWordLost := range []bool{false, true} {
		t.Run(map[bool]string{false: "control: a heard that b had stored it", true: "b's last word was lost"}[lastWordLost], func(t *testing.T) {
			story(t, func(r *rig) {
				const window, report = 10 * time.Second, "the weekly report\n"
				r.tweak = func(o *node.Options) { o.RetryWindow = window }
				r.pair()
				ctx, account := r.t.Context(), accountAt(a)
				r.must(deliver(ctx, r.sides[a].Node, account, report))
				time.Sleep(2 * window)
				status, messages, err := inbox(ctx, r.sides[a].Node, account)
				r.must(err)

				if lastWordLost {
					r.wire.holdUpAllButSignals(b, 3*time.Second)
				}
				h := r.sides[a].Open(account)
				defer h.Close()
				r.must(h.Remove(ctx, status.Ref, []mailbox.UID{messages[0].UID}))
				time.Sleep(1500 * time.Millisecond)
				r.part()

				r.must(deliver(ctx, r.sides[b].Node, account, report))
				r.rejoin()
				r.settle()
				if _, messages, err = inbox(ctx, r.sides[b].Node, account); err != nil || len(messages) != 1 {
					t.Errorf("the repeat got its 250, and the inbox has %d messages (%v)", len(messages), err)
				}
			})
		})
	}
}
