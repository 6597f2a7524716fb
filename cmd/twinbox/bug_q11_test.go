package main

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// handOverForAnUnknownAccount has side b take a message for an account that it has added while apart, and hand it over as a replaced machine.
func handOverForAnUnknownAccount(t *testing.T, name string) twoFiles {
	p := startTwoFiles(t, quickLease)
	p.account(p.A, "o", "add other@x")
	pairtest.Part(t, p.Pair)
	if name == "first@x" {
		p.account(p.B, "", "remove first@x")
	}
	p.unasked(p.B, "new", "add "+name)
	answers(t, p.B, name, 250)
	p.B.Kill()
	old := pairtest.CloneB(t, p.Pair, quickLease)
	p.replaceMachine(p.B)
	p.write(p.B, firstLine)
	p.Wire.Heal()
	p.start(p.B)
	start(t, old)
	awaitStatus(t, old, "it has handed over", func(p status.Pair) bool { return p.Sides[1].HandedOver })
	return p
}

func TestBugQ11MailForAnAccountThatOnlyAReplacedMachineKnewIsNamed(t *testing.T) {
	t.Parallel()
	p := handOverForAnUnknownAccount(t, "ann@x")
	p.awaitWarning(p.A, "side a: 1 account: missing from this side's account file")
	must.Succeed(t, p.Stop())
	p.start(p.A, p.B)
	answers(t, p.A, "ann@x", 451)
	p.account(p.A, "again", "add ann@x")
	awaitCalm(t, p.Pair)
	if got := inbox(p.B.IMAP, "ann@x", "again"); got != 1 {
		t.Errorf("the account has %d messages, want 1", got)
	}
}

func TestBugQ11MailForAnOwnerThatOnlyAReplacedMachineKnewIsLogged(t *testing.T) {
	t.Parallel()
	p := handOverForAnUnknownAccount(t, "first@x")
	must.Await(t, "the log names the key", func() bool { return strings.Contains(p.A.Log()+p.B.Log(), "key=first@x*1") })
	p.awaitWarning(p.A, "nothing is erased")
	expect(t, p.A, "export --key first@x*1 first@x "+t.TempDir(), 0, "Wrote 1 message")
}

func TestBugQ11MailForAnOwnerThatOnlyAReplacedMachineKnewGoesToNoLaterOne(t *testing.T) {
	t.Parallel()
	p := handOverForAnUnknownAccount(t, "first@x")
	p.awaitWarning(p.A, "nothing is erased")
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "remove first@x")
	p.unasked(p.A, "third", "add first@x")
	if got := inbox(p.A.IMAP, "first@x", "third"); got != 0 {
		t.Errorf("a later owner has %d messages, want none", got)
	}
}
