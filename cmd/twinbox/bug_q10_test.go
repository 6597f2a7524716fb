package main

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/ops/status"
)

// While the peer is declared gone a renamed account's name is free at once. The side that then starts has the name's old line.
func TestBugQ10ASideThatStartsBesideItsPeerFilesNoMailByAnOldLine(t *testing.T) {
	t.Parallel()
	for _, machine := range []string{"its own machine", "a new machine"} {
		t.Run(machine, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, `peer.lease = "10s"`) // so that the sides link within one, however busy the machine is
			p.account(p.A, "o", "add other@x")
			if must.Succeed(t, p.B.Stop()); machine == "a new machine" {
				p.replaceMachine(p.B)
			}
			awaitStatus(t, p.A, "the sides are apart", func(p status.Pair) bool { return !p.Sides[0].Linked })
			expect(t, p.A, "declare-gone --yes", 0)
			p.account(p.A, "", "rename first@x second@x")
			p.account(p.A, "new", "add first@x")
			must.Succeed(t, p.B.Start())
			must.Eventually(t, func() error { return deliver(p.B.LMTP, "first@x", "for the new owner") })
			awaitCalm(t, p.Pair)
			if renamed, added := inbox(p.A.IMAP, "second@x", "first"), inbox(p.A.IMAP, "first@x", "new"); renamed != 0 || added != 1 {
				t.Errorf("the renamed account has %d messages, want none, and the new one %d, want 1", renamed, added)
			}
		})
	}
}
