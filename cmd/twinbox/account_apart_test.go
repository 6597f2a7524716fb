package main

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/status"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug K7.
func TestUnknownNamesBounceAgainOnceThePeerIsDeclaredGone(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	awaitAnswer(t, p.A, "nobody@x", 550)
	pairtest.Part(t, p.Pair)
	p.B.Kill()
	answers(t, p.A, "nobody@x", 451)
	answers(t, p.A, "nobody+Lists@x", 451)
	answers(t, p.A, "first+Lists@x", 250)
	c := must.Get(client.DialIMAP(p.A.IMAP, patience))(t)
	defer c.Close()
	if err := c.Login("nobody@x", "guess"); err == nil || !strings.Contains(err.Error(), "AUTHENTICATIONFAILED") {
		t.Errorf("a login tells which names exist: %v", err)
	}
	must.Succeed(t, c.Login("first@x", "first"))

	expect(t, p.A, "declare-gone --yes", 0)
	awaitAnswer(t, p.A, "nobody@x", 550)
	p.account(p.A, "", "rename ann@x anne@x")
	p.account(p.A, "n", "add ann@x") // there is no peer to wait for
}

// Bug F10.
func TestAnAliasIsDeferredForAsLongAsEitherSideMayHaveIt(t *testing.T) {
	t.Parallel()
	const plain, aliased = firstLine + "ann@x:{PLAIN}a\n", firstLine + "ann@x:{PLAIN}a::::::aliases=sales@x\n"
	p := startTwoFiles(t, "")
	both := func(text string) {
		p.write(p.A, text)
		p.write(p.B, text)
	}
	p.write(p.A, aliased)
	p.write(p.B, plain)
	answers(t, p.B, "sales@x", 451)
	both(plain)
	awaitAnswer(t, p.B, "sales@x", 550)

	both(aliased)
	p.account(p.A, "o", "add other@x") // both sides review their files
	must.Succeed(t, p.Stop())
	both(firstLine)
	p.start(p.A, p.B)
	awaitAnswer(t, p.B, "nobody@x", 550)
	answers(t, p.B, "sales@x", 451)
	p.account(p.A, "", "remove ann@x")
	awaitAnswer(t, p.B, "sales@x", 550)
}

// Bug F14.
func TestAnAliasOrAMissingLineComesBeforeAnothersDetail(t *testing.T) {
	t.Parallel()
	const lines = firstLine + "carl@x:{PLAIN}c::::::aliases=first+sales@x\n"
	p := newTwoFiles(t, "")
	for _, s := range p.Servers() {
		p.write(s, lines+"first+last@x:{PLAIN}l\n")
	}
	p.start(p.A, p.B)
	answers(t, p.A, "First+Sales@x", 250)
	p.write(p.A, lines)
	p.awaitWarning(p.A, "missing from this side's account file")
	answers(t, p.A, "first+last@x", 451)
	if carl, first := inbox(p.A.IMAP, "carl@x", "c"), inbox(p.A.IMAP, "first@x", "first"); carl != 1 || first != 0 {
		t.Errorf("Carl has %d messages, want 1, and the other %d, want none", carl, first)
	}
}

// Bug F14.
func TestAnAddressWhoseLineHasJustGoneMissingIsNotTakenForADetail(t *testing.T) {
	t.Parallel()
	const lines = firstLine + "carl@x:{PLAIN}c::::::aliases=first+sales@x\n"
	p := newTwoFiles(t, "")
	p.write(p.A, lines)
	p.write(p.B, lines)
	p.start(p.A, p.B)
	for i := range 5 { // a review may happen to come first
		p.write(p.A, lines)
		p.account(p.A, "", fmt.Sprintf("set first@x --quota %dGiB", i+1)) // which makes one
		p.write(p.A, firstLine)
		time.Sleep(20 * time.Millisecond)
		answers(t, p.A, "first+sales@x", 451)
	}
}

