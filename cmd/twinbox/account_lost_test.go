package main

import (
	"fmt"
	"os"
	"path/filepath"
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

// Bug Q11.
func TestMailForAnAccountThatOnlyAReplacedMachineKnewIsNamed(t *testing.T) {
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

// Bug Q11.
func TestMailForAnOwnerThatOnlyAReplacedMachineKnewIsLogged(t *testing.T) {
	t.Parallel()
	p := handOverForAnUnknownAccount(t, "first@x")
	must.Await(t, "the log names the key", func() bool { return strings.Contains(p.A.Log()+p.B.Log(), "key=first@x*1") })
	p.awaitWarning(p.A, "nothing is erased")
	expect(t, p.A, "export --key first@x*1 first@x "+t.TempDir(), 0, "Wrote 1 message")
}

// Bug Q11.
func TestMailForAnOwnerThatOnlyAReplacedMachineKnewGoesToNoLaterOne(t *testing.T) {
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

// moveDiskToANewMachine has side b take mail while apart, and then lose all but its data folder.
func moveDiskToANewMachine(t *testing.T, apart func(twoFiles)) twoFiles {
	p := startTwoFiles(t, quickLease)
	p.account(p.A, "o", "add other@x") // after which neither side counts as new
	pairtest.Part(t, p.Pair)
	apart(p)
	p.B.Kill()
	for _, file := range append(must.Get(filepath.Glob(p.B.Witness+"*"))(t), p.file(p.B)+".history") {
		must.Succeed(t, os.RemoveAll(file))
	}
	p.write(p.B, firstLine)
	p.Wire.Heal()
	p.start(p.B)
	return p
}

// Bug Q20.
func TestMailForAnAccountThatOnlyALostSystemDiskKnewIsNamed(t *testing.T) {
	t.Parallel()
	p := moveDiskToANewMachine(t, func(p twoFiles) {
		p.account(p.B, "new", "add ann@x")
		answers(t, p.B, "ann@x", 250)
	})
	p.awaitWarning(p.A, "side b: 1 account: missing from this side's account file")
	answers(t, p.B, "ann@x", 451)
	awaitAnswer(t, p.A, "ann@x", 451)
	p.account(p.B, "again", "add ann@x")
	awaitCalm(t, p.Pair)
	if got := inbox(p.A.IMAP, "ann@x", "again"); got != 1 {
		t.Errorf("the account has %d messages, want 1", got)
	}
}

// Bug Q20.
func TestOnlyTheLastOfANamesUnknownOwnersGetsItBack(t *testing.T) {
	t.Parallel()
	p := moveDiskToANewMachine(t, func(p twoFiles) {
		p.account(p.B, "old", "add ann@x")
		answers(t, p.B, "ann@x", 250)
		answers(t, p.B, "ann@x", 250)
		p.account(p.B, "", "remove ann@x")
		p.unasked(p.B, "new", "add ann@x")
		answers(t, p.B, "ann@x", 250)
	})
	p.awaitWarning(p.B, "missing from this side's account file")
	p.awaitWarning(p.B, "nothing is erased")
	p.account(p.B, "again", "add ann@x")
	if got := inbox(p.B.IMAP, "ann@x", "again"); got != 1 {
		t.Errorf("the last owner has %d messages, want 1", got)
	}
	expect(t, p.B, "export --key ann@x ann@x "+t.TempDir(), 0, "Wrote 2 messages")
}

// Bug Q20. Status says to copy the right line, where the sides have given a name two keys.
func TestMailOfALineThatGivesWayToAnotherKeyIsNamed(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, quickLease)
	p.account(p.A, "o", "add other@x")
	pairtest.Part(t, p.Pair)
	p.write(p.B, string(must.Get(os.ReadFile(p.file(p.B)))(t))+"ann@x:{PLAIN}pw\n")
	awaitAnswer(t, p.B, "ann@x", 250)
	p.unasked(p.A, "", "rename other@x ann@x")
	p.Wire.Heal()
	p.awaitWarning(p.B, "side b: 1 account: not the same") // by then it has rewritten its file
	p.write(p.B, string(must.Get(os.ReadFile(p.file(p.A)))(t)))
	p.awaitWarning(p.B, "nothing is erased")
	expect(t, p.B, "export --key ann@x ann@x "+t.TempDir(), 0, "Wrote 1 message")
}

// Bug Q20.
func TestASideWithNoPeerNamesTheMailThatNoAccountHas(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, quickLease)
	p.account(p.A, "a", "add ann@x")
	answers(t, p.A, "ann@x", 250)
	must.Succeed(t, p.Stop())
	for _, file := range []string{p.A.Witness + ".names", p.A.Witness + ".history", p.file(p.A) + ".history"} {
		must.Succeed(t, os.Remove(file))
	}
	p.write(p.A, firstLine)
	start(t, p.A)
	named := func(p status.Pair) bool {
		return strings.Contains(fmt.Sprint(p.Problems), "no account here has its key")
	}
	awaitStatus(t, p.A, "status names the mail", named)
	p.account(p.A, "again", "add ann@x")
	awaitStatus(t, p.A, "the warning has gone", func(p status.Pair) bool { return !named(p) })
}

// Bug OY3.
func TestACommandOnAllAccountsNamesOneWhoseLineIsMissing(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "o", "add ann@x")
	answers(t, p.A, "ann@x", 250)
	p.write(p.A, firstLine)
	p.write(p.B, firstLine)
	for _, side := range []string{"a", "b"} {
		p.awaitWarning(p.A, "side "+side+": 1 account: missing from this side's account file")
	}
	for _, command := range []string{"export --all " + t.TempDir(), "quota --all"} {
		expect(t, p.A, command, 1, "ann@x: .*twinbox status")
	}
}

// Bug FF4.
func TestANameWhoseLineIsMissingIsNotTakenForItsOtherForm(t *testing.T) {
	t.Parallel()
	const kept, lost = "ann@bücher.test:{PLAIN}a\n", "ann@xn--bcher-kva.test:{PLAIN}b\n"
	p := startTwoFiles(t, "")
	for _, side := range p.Servers() {
		p.write(side, firstLine+kept+lost)
	}
	must.Succeed(t, p.Stop())
	p.start(p.A, p.B)
	awaitCalm(t, p.Pair)
	for _, side := range p.Servers() {
		p.write(side, firstLine+kept)
	}
	p.awaitWarning(p.A, "side a: 1 account: missing from this side's account file")
	p.account(p.A, "", "remove ann@xn--bcher-kva.test")
	expect(t, p.A, "account list", 0, "ann@bücher.test")
}
