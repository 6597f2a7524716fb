package main

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// addOnANewMachine renames first@x, which has one message, and gives its name out again on a machine that knows nothing of that.
// With lines, that machine's account file is an older copy.
func addOnANewMachine(t *testing.T, lines string) twoFiles {
	p := startTwoFiles(t, "")
	answers(t, p.A, "first@x", 250)
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	if p.replaceMachine(p.B); lines != "" {
		p.write(p.B, lines)
	}
	p.account(p.B, "new", "add first@x")
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	return p
}

func (p twoFiles) meetAgain() {
	p.Wire.Heal()
	awaitLink(p.t, p.Pair)
	p.account(p.A, "o", "add other@x") // each command has both sides follow
}

func TestBugQ7ANewMachineGivesARenamedAccountsNameANewKey(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "")
	p.meetAgain()
	answers(t, p.B, "first@x", 250)
	for _, s := range p.Servers() {
		if renamed, added := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "first@x", "new"); renamed != 1 || added != 1 {
			t.Errorf("on side %v the renamed account has %d messages and the new one %d, want 1 each", s.Side, renamed, added)
		}
	}
}

func TestBugQ7APasswordFromANewMachineOpensNoEarlierOwnersMail(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	p.meetAgain()
	for _, s := range p.Servers() {
		if own, others := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "second@x", "new"); own != 1 || others != -1 {
			t.Errorf("on side %v the owner's password shows %d messages, want 1, and the other's %d, want a refusal", s.Side, own, others)
		}
	}
	must.Await(t, "the log tells of it", func() bool { return strings.Contains(p.B.Log(), "add it again") })
}

func TestBugQ7ANewMachineWithAnOldFileGivesNoMailToAnEarlierOwner(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	answers(t, p.B, "first@x", 451)
	p.meetAgain()
	if got := inbox(p.A.IMAP, "second@x", "first"); got != 1 {
		t.Errorf("the renamed account has %d messages, want 1", got)
	}
}

func TestBugQ7ANewMachineThatWasResumedGivesNoMailToAnEarlierOwner(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	expect(t, p.B, "resume --yes", 0)
	_ = deliver(p.B.LMTP, "first@x", "for the new owner") // it may as well be deferred
	p.meetAgain()
	awaitCalm(t, p.Pair)
	if got := inbox(p.A.IMAP, "second@x", "first"); got != 1 {
		t.Errorf("the renamed account has %d messages, want 1", got)
	}
}