// Bug F8.
func TestALineThatComesBackWithoutItsKeyTakesNoMail(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	p.account(p.A, "", "rename ann@x anne@x")
	for range 3 { // a review may happen to come first
		p.write(p.A, firstLine)
		p.awaitWarning(p.A, "missing from this side's account file")
		p.write(p.A, firstLine+"anne@x:{PLAIN}a\n")
		time.Sleep(20 * time.Millisecond)
		answers(t, p.A, "anne@x", 451)
		p.awaitWarning(p.A, "a key= that no command gave")
	}
}

// Bug K13.
func TestNoCommandOnTheOtherSideUndoesAPasswordOrAShutOutMember(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct{ apart, later []string }{
		"renamed and back":       {apart: []string{"rename ann@x anne@x", "rename anne@x ann@x"}},
		"removed and restored":   {apart: []string{"remove ann@x", "restore ann@x"}},
		"restored after meeting": {apart: []string{"remove ann@x"}, later: []string{"restore ann@x"}},
		"the mailbox is renamed": {apart: []string{"rename team@x crew@x"}, later: []string{"rename crew@x team@x"}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			p.account(p.A, "old", "add ann@x")
			p.account(p.A, "", "add team@x --members first@x,ann@x")
			pairtest.Part(t, p.Pair)
			for _, line := range c.apart {
				p.unasked(p.A, "", line)
			}
			p.account(p.B, "new", "passwd ann@x")
			p.account(p.B, "", "set team@x --remove-member first@x")
			p.Wire.Heal()
			awaitLink(t, p.Pair)
			for _, line := range append([]string{"set first@x --quota 1GiB"}, c.later...) { // the first has both sides follow
				p.account(p.A, "", line)
			}
			for _, s := range p.Servers() {
				must.Await(t, "the new password works", func() bool { return inbox(s.IMAP, "ann@x", "new") == 0 })
				expect(t, s, "account list team@x", 0, "shared by ann@x\n")
			}
			awaitCalm(t, p.Pair)
		})
	}
}

// Bug L13.
func TestARenamedAccountsNameIsFreeOnceBothSidesHaveHeard(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	awaitAnswer(t, p.A, "nobody@x", 550)
	pairtest.Part(t, p.Pair)
	p.unasked(p.A, "", "rename first@x second@x")
	expect(t, p.A, "account add first@x --members second@x", 1, "has not heard")
	p.Wire.Heal()
	awaitLink(t, p.Pair)
	p.account(p.A, "new", "add first@x")
	answers(t, p.B, "first@x", 250)
	if got := inbox(p.B.IMAP, "first@x", "new"); got != 1 {
		t.Errorf("the new owner has %d messages, want 1", got)
	}
}

// Bug L19.
func TestALonePairsNewOwnerHasHigherUIDValiditiesAfterARename(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "", "rename first@x second@x")
	// A server's word, as it would be after an import of folders with high UIDVALIDITYs.
	must.Await(t, "the rename is confirmed", func() bool {
		history, _ := os.ReadFile(p.file(p.A) + ".history")
		return strings.Contains(string(history), `"next":1`)
	})
	must.Succeed(t, p.Stop())
	for _, s := range []*pair.Server{p.A, p.B} {
		path := p.file(s) + ".history"
		history, err := os.ReadFile(path)
		must.Succeed(t, errors.Join(err, os.WriteFile(path, []byte(strings.Replace(string(history), `"next":1`, `"next":7`, 1)), 0o600)))
	}
	p.account(p.A, "new", "passwd second@x")
	p.unasked(p.A, "n", "add first@x")
	if text := string(must.Get(os.ReadFile(p.file(p.A)))(t)); !strings.Contains(text, "key=first@x*7") {
		t.Errorf("the new owner's key doesn't follow the servers' note:\n%s", text)
	}
}

