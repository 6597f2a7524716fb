package main

import (
	"errors"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/ops/status"
)

// declareGone does so on a side whose peer is stopped, and returns the next UID that it shows after one more delivery.
func declareGone(t *testing.T, s *pair.Server) (next uint32) {
	awaitStatus(t, s, "the sides are apart", func(p status.Pair) bool { return !p.Sides[s.Side].Linked })
	expect(t, s, "declare-gone --yes", 0, "has noted that")
	must.Succeed(t, deliver(s.LMTP, pair.User(0), "on side "+s.Side.String()))
	return must.Get(examine(s))(t).UIDNext
}

// loseTheSideThatDeclared has side b come back after all, when side a's disk is gone. No UID that a has shown may be given out again.
func loseTheSideThatDeclared(t *testing.T, witnessToo, bothDeclare bool) {
	p := pairWithMail(t, 1)
	must.Succeed(t, p.B.Stop())
	shown := declareGone(t, p.A)
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe()))
	if witnessToo {
		must.Succeed(t, os.Remove(p.A.Witness))
	}
	if start(t, p.B); bothDeclare {
		expect(t, p.B, "declare-gone --yes", 0, "has noted that")
	}
	start(t, p.A)
	awaitCalm(t, p)
	if next := must.Get(examine(p.B))(t).UIDNext; next < shown {
		t.Errorf("the next message gets UID %d, though clients have seen those below %d", next, shown)
	}
}

func TestBugQ8NoUIDIsUsedAgainAfterTheSideThatDeclaredIsLost(t *testing.T) {
	t.Parallel()
	for name, bothDeclare := range map[string]bool{"its disk": false, "its disk, and both did so": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseTheSideThatDeclared(t, false, bothDeclare)
		})
	}
}

func TestBugQ8NoUIDIsUsedAgainAfterTheMachineThatDeclaredIsLostWithItsWitness(t *testing.T) {
	t.Parallel()
	loseTheSideThatDeclared(t, true, false)
}

func TestBugQ8NoUIDIsUsedAgainAfterBothHaveDeclaredAndOneMachineIsLost(t *testing.T) {
	t.Parallel()
	loseTheSideThatDeclared(t, true, true)
}
