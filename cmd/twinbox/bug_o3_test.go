package main

// A removal is dated by the clock of whoever runs the command, and both servers count keep_removed from that date. So one clock that is
// behind, for that moment, has the mail erased as soon as the clocks are right, and `account restore` can't bring it back.

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/roster"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestBugO3ARemovalByAClockThatWasBehindCanBeUndone(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, behind := range map[string]time.Duration{"control: the clock is right": 0, "the clock is 40 days behind": 40 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			p := startTwoFiles(t, "")
			answers(t, p.A, "first@x", 250)
			awaitCalm(t, p.Pair)

			// What `twinbox account remove` does on a. Its server starts once the clock has been set.
			must.Succeed(t, p.A.Stop())
			clock := time.Now().Add(-behind)
			fakeclock.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(clock))
				must.Succeed(t, roster.Files{Accounts: p.file(p.A)}.Remove("first@x"))
			})
			p.start(p.A)
			time.Sleep(5 * time.Second)

			expect(t, p.A, "account restore first@x", 0)
			if got := inbox(p.B.IMAP, "first@x", "first"); got != 1 {
				t.Errorf("five seconds after its removal, with keep_removed at 30 days, the account's mail can't be had back")
			}
		})
	}
}
