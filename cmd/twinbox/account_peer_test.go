package main

import (
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// refusesApart checks that each command says that it needs the peer, and changes nothing.
func (p twoFiles) refusesApart(s *pair.Server, lines ...string) {
	p.t.Helper()
	accounts := func() string {
		return string(must.Get(os.ReadFile(p.file(s)))(p.t)) + p.account(s, "", "list --removed")
	}
	before := accounts()
	for _, line := range lines {
		expect(p.t, s, "account "+line, 1, "is unchanged", "when the sides are linked", "declare-gone")
	}
	if after := accounts(); after != before {
		p.t.Errorf("the accounts were\n%sand are now\n%s", before, after)
	}
}

// Bugs Q16 and F2.
func TestCommandsThatDecideWhoseANameIsNeedThePeer(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, firstLine+"ann@x:{PLAIN}a\nbob@x:{PLAIN}b\ncy@x:{PLAIN}c::::::aliases=sales@x\n")
	}
	p.start(p.A, p.B)
	awaitCalm(t, p.Pair)
	p.account(p.A, "", "remove ann@x")
	p.account(p.B, "", "rename bob@x rob@x")
	lines := []string{"rename cy@x si@x", "restore ann@x", "add bob@x --members first@x", "add sales@x --members first@x",
		"add ann@x --members first@x", "accept ann@x", "erase ann@x"}

	pairtest.Part(t, p.Pair)
	p.refusesApart(p.A, lines...)
	p.refusesApart(p.B, lines...)
	expect(t, p.A, "account erase ann@x --dry-run", 0, "Would erase")
	p.B.Kill()
	p.refusesApart(p.B, lines...)

	expect(t, p.A, "declare-gone --yes", 0)
	for _, line := range lines[:4] {
		p.account(p.A, "", line)
	}
	if inbox(p.A.IMAP, "si@x", "c")+inbox(p.A.IMAP, "ann@x", "a")+inbox(p.A.IMAP, "bob@x*first@x", "first") != 0 {
		t.Error("an account that was renamed, restored or added can't be opened")
	}
}

func TestASideThatIsApartAddsRemovesAndUndoesItsOwnRemoval(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	answers(t, p.A, "first@x", 250)
	pairtest.Part(t, p.Pair)
	p.account(p.A, "a", "add ann@x")
	p.account(p.A, "next", "passwd first@x")
	p.account(p.A, "", "remove first@x")
	p.refusesApart(p.A, "add first@x --members ann@x", "erase first@x")
	p.account(p.A, "", "restore first@x")
	p.meetAgain()
	awaitCalm(t, p.Pair)
	if first, ann := inbox(p.B.IMAP, "first@x", "next"), inbox(p.B.IMAP, "ann@x", "a"); first != 1 || ann != 0 {
		t.Errorf("side b shows %d and %d messages, want 1 and 0", first, ann)
	}
}

// Bug Q7.
func TestAMachineThatHasNeverLinkedAddsButRemovesNothing(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	answers(t, p.A, "first@x", 250)
	p.account(p.A, "", "rename first@x second@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	p.refusesApart(p.B, "remove second@x", "add first@x --members second@x")
	p.write(p.B, "# nobody yet\n")
	p.account(p.B, "new", "add first@x")
	start(t, p.B)
	p.refusesApart(p.B, "remove first@x", "rename first@x third@x")
	p.meetByAdmission()
	if got := inbox(p.B.IMAP, "second@x", "first"); got != 1 {
		t.Errorf("the name's earlier owner has %d messages, want 1", got)
	}
	p.account(p.B, "", "remove second@x")
}

// Bug Q50, which is a limit: the side that was declared gone can't know that the name has changed hands.
func TestASideThatWasDeclaredGoneLogsWhoseMailItMayHaveMisfiled(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	p.account(p.A, "", "rename ann@x anne@x")
	p.account(p.A, "new", "add ann@x")
	pairtest.Part(t, p.Pair)
	expect(t, p.A, "declare-gone --yes", 0)
	p.account(p.A, "", "rename first@x second@x")
	p.account(p.A, "new", "add first@x")
	p.account(p.A, "", "rename anne@x annie@x")
	answers(t, p.B, "first@x", 250)
	p.meetAgain()
	must.Await(t, "the line in the log", func() bool { return strings.Contains(p.B.Log(), "name=first@x earlier_owner=second@x") })
	if strings.Contains(p.A.Log()+p.B.Log(), "earlier_owner=ann") {
		t.Error("a log names an account whose mail no side can have mistaken")
	}
	if got := inbox(p.A.IMAP, "second@x", "first"); got != 1 {
		t.Errorf("the earlier owner has %d messages, want the one that the log tells of", got)
	}
}
