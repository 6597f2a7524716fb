package main

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/accounts/roster"
	"twinbox.dev/twinbox/internal/lab/fakeclock"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/ops/admin"
	"twinbox.dev/twinbox/internal/ops/status"
)

// expectKept checks that a key's one message is warned of, can be exported, and goes with the next erase.
func (p twoFiles) expectKept(name string) {
	p.t.Helper()
	p.awaitWarning(p.A, "nothing is erased")
	expect(p.t, p.A, "export --key "+name+" "+name+" "+p.t.TempDir(), 0, "Wrote 1 message")
	p.account(p.A, "", "erase "+name)
	awaitStatus(p.t, p.A, "the warning has gone", func(p status.Pair) bool { return p.Health == status.OK })
}

// Bug Q6.
func TestMailOfARestoredAccountOutlastsAnEraseThatItsSideHadNotHeardOf(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"a", "b"} { // one is the account's home
		t.Run("restored on "+name, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			restores, erases := p.Servers()[side], p.Servers()[1-side]
			p.account(p.A, "", "remove first@x")
			pairtest.Part(t, p.Pair)
			p.eraseUnasked(erases)
			p.unasked(restores, "", "restore first@x")
			answers(t, restores, "first@x", 250)
			p.Wire.Heal()
			p.expectKept("first@x")
		})
	}
}

// replaceMachine leaves a side only its configuration and its account file, as the runbook does.
func (p twoFiles) replaceMachine(s *pair.Server) {
	s.Kill()
	must.Succeed(p.t, errors.Join(s.Wipe(), os.Remove(p.file(s)+".history")))
	for _, file := range must.Get(filepath.Glob(s.Witness + "*"))(p.t) {
		must.Succeed(p.t, os.RemoveAll(file))
	}
}

// Bug Q6. A new machine doesn't know who has had a name, and so gives the first owner's key again.
func TestMailOfAnAccountThatANewMachineAddedOutlastsItsNamesakesErasure(t *testing.T) {
	t.Parallel()
	for side, name := range []string{"a", "b"} {
		t.Run("added on "+name, func(t *testing.T) {
			t.Parallel()
			p := startTwoFiles(t, "")
			s := p.Servers()[side]
			p.account(p.A, "o", "add other@x")
			p.account(p.A, "", "remove first@x")
			p.account(p.A, "", "erase first@x")
			pairtest.Part(t, p.Pair)
			p.replaceMachine(s)
			p.account(s, "new", "add first@x")
			must.Succeed(t, errors.Join(s.Start(), s.WaitReady(t.Context())))
			expect(t, s, "resume --yes", 0)
			answers(t, s, "first@x", 250)
			p.admit(p.Servers()[1-side])
			p.expectKept("first@x")
		})
	}
}

// Bug Q6.
func TestMailOutlastsANamesakesErasureWhateverTheNewMachinesClock(t *testing.T) {
	t.Parallel()
	p := newTwoFiles(t, "")
	p.write(p.A, "")
	p.write(p.B, "")
	p.start(p.A, p.B)
	p.account(p.A, "o", "add first@x")
	p.account(p.A, "", "remove first@x")
	p.account(p.A, "", "erase first@x")
	pairtest.Part(t, p.Pair)
	p.replaceMachine(p.B)
	p.addByASlowClock(p.B)
	start(t, p.B)
	expect(t, p.B, "resume --yes", 0)
	answers(t, p.B, "first@x", 250)
	p.admit(p.A)
	p.expectKept("first@x")
}

// Bug Q6.
func TestWhatAClientStoredOutlastsAnEraseThatItsSideHadNotHeardOf(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "", "remove first@x")
	pairtest.Part(t, p.Pair)
	p.eraseUnasked(p.A)
	p.unasked(p.B, "", "restore first@x")
	c, _ := session(t, p.B, "first@x", "first")
	must.Get(c.Append("INBOX", "", []byte("Subject: a draft\r\n\r\n")))(t)
	p.Wire.Heal()
	p.expectKept("first@x")
}

// Bug Q6. The erasing side's restore is the later one, so the other's passes for one that it knew of.
func TestMailOutlastsAnEraseByASideThatHadRestoredTheAccountToo(t *testing.T) {
	p := startTwoFiles(t, "")
	p.account(p.A, "", "remove first@x")
	pairtest.Part(t, p.Pair)
	p.unasked(p.B, "", "restore first@x")
	p.unasked(p.A, "", "restore first@x")
	p.account(p.A, "", "remove first@x")
	p.eraseUnasked(p.A)
	answers(t, p.B, "first@x", 250)
	p.meetAgain()
	awaitStatus(t, p.A, "the warning, or the erasure", func(s status.Pair) bool {
		return strings.Contains(p.A.Log()+p.B.Log(), "action=erase account=first@x key=") ||
			slices.ContainsFunc(s.Problems, func(x status.Problem) bool { return strings.Contains(x.Text, "nothing is erased") })
	})
	awaitStatus(t, p.A, "the sides agree", func(s status.Pair) bool { return s.Sides[0].Backlog.Accounts+s.Sides[1].Backlog.Accounts == 0 })
	expect(t, p.B, "export --key first@x first@x "+t.TempDir(), 0, "Wrote 1 message")
}

