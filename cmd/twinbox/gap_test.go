package main

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

func TestAGapIsCriticalUntilItIsAcknowledged(t *testing.T) {
	t.Parallel()
	p := pairWithMail(t, 1)
	awaitCalm(t, p)
	must.Succeed(t, p.A.Snapshot("old"))
	must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "on the right disks only"))
	awaitCalm(t, p)
	must.Succeed(t, errors.Join(p.Stop(), p.B.Snapshot("right"), p.A.Restore("old"), p.B.Wipe()))
	expectGap := func(messages int) {
		t.Helper()
		awaitStatus(t, p.A, "the rebuild has ended", func(p status.Pair) bool {
			return p.State == status.Linked && p.Sides[0].Error+p.Sides[1].Error == ""
		})
		for _, s := range []*pair.Server{p.A, p.B} {
			expect(t, s, "status", 2, "^CRITICAL: mail may be missing.*no sound disk")
			expect(t, s, "loss", 2, "Mail may be missing.*no sound disk")
			expect(t, s, "verify", 2, "CRITICAL: both copies may lack mail")
			if got := inbox(s.IMAP, pair.User(0), pair.Password); got != messages {
				t.Errorf("%d messages, want %d", got, messages)
			}
		}
	}
	start(t, p.A, p.B)
	expectGap(1)
	must.Succeed(t, errors.Join(p.Stop(), p.B.Restore("right")))
	start(t, p.A, p.B)
	expectGap(2)

	expect(t, p.B, "loss acknowledge --yes", 0, "acknowledged: at .*no sound disk")
	awaitCalm(t, p)
	expect(t, p.A, "loss", 0, "No mail is known")
	expect(t, p.A, "verify", 0, "OK: both copies")
}
