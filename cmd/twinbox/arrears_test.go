package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// Bug WS1. The link ends between the meeting and the backlog.
func TestTheAlarmAboutALostMachineEndsWithItsHandOver(t *testing.T) {
	t.Parallel()
	const lease = `peer.lease = "4s"`
	p := pairtest.Start(t, pair.Options{Config: lease})
	awaitCalm(t, p)
	pairtest.Part(t, p)
	must.Succeed(t, deliver(p.B.LMTP, pair.User(0), "only on the old machine"))
	links := strings.Count(p.A.Log(), "linked to the peer")
	p.Wire.SetDelay(120 * time.Millisecond)
	p.Wire.Heal()
	must.Await(t, "the link", func() bool { return strings.Count(p.A.Log(), "linked to the peer") > links })
	p.Wire.Cut()
	p.B.Kill()
	old := pairtest.CloneB(t, p, lease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness), p.B.WipeStandIn()))
	p.Wire.SetDelay(0)
	p.Wire.Heal()
	start(t, p.B)
	awaitStatus(t, p.A, "the rebuild", func(p status.Pair) bool { return p.State == status.Linked })
	if inbox(p.A.IMAP, pair.User(0), pair.Password) == 0 { // unless this test was held up
		expect(t, p.A, "status", 2, "^CRITICAL: ")
		t.Log(string(expect(t, p.A, "loss", 2)))
	}
	start(t, old)
	awaitStatus(t, old, "it may be wiped", func(p status.Pair) bool { return p.Sides[1].MayWipe })
	awaitCalm(t, p)
	if got := inbox(p.B.IMAP, pair.User(0), pair.Password); got != 1 {
		t.Errorf("the successor has %d messages", got)
	}
}
