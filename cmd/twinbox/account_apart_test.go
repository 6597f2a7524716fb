package main

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/auth"
	"twinbox.dev/twinbox/internal/frontend/roster"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugK7UnknownNamesBounceAgainOnceThePeerIsDeclaredGone(t *testing.T) {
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

func TestBugF10AnAliasIsDeferredForAsLongAsEitherSideMayHaveIt(t *testing.T) {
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

func TestBugF14AnAliasOrAMissingLineComesBeforeAnothersDetail(t *testing.T) {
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

func TestBugF8ALineThatComesBackWithoutItsKeyTakesNoMail(t *testing.T) {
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

func TestBugK13NoCommandOnTheOtherSideUndoesAPasswordOrAShutOutMember(t *testing.T) {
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
				p.account(p.A, "", line)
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

func TestBugL13ARenamedAccountsNameIsFreeOnceBothSidesHaveHeard(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	awaitAnswer(t, p.A, "nobody@x", 550)
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "rename first@x second@x")
	expect(t, p.A, "account add first@x --members second@x", 1, "has not heard")
	p.Wire.Heal()
	awaitLink(t, p.Pair)
	p.account(p.A, "new", "add first@x")
	answers(t, p.B, "first@x", 250)
	if got := inbox(p.B.IMAP, "first@x", "new"); got != 1 {
		t.Errorf("the new owner has %d messages, want 1", got)
	}
}

func TestBugL19ALonePairsNewOwnerHasHigherUIDValiditiesAfterARename(t *testing.T) {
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
	p.account(p.A, "n", "add first@x")
	if text := string(must.Get(os.ReadFile(p.file(p.A)))(t)); !strings.Contains(text, "key=first@x*7") {
		t.Errorf("the new owner's key doesn't follow the servers' note:\n%s", text)
	}
}

// reuseApart removes first@x and gives the name out again on side a, by a clock that is so far ahead, and has side b take its mail.
func reuseApart(t *testing.T, ahead time.Duration) twoFiles {
	p := startTwoFiles(t, "")
	must.Succeed(t, p.A.Stop())
	clock := time.Now().Add(ahead)
	fakeclock.Test(t, func(t *testing.T) {
		time.Sleep(time.Until(clock))
		files := roster.Files{Accounts: p.file(p.A)}
		must.Succeed(t, errors.Join(files.Remove("first@x"), files.Add(auth.Record{Account: auth.Account{Name: "first@x"}}, "")))
	})
	answers(t, p.B, "first@x", 250)
	p.start(p.A)
	return p
}

func TestBugL13MailInTheVerySecondOfAReuseIsNoticed(t *testing.T) {
	p := reuseApart(t, 0)
	p.awaitWarning(p.A, "took mail for the name's new owner")
}

func TestBugL13MailForANewOwnerIsNoticedWhateverTheClocksSay(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	p := reuseApart(t, time.Hour)
	must.Await(t, "the keeper has read the old account", func() bool {
		removed, _ := roster.Files{Accounts: p.file(p.A)}.Removed()
		return len(removed) == 1 && removed[0].Seen != 0
	})
	p.account(p.A, "o", "add other@x") // each command has both sides make a pass
	expect(t, p.A, "status", 1, "took mail for the name's new owner")
}

func TestBugF14AnAddressThatWasAddedWhileApartIsNotTakenForADetail(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	p := startTwoFiles(t, "")
	pairtest.Part(t, p.Pair)
	p.account(p.A, "l", "add first+last@x")
	answers(t, p.B, "first+last@x", 451)
}