// Bug Q6. The mail comes after the erasure, so no order of these commands on one server would have taken it.
func TestMailOutlastsAnEraseThoughItsOwnSideHasRemovedTheAccountAgain(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	p.account(p.A, "", "remove first@x")
	pairtest.Part(t, p.Pair)
	p.unasked(p.B, "", "restore first@x")
	p.unasked(p.A, "", "restore first@x")
	p.account(p.A, "", "remove first@x")
	p.eraseUnasked(p.A)
	answers(t, p.B, "first@x", 250)
	p.account(p.B, "", "remove first@x")
	p.Wire.Heal()
	p.expectKept("first@x")
}

// Bug O3. A removal is dated by the clock of whoever runs the command, and both servers count keep_removed from that date. So one clock that is
// behind, for that moment, has the mail erased as soon as the clocks are right, and `account restore` can't bring it back.
func TestARemovalByAClockThatWasBehindCanBeUndone(t *testing.T) {
	for name, behind := range map[string]time.Duration{"control: the clock is right": 0, "the clock is 40 days behind": 40 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			p := startTwoFiles(t, "")
			answers(t, p.A, "first@x", 250)
			awaitCalm(t, p.Pair)

			// What `twinbox account remove` does on a. Its server starts once the clock has been set.
			must.Succeed(t, p.A.Stop())
			clock := time.Now().Add(-behind)
			fakeclock.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(clock))
				must.Succeed(t, roster.Files{Accounts: p.file(p.A)}.Remove("first@x"))
			})
			p.start(p.A)
			time.Sleep(5 * time.Second)

			expect(t, p.A, "account restore first@x", 0)
			if got := inbox(p.B.IMAP, "first@x", "first"); got != 1 {
				t.Errorf("five seconds after its removal, with keep_removed at 30 days, the account's mail can't be had back")
			}
		})
	}
}

// Bug Q6.
func TestMailThatALoneSideTookAfterARemovalIsNamedBeforeItIsErased(t *testing.T) {
	t.Parallel()
	p := startTwoFiles(t, "")
	answers(t, p.B, "first@x", 250)
	pairtest.Part(t, p.Pair)
	p.account(p.A, "", "remove first@x")
	must.Succeed(t, deliver(p.B.LMTP, "first@x", "late"))
	p.meetAgain()
	must.Await(t, "status to warn", func() bool {
		out, _ := command(t, "status", "--config", p.A.ConfigFile).CombinedOutput()
		return strings.Contains(string(out), "has mail that no account has")
	})
	expect(t, p.A, "account erase first@x", 0, "may have come after first@x had been removed")
}

// Bug KN17.
func TestErasedMailLeavesEveryFile(t *testing.T) {
	t.Parallel()
	const secret = "7f3c9a1e5b8d4026"
	p, ann := startWithMail(t, "", secret)
	for i := range 30 {
		must.Succeed(t, deliver(p.A.LMTP, pair.User(1), strconv.Itoa(i)))
	}
	holders := func() (paths []string) {
		for _, s := range p.Servers() {
			for _, path := range must.Get(filepath.Glob(filepath.Join(s.Data, "*", "*")))(t) {
				if data, _ := os.ReadFile(path); bytes.Contains(data, []byte(secret)) { // it may be a folder, or have just gone
					paths = append(paths, path)
				}
			}
		}
		return paths
	}
	for _, s := range p.Servers() {
		imapSession(t, s, ann, "SELECT INBOX", "FETCH 1 ENVELOPE")
	}
	must.Await(t, "the bodies and the metadata to have it", func() bool { return len(holders()) >= 3 })
	must.Succeed(t, p.B.Stop()) // which puts its subject in a table
	start(t, p.B)
	awaitInStep(t, p)
	expect(t, p.A, "account remove "+ann, 0)
	expect(t, p.A, "account erase "+ann, 0)
	pending := func(p status.Pair) bool { return p.Sides[0].Finds("erasure") || p.Sides[1].Finds("erasure") }
	awaitStatus(t, p.A, "both sides have it pending", func(p status.Pair) bool { return p.Sides[0].Finds("erasure") && p.Sides[1].Finds("erasure") })
	for deadline := time.Now().Add(3 * time.Minute); ; time.Sleep(time.Second) {
		now := must.Get(admin.Client{Address: p.A.Admin}.Status(t.Context()))(t)
		if now.Health == status.OK && !pending(now) {
			break
		} else if time.Now().After(deadline) {
			t.Fatalf("status says %v, and it is in %q", now.Notes, holders())
		}
	}
	if left := holders(); len(left) > 0 {
		t.Fatalf("the erasure is no longer pending, but it is still in %q", left)
	}
	expectFolders(t, p, pair.User(1), map[string]uint32{"INBOX": 30})
	p.A.Kill()
	start(t, p.A)
	awaitInStep(t, p)
	expect(t, p.A, "verify", 0, "0 bodies repaired(?s:.*)0 bodies repaired")
	expect(t, p.A, "status", 0)
}
