package main

import (
	"errors"
	"os"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
)

// addOnANewMachine renames first@x, which has one message, and gives its name out again on a machine that knows nothing of that.
// With lines, that machine's account file is an older copy.
func addOnANewMachine(t *testing.T, lines string) twoFiles {
	p := startTwoFiles(t, "")
	answers(t, p.A, "first@x", 250)
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	if lines == "" { // the file tells of the name's last owner, so the command asks for the peer
		expect(t, p.B, "account add first@x --members second@x", 1, "when the sides are linked")
		p.unasked(p.B, "new", "add first@x")
	} else {
		p.write(p.B, lines)
		p.account(p.B, "new", "add first@x")
	}
	must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
	return p
}

func (p twoFiles) meetAgain() {
	p.Wire.Heal()
	awaitLink(p.t, p.Pair)
	p.account(p.A, "o", "add other@x") // each command has both sides follow
}

// admit heals the link, and lets in the machine that the host then refuses.
func (p twoFiles) admit(host *pair.Server) {
	p.t.Helper()
	p.Wire.Heal()
	var name string
	awaitStatus(p.t, p.Servers()[host.Side.Other()], "the machine has a name", func(s status.Pair) bool {
		name = s.Sides[host.Side.Other()].Machine
		return name != ""
	})
	p.awaitWarning(host, "twinbox admit "+name)
	expect(p.t, host, "admit --yes --drop-changes "+name, 0)
}

func (p twoFiles) meetByAdmission() {
	p.admit(p.A)
	p.meetAgain()
}

// Bug Q7.
func TestANewMachineGivesARenamedAccountsNameANewKey(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "")
	answers(t, p.B, "first@x", 250)
	p.meetByAdmission()
	p.awaitWarning(p.A, "missing from this side's account file")
	p.account(p.A, "new", "add first@x")
	awaitCalm(t, p.Pair)
	for _, s := range p.Servers() {
		if renamed, added := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "first@x", "new"); renamed != 1 || added != 1 {
			t.Errorf("on side %v the renamed account has %d messages and the new one %d, want 1 each", s.Side, renamed, added)
		}
	}
}

// Bug Q7.
func TestAPasswordFromANewMachineOpensNoEarlierOwnersMail(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	p.meetByAdmission()
	for _, s := range p.Servers() {
		if own, others := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "second@x", "new"); own != 1 || others != -1 {
			t.Errorf("on side %v the owner's password shows %d messages, want 1, and the other's %d, want a refusal", s.Side, own, others)
		}
	}
	if kept := must.Get(os.ReadFile(p.file(p.B) + ".before-admit"))(t); !strings.Contains(string(kept), "first@x:") {
		t.Errorf("the account that was dropped is not in the copy: %q", kept)
	}
}

// keepApart checks that the new machine makes no link while it has a message under the renamed account's key, and follows its advice.
func (p twoFiles) keepApart() {
	t := p.t
	answers(t, p.B, "first@x", 250)
	p.Wire.Heal()
	for range 2 { // a restart changes nothing
		awaitRefusalFor(t, p.B, "second@x")
		answers(t, p.B, "first@x", 451)
		must.Await(t, "the renamed account has only its own message", func() bool { return inbox(p.A.IMAP, "second@x", "first") == 1 })
		p.B.Kill()
		start(t, p.B)
	}
	expect(t, p.B, "resume --yes", 0)
	expect(t, p.B, "export first@x "+t.TempDir(), 0, "Wrote 1 message")
	expect(t, p.B, "mail expunge first@x --apart --folder * --every-message", 0)
	p.meetByAdmission()
	awaitCalm(t, p.Pair)
	for _, s := range p.Servers() {
		if got := inbox(s.IMAP, "second@x", "first"); got != 1 {
			t.Errorf("on side %v the renamed account has %d messages, want 1", s.Side, got)
		}
	}
}

// Bug Q7.
func TestANewMachineWithAnOldFileGivesNoMailToAnEarlierOwner(t *testing.T) {
	t.Parallel()
	addOnANewMachine(t, "# nobody yet\n").keepApart()
}

// Bug Q7.
func TestANewMachineThatWasResumedGivesNoMailToAnEarlierOwner(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	expect(t, p.B, "resume --yes", 0)
	p.keepApart()
}

// addByASlowClock adds first@x on a stopped side whose clock is years behind.
func (p twoFiles) addByASlowClock(s *pair.Server) {
	p.account(s, "new", "add first@x")
	history := must.Get(os.ReadFile(p.file(s) + ".history"))(p.t)
	must.Succeed(p.t, os.WriteFile(p.file(s)+".history", regexp.MustCompile(`"2\d{3}-`).ReplaceAll(history, []byte(`"2000-`)), 0o600))
}

// Bug Q7.
func TestAPasswordFromANewMachineOpensNoEarlierOwnersMailWhateverItsClock(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	answers(t, p.A, "first@x", 250)
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	p.write(p.B, "")
	p.addByASlowClock(p.B)
	start(t, p.B)
	p.meetByAdmission()
	for _, s := range p.Servers() {
		if own, others := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "second@x", "new"); own != 1 || others != -1 {
			t.Errorf("on side %v the owner's password shows %d messages, want 1, and the other's %d, want a refusal", s.Side, own, others)
		}
	}
}