// reuse stops side a, removes first@x and gives the name out again there, by a clock that is so far ahead, and has side b take its mail.
func (p twoFiles) reuse(ahead time.Duration) {
	must.Succeed(p.t, p.A.Stop())
	clock := time.Now().Add(ahead)
	fakeclock.Test(p.t, func(t *testing.T) {
		time.Sleep(time.Until(clock))
		files := roster.Files{Accounts: p.file(p.A)}
		must.Succeed(t, errors.Join(files.Remove("first@x"), files.Add(auth.Record{Account: auth.Account{Name: "first@x"}}, "")))
	})
	answers(p.t, p.B, "first@x", 250)
}

func reuseApart(t *testing.T, ahead time.Duration) twoFiles {
	p := startTwoFiles(t, "")
	p.reuse(ahead)
	p.start(p.A)
	return p
}

// Bug L13.
func TestMailInTheVerySecondOfAReuseIsNoticed(t *testing.T) {
	p := reuseApart(t, 0)
	p.awaitWarning(p.A, "took mail for the name's new owner")
}

// Bug L13.
func TestMailForANewOwnerIsNoticedWhateverTheClocksSay(t *testing.T) {
	p := reuseApart(t, time.Hour)
	must.Await(t, "the keeper has read the old account", func() bool {
		removed, _ := roster.Files{Accounts: p.file(p.A)}.Removed()
		return len(removed) == 1 && removed[0].Seen != 0
	})
	p.account(p.A, "o", "add other@x") // each command has both sides make a pass
	expect(t, p.A, "status", 1, "took mail for the name's new owner")
}

// Bug L13. The side that takes the mail is started again before the two meet, and the new owner is renamed, which hides the reuse's date.
func TestStrayMailIsKeptThroughARestartARenameAndAnErase(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	awaitAnswer(t, p.B, "nobody@x", 550)
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "remove first@x")
	p.unasked(p.A, "new", "add first@x")
	answers(t, p.B, "first@x", 250)
	answers(t, p.B, "nobody@x", 451)
	p.unasked(p.A, "", "rename first@x second@x")
	p.eraseUnasked(p.A)
	p.B.Kill()
	p.Wire.Heal()
	p.start(p.B)
	p.awaitWarning(p.A, "took mail for the name's new owner")
	expect(t, p.A, "export --key first@x first@x "+t.TempDir(), 0, "Wrote 1 message")
}

// Bug L13.
func TestMailFromBeforeASideWasDownIsNoStray(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	answers(t, p.B, "first@x", 250)
	awaitCalm(t, p.Pair)
	must.Succeed(t, p.B.Stop())
	p.account(p.A, "", "remove first@x")
	p.start(p.B)
	p.account(p.A, "new", "add first@x")
	expect(t, p.A, "account erase first@x", 0, "^Erased the mail")
}

// Bug L13. A machine that has been replaced never hears of the reuse, and so notes nothing.
func TestAReplacedMachinesMailIsNoticedWhateverTheClocksSay(t *testing.T) {
	p := startTwoFiles(t, quickLease)
	p.reuse(time.Hour)
	p.B.Kill()
	old := pairtest.CloneB(t, p.Pair, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness)))
	p.start(p.A, p.B)
	start(t, old)
	awaitStatus(t, old, "it has handed over", func(p status.Pair) bool { return p.Sides[1].Replaced && p.Sides[1].Backlog.Changes == 0 })
	expect(t, p.A, "export --key first@x first@x "+t.TempDir(), 0, "Wrote 1 message")
	p.account(p.A, "o", "add other@x") // each command has both sides make a pass
	expect(t, p.A, "status", 1, "took mail for the name's new owner")
}

