package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

func TestResumeAsksFirst(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	expect(t, p.A, "resume --yes", 0, "needs no override")
	must.Succeed(t, p.A.Snapshot("old"))
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "lost with b"))
	must.Succeed(t, p.Stop())
	must.Succeed(t, p.A.Restore("old"))
	must.Succeed(t, p.A.Start())
	must.Succeed(t, p.A.WaitReady(t.Context()))

	expect(t, p.A, "resume", 1, "gone for good", "stays missing", "nothing was changed")
	expect(t, p.A, "status", 2, "^CRITICAL: side a answers no IMAP.*twinbox resume")
	succeeds(t, "yes\n", "resume", "--config", p.A.ConfigFile)
	if got := inbox(p.A.IMAP, pair.User(0), pair.Password); got != 1 || readyz(p.A) != "ready, alone" {
		t.Errorf("after the override: %d messages, and %s", got, readyz(p.A))
	}
}
