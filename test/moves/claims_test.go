package moves_test

import (
	"bufio"
	"errors"
	"net/http"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/must"
)

func (s *scene) awaitStatus(i int, words string) {
	s.t.Helper()
	must.Eventually(s.t, func() error {
		status, _ := s.fleet.Run(s.ctx, "", "status", "--config", s.fleet.Pairs[i].A.ConfigFile) // it is critical
		if !strings.HasPrefix(status, "CRITICAL") || strings.Count(status, words) < 2 {
			return errors.New(status)
		}
		return nil
	})
}

func (s *scene) awaitService(i int) {
	s.t.Helper()
	s.eventually("the account's INBOX", func() bool { return s.command(i, "EXAMINE INBOX") == nil })
}

// Bug T10. The second pair is down while --assume takes the account from it, and while a restore gives it back.
func TestAPairThatSleptThroughARestoreServesNoOutdatedCopy(t *testing.T) {
	s := newScene(t)
	last, outdated := s.fleet.Pairs[0], s.fleet.Pairs[1]
	s.abandon(1)
	s.must(errors.Join(last.Stop(), outdated.Stop(), s.fleet.SnapshotDirectory()))
	s.refreeze()
	s.run("account", "move", "--assume", s.account, fleet.PairName(0))
	s.must(last.Start(s.ctx))
	s.arrives(s.account, 0)
	s.eventually("the end of the seal", func() bool { return strings.Contains(last.A.Log()+last.B.Log(), "lifted the seal") })
	s.deliver(a)
	s.must(errors.Join(last.Stop(), s.fleet.RestoreDirectory(), outdated.Start(s.ctx)))
	refuses := func(when string) {
		t.Helper()
		if s.command(1, "EXAMINE INBOX") == nil {
			t.Fatalf("%s the pair shows an INBOX that lacks the latest mail, and will give its UID to other mail", when)
		}
	}
	if !strings.Contains(outdated.A.Log(), "without word from the directory") { // it then works from its copy
		refuses("at its start")
	}
	s.awaitStatus(1, "it waits for "+fleet.PairName(0))
	refuses("before the other has reported,")

	s.must(last.Start(s.ctx))
	s.awaitStatus(1, "a pair has a mailbox of it")
	refuses("after the other's claim")
	s.must(outdated.Stop())
	s.fleet.StopDirectory()
	s.must(outdated.Start(s.ctx))
	refuses("after a start without the directory")

	s.must(s.fleet.StartDirectory())
	s.run("pair", "reclaim", fleet.PairName(0))
	s.awaitService(0)
}

func TestAfterARestoreOnlyAPairThatSleptWaitsForTheOthers(t *testing.T) {
	s := newScene(t)
	s.deliver(a)
	restoreWhileBothAreDown := func() {
		s.must(errors.Join(s.fleet.Pairs[0].Stop(), s.fleet.Pairs[1].Stop(), s.fleet.SnapshotDirectory(), s.fleet.RestoreDirectory(), s.fleet.Pairs[0].Start(s.ctx)))
		s.awaitStatus(0, "it waits for "+fleet.PairName(1))
	}
	restoreWhileBothAreDown()
	s.must(s.fleet.Pairs[1].Start(s.ctx))
	s.awaitService(0)

	restoreWhileBothAreDown()
	s.run("pair", "excuse", fleet.PairName(1))
	s.awaitService(0)

	s.must(errors.Join(s.fleet.SnapshotDirectory(), s.fleet.RestoreDirectory()))
	s.run("account", "set", s.account, "--messages", "123456789")
	s.awaitInCopy(s.fleet.Pairs[0].A, "123456789")
	s.must(s.command(0, "EXAMINE INBOX"))
}

// Bug FL6.
func TestASideThatSleptThroughARestoreIsALastResort(t *testing.T) {
	s := newScene(t)
	p := s.fleet.Pairs[0]
	s.must(errors.Join(s.fleet.Pairs[1].Stop(), p.B.Stop(), s.fleet.SnapshotDirectory(), s.fleet.RestoreDirectory(), p.B.Start(), p.B.WaitReady(s.ctx)))
	awaitWord := func(words string) {
		s.eventually(words, func() bool {
			response := must.Get(http.Get("http://" + p.B.Admin + "/readyz?own&follow"))(t)
			defer response.Body.Close()
			return strings.HasPrefix(must.Get(bufio.NewReader(response.Body).ReadString('\n'))(t), words)
		})
	}
	awaitWord("ready as a last resort")
	s.run("pair", "excuse", fleet.PairName(1))
	awaitWord("ready, linked")
}

// Bug FL11.
func TestEraseFindsTheCopyOfAMoveThatARestoreHasForgotten(t *testing.T) {
	s := newScene(t)
	private := s.deliver(a).Bytes
	s.must(s.fleet.SnapshotDirectory())
	s.stallOnceCopied()
	other := s.fleet.Pairs[1]
	s.must(errors.Join(other.Stop(), s.fleet.RestoreDirectory()))
	s.run("account", "remove", s.account)
	s.must(other.Start(s.ctx))
	s.eventually("the warning", func() bool {
		status, _ := s.fleet.Run(s.ctx, "", "status", "--config", other.A.ConfigFile) // a warning makes it fail
		return strings.Contains(status, s.account+": it has been removed, and this pair still has a copy")
	})
	if !s.exports(1, private) {
		t.Fatal("the move has left no copy")
	}
	s.run("account", "erase", s.account)
	if s.exports(1, private) {
		t.Error("the copy has outlasted the erasure")
	}
}

// Bug RZ1.
func TestANewAppPasswordNamesTheSidesThatHaveNotHeardOfIt(t *testing.T) {
	s := newScene(t)
	s.must(s.fleet.Pairs[0].B.Stop())
	out := string(must.Get(s.fleet.Command(s.ctx, "account", "app-password", "add", s.account, "phone").CombinedOutput())(t))
	if !strings.Contains(out, "side b of pair "+fleet.PairName(0)+".") {
		t.Errorf("the command says: %s", out)
	}
}

// Bug KN16.
func TestALockNamesTheSidesThatHaveNotHeardOfIt(t *testing.T) {
	s := newScene(t)
	awaitOutput := func(fits func(string) bool) {
		must.Eventually(t, func() error {
			out := string(must.Get(s.fleet.Command(s.ctx, "account", "lock", s.account, "--config", s.fleet.Pairs[0].A.ConfigFile).CombinedOutput())(t))
			if !fits(out) {
				return errors.New("the command says: " + out)
			}
			return nil
		})
	}
	awaitOutput(func(out string) bool { return out == "" })
	s.must(s.fleet.Pairs[0].B.Stop())
	awaitOutput(func(out string) bool {
		return strings.Contains(out, "no word from side b of pair "+fleet.PairName(0)+".")
	})
}