// Bug L13. The old account has been erased, and the new owner renamed, by the time that the machine boots again.
func TestAReplacedMachinesMailOutlastsAnEarlierErase(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, quickLease)
	awaitAnswer(t, p.B, "nobody@x", 550)
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "remove first@x")
	p.unasked(p.A, "new", "add first@x")
	answers(t, p.B, "first@x", 250)
	p.unasked(p.A, "", "rename first@x second@x")
	p.B.Kill()
	old := pairtest.CloneB(t, p.Pair, quickLease)
	must.Succeed(t, errors.Join(p.B.Wipe(), os.Remove(p.B.Witness), p.B.WipeStandIn()))
	p.Wire.Heal()
	p.start(p.B)
	awaitCalm(t, p.Pair)
	p.account(p.A, "", "erase first@x")

	start(t, old)
	p.awaitWarning(p.A, "took mail for the name's new owner")
	awaitStatus(t, old, "it has handed over", func(p status.Pair) bool { return p.Sides[1].HandedOver })
	expect(t, p.A, "export --key first@x first@x "+t.TempDir(), 0, "Wrote 1 message")
	p.account(p.A, "", "erase first@x")
	awaitStatus(t, p.A, "the warning has gone", func(p status.Pair) bool { return p.Health == status.OK })
}

// Bug L13.
func TestNamingTheConfiguredFileSkipsNoCheck(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "remove first@x --file "+p.file(p.A))
	expect(t, p.A, "account add first@x --members second@x --file "+p.file(p.A), 1, "has not heard")
}

// Bug F14.
func TestAnAddressThatWasAddedWhileApartIsNotTakenForADetail(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "a", "add ann@x")
	p.account(p.A, "o", "add first+old@x")
	p.account(p.A, "", "remove first+old@x")
	pairtest.Part(t, p.Pair)
	for _, line := range []string{"add first+last@x --members ann@x", "rename ann@x first+last@x", "restore first+old@x"} {
		expect(t, p.A, "account "+line, 1, "when the sides are linked")
	}
	add := command(t, "account", "add", "first+last@x", "--scheme", "SSHA", "--config", p.A.ConfigFile)
	add.Stdin = strings.NewReader("l\n")
	if out, err := add.CombinedOutput(); err == nil || !strings.Contains(string(out), "when the sides are linked") {
		t.Errorf("adding an account with a password gave %v: %s", err, out)
	}
	if list := p.account(p.A, "", "list"); strings.Contains(list, "+") {
		t.Errorf("side a has an address that side b would take for a detail:\n%s", list)
	}
	answers(t, p.B, "first+Lists@x", 250)

	p.B.Kill()
	expect(t, p.A, "declare-gone --yes", 0)
	p.account(p.A, "l", "add first+last@x")
}

// Bug F14.
func TestASideThatHasJustStartedAsksItsPeerBeforeItTakesADetail(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	must.Succeed(t, p.B.Stop())
	p.write(p.A, firstLine+"first+last@x:{PLAIN}l\n")
	p.Wire.SetDelay(5 * time.Millisecond)
	began := time.Now()
	must.Succeed(t, p.B.Start())
	var err error
	must.Await(t, "side b answers", func() bool {
		err = deliver(p.B.LMTP, "first+last@x", "hello")
		return err == nil || errors.As(err, new(client.Reply))
	})
	if err == nil && time.Since(began) < time.Second { // the peer is given no longer
		t.Error("side b has filed another account's mail as a detail")
	}
}

// A limit (F14): no command is asked, and side b can't tell the address from a detail, which it must take while apart.
func TestAnAddressWrittenInOnOneSideIsADetailOnTheOtherUntilTheyMeet(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	pairtest.Part(t, p.Pair)
	p.write(p.A, firstLine+"first+last@x:{PLAIN}l\n")
	answers(t, p.B, "nobody@x", 451) // so a round has failed
	answers(t, p.B, "first+Lists@x", 250)
	answers(t, p.B, "first+last@x", 250)

	p.Wire.Heal()
	must.Await(t, "side b logs the address", func() bool { return strings.Contains(p.B.Log(), "address=first+last@x") })
	if strings.Contains(p.B.Log(), "address=first+lists@x") {
		t.Error("it names a true detail too")
	}
	answers(t, p.B, "first+last@x", 451)
	if first, last := inbox(p.A.IMAP, "first@x", "first"), inbox(p.A.IMAP, "first+last@x", "l"); first != 2 || last != 0 {
		t.Errorf("first@x has %d messages, want 2, and first+last@x %d, want none", first, last)
	}
}
