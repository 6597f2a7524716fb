package main

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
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

// Bug S10. `twinbox resume` says that, if the peer turns out to be there, "the peer's copy then stands, and mail taken here meanwhile is added
// to it". On a new machine, which has no witness, it founds another pair instead. The peer is then refused for good, the
// mail that this side had accepted never crosses, and the error tells the operator to empty one of the two data folders.
func TestMailTakenAfterResumeReachesAPeerThatComesBack(t *testing.T) {
	t.Parallel()
	for _, witness := range []bool{true, false} {
		t.Run(fmt.Sprint("witness=", witness), func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{})
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "before"))
			awaitCalm(t, p)
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe()))
			if !witness {
				must.Succeed(t, os.Remove(p.A.Witness))
			}
			must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
			expect(t, p.A, "resume --yes", 0, "Side a is serving")
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "meanwhile"))

			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
			awaitLink(t, p) // once it has served a client, it must be admitted
			var shown [2]int
			for deadline := time.Now().Add(30 * time.Second); shown != [2]int{2, 2}; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					out, _ := command(t, "status", "--config", p.A.ConfigFile).CombinedOutput()
					t.Fatalf("of 2 messages the sides show %v:\n%s", shown, out)
				}
				shown = [2]int{inbox(p.A.IMAP, pair.User(0), pair.Password), inbox(p.B.IMAP, pair.User(0), pair.Password)}
			}
		})
	}
}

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
	must.Succeed(t, errors.Join(p.A.Stop(), p.A.Wipe(), p.A.WipeStandIn()))
	if witnessToo {
		must.Succeed(t, os.Remove(p.A.Witness))
	}
	if start(t, p.B); bothDeclare {
		expect(t, p.B, "declare-gone --yes", 0, "has noted that")
	}
	start(t, p.A)
	if !witnessToo { // which knows that the last delivery went with the disk, and with the folder beside it
		awaitStatus(t, p.A, "it has caught up", func(p status.Pair) bool { return p.State == status.Linked })
		expect(t, p.B, "status", 2, "^CRITICAL: acknowledged changes may be lost: on side a an earlier disk had up to 1 message")
		expect(t, p.B, "verify", 2, "only a lost disk had")
		expect(t, p.B, "loss acknowledge --yes", 0, "acknowledged: on side a")
	}
	awaitCalm(t, p)
	if next := must.Get(examine(p.B))(t).UIDNext; next < shown {
		t.Errorf("the next message gets UID %d, though clients have seen those below %d", next, shown)
	}
}

// Bug Q8.
func TestNoUIDIsUsedAgainAfterTheSideThatDeclaredIsLost(t *testing.T) {
	t.Parallel()
	for name, bothDeclare := range map[string]bool{"its disk": false, "its disk, and both did so": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			loseTheSideThatDeclared(t, false, bothDeclare)
		})
	}
}

// Bug Q8.
func TestNoUIDIsUsedAgainAfterTheMachineThatDeclaredIsLostWithItsWitness(t *testing.T) {
	t.Parallel()
	loseTheSideThatDeclared(t, true, false)
}

// Bug Q8.
func TestNoUIDIsUsedAgainAfterBothHaveDeclaredAndOneMachineIsLost(t *testing.T) {
	t.Parallel()
	loseTheSideThatDeclared(t, true, true)
}