// Bug Q7.
func TestANewPairsFirstSideTakesMailForTheAccountsThatWereAddedOnIt(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"a", "b"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := newTwoFiles(t, "")
			first, second := p.Servers()[side], p.Servers()[1-side]
			p.account(first, "a", "add ann@x")
			start(t, first)
			answers(t, first, "ann@x", 250)
			p.start(second)
			awaitCalm(t, p.Pair)
			if got := inbox(second.IMAP, "ann@x", "a"); got != 1 {
				t.Errorf("the account has %d messages, want 1", got)
			}
		})
	}
}

// Bug Q7.
func TestANewMachineWithACopyOfTheHistoryTakesMailAndLinks(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	history := must.Get(os.ReadFile(p.file(p.A) + ".history"))(t)
	lines := must.Get(os.ReadFile(p.file(p.A)))(t)
	p.account(p.A, "", "rename ann@x anne@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	p.write(p.B, string(lines))
	must.Succeed(t, os.WriteFile(p.file(p.B)+".history", history, 0o600))
	start(t, p.B)
	answers(t, p.B, "ann@x", 250)
	p.meetAgain()
	awaitCalm(t, p.Pair)
	if got := inbox(p.A.IMAP, "anne@x", "a"); got != 1 {
		t.Errorf("the account has %d messages, want 1", got)
	}
}

// Bug Q7.
func TestAPasswordFromARestoredMachineOpensNoEarlierOwnersMailWhateverItsClock(t *testing.T) {
	t.Parallel()
	p, backup := startTwoFiles(t, ""), t.TempDir()
	answers(t, p.A, "first@x", 250)
	awaitCalm(t, p.Pair)
	expect(t, p.B, "backup "+backup, 0)
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	expect(t, p.B, "restore server "+backup, 0)
	p.write(p.B, "")
	p.addByASlowClock(p.B)
	start(t, p.B)
	p.meetByAdmission()
	for _, s := range p.Servers() {
		if own, others := inbox(s.IMAP, "second@x", "first"), inbox(s.IMAP, "second@x", "new"); own != 1 || others != -1 {
			t.Errorf("on side %v the owner's password shows %d messages, want 1, and the other's %d, want a refusal", s.Side, own, others)
		}
	}
}

// Bug Q7.
func TestARestoredMachineGivesNoMailToAnEarlierOwner(t *testing.T) {
	t.Parallel()
	p, backup := newTwoFiles(t, ""), t.TempDir()
	p.account(p.A, "o", "add old@x") // before its side has heard its peer
	p.start(p.A, p.B)
	awaitCalm(t, p.Pair)
	expect(t, p.B, "backup "+backup, 0)
	p.account(p.B, "", "set old@x --quota 1G") // which returns once both sides have had a round
	history := must.Get(os.ReadFile(p.file(p.A) + ".history"))(t)
	old := regexp.MustCompile(`(?m)^old@x:.*\n`).Find(must.Get(os.ReadFile(p.file(p.A)))(t))
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	expect(t, p.B, "restore server "+backup, 0)
	p.write(p.B, string(old))
	must.Succeed(t, os.WriteFile(p.file(p.B)+".history", history, 0o600))
	p.account(p.B, "new", "add first@x")
	p.account(p.B, "n", "add nobodys@x")
	start(t, p.B)
	answers(t, p.B, "first@x", 451)
	answers(t, p.B, "old@x", 250)
	p.meetByAdmission()
	p.account(p.B, "n", "add nobodys@x")
	answers(t, p.B, "nobodys@x", 250)
	awaitCalm(t, p.Pair)
	if got := inbox(p.A.IMAP, "second@x", "first"); got != 0 {
		t.Errorf("the renamed account has %d messages, want none", got)
	}
}

// Bug Q7.
func TestANewMachineThatRemovedItsAccountGivesNoMailToAnEarlierOwner(t *testing.T) {
	t.Parallel()
	p := addOnANewMachine(t, "# nobody yet\n")
	answers(t, p.B, "first@x", 250)
	p.unasked(p.B, "", "remove first@x")
	p.Wire.Heal()
	awaitRefusalFor(t, p.B, "second@x")
	expect(t, p.B, "resume --yes", 0)
	p.account(p.B, "", "restore first@x")
	expect(t, p.B, "export first@x "+t.TempDir(), 0, "Wrote 1 message")
	expect(t, p.B, "mail expunge first@x --apart --folder * --every-message", 0)
	p.meetByAdmission()
	awaitCalm(t, p.Pair)
	for _, s := range p.Servers() {
		if got := inbox(s.IMAP, "second@x", "first"); got != 1 {
			t.Errorf("on side %v the renamed account has %d messages, want 1", s.Side, got)
		}
	}
}

// awaitRefusalFor waits until side b refuses the link, and names the earlier owner to a caller with a token.
func awaitRefusalFor(t *testing.T, b *pair.Server, owner string) {
	t.Helper()
	awaitStatus(t, b, "it refuses the link", func(p status.Pair) bool {
		return strings.Contains(p.Sides[1].Trouble, "would mix two people's mail") && !strings.Contains(p.Sides[1].Trouble, owner) // Bug AC13.
	})
	awaitStatusText(t, b, `who\s+is\s+now\s+`+owner)
}
