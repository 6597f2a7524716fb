package faults_test

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/watch"
	"twinbox.dev/twinbox/internal/support/client"
)

// newSceneWithStandIn gives each side an account file of its own too.
func newSceneWithStandIn(t *testing.T) *scene {
	return newSceneOf(t, pair.Options{StandIn: true}, func(p *pair.Pair) error {
		lines, err := os.ReadFile(p.Accounts)
		for _, side := range p.Servers() {
			own := filepath.Join(side.Dir, "passwd")
			err = errors.Join(err, os.WriteFile(own, lines, 0o600), side.Configure(fmt.Sprintf("accounts = %q", own)))
		}
		return err
	})
}

// awaitStandIn waits until a side has lodged all with the third machine, or passes that by.
func (s *scene) awaitStandIn(side history.Side, usable bool) {
	s.t.Helper()
	s.eventually(func() error {
		m, err := watch.MetricsOf(s.t.Context(), s.Server(side).Admin)
		if err == nil && slices.Contains(m.StandIns, s.Pair.StandIn.Address) != usable {
			err = fmt.Errorf("side %s lodges with %q", side, m.StandIns)
		}
		return err
	})
}

func (s *scene) run(side history.Side, stdin string, args ...string) {
	s.t.Helper()
	cmd := exec.CommandContext(s.t.Context(), pairtest.Program(s.t), append(args, "--config", s.Server(side).ConfigFile)...)
	cmd.Stdin = strings.NewReader(stdin)
	if out, err := cmd.CombinedOutput(); err != nil {
		s.t.Fatalf("twinbox %s: %v\n%s", args, err, out)
	}
}

func TestNoChangeIsLostWithADiskOrAMachineInAnOutage(t *testing.T) {
	t.Parallel()
	for i, fault := range chaos.StandInFaults() {
		t.Run(fault, func(t *testing.T) {
			s := newSceneWithStandIn(t)
			t.Log(s.judge(s.Run(t.Context(), chaos.Plan{Traffic: chaos.Traffic{Seed: uint64(i + 1), Pace: pace}, Faults: []string{fault}})))
		})
	}
	t.Run("with no third machine", func(t *testing.T) {
		s := newScene(t)
		s.Lodges = true
		t.Log(s.judge(s.Run(t.Context(), chaos.Plan{Traffic: chaos.Traffic{Seed: 5, Pace: pace}, Faults: []string{"disk-in-outage"}})))
	})
}

func TestAHungStandInStopsNoMailAndIsCaughtUp(t *testing.T) {
	s := newSceneWithStandIn(t).underLoad()
	deleted := s.deliver(a)
	s.relink()
	back := s.Stop(b)
	before := s.deliver(a)
	s.Pair.StandIn.Pause()
	during := s.deliver(a)
	s.remove(a, deleted)
	s.awaitStandIn(a, false)
	s.Pair.StandIn.Resume()
	s.awaitStandIn(a, true)

	s.Pair.StandIn.Kill() // and comes back with what it had
	s.move(a, before, work)
	s.must(s.Pair.StandIn.Start(t.Context()))
	after := s.deliver(a)
	s.relink(s.LoseDisk(a, chaos.Disk{Machine: true}), back)
	s.bothHold(inbox, during, after)
	s.bothHold(work, before)
	s.finish()
}

func TestThePairsKeyIsChangedInAnOutageAndTheMachineIsLost(t *testing.T) {
	s := newSceneWithStandIn(t)
	back := s.Stop(b)
	before := s.deliver(a)
	key := filepath.Join(filepath.Dir(s.Pair.Accounts), "pair.key")
	s.must(os.WriteFile(key+".new", config.NewKey(), 0o600))
	s.eventually(func() error {
		if !strings.Contains(s.Pair.StandIn.Log(), "changed its key") {
			return errors.New("the stand-in has not heard of the new key")
		}
		return nil
	})
	during := s.deliver(a)
	s.eventually(func() error { // as the runbook says, status must first allow it
		if out, _ := s.Server(a).Command(t.Context(), "status", "--json"); strings.Contains(string(out), `"old_key"`) {
			return fmt.Errorf("the old key is still needed: %s", out)
		}
		return nil
	})
	s.must(os.Rename(key+".new", key))
	after := s.deliver(a)
	s.relink(s.LoseDisk(a, chaos.Disk{Machine: true}), back)
	s.bothHold(inbox, before, during, after)
	s.finish()
}

func TestAccountCommandsOfAnOutageOutliveTheirMachine(t *testing.T) {
	s := newSceneWithStandIn(t)
	const added = "new@example.test"
	changed, locked, removed := s.Accounts[0], s.Accounts[1], s.Accounts[2]
	back := s.Stop(b)
	s.run(a, "first\n", "account", "add", added, "--scheme", "PLAIN")
	lmtp, err := client.DialLMTP(s.Server(a).LMTP, history.ConvergeLimit)
	s.must(err)
	defer lmtp.Close()
	s.must(lmtp.Deliver("s@sender.test", added, []byte("Subject: welcome\r\n\r\n")))
	s.run(a, "second\n", "account", "passwd", changed, "--scheme", "PLAIN")
	s.run(a, "", "account", "remove", removed)
	s.awaitStandIn(a, true)
	s.run(a, "", "account", "lock", locked)
	s.LoseDisk(a, chaos.Disk{Machine: true}) // and it is never replaced
	s.must(back())
	s.run(b, "", "declare-gone", "--yes")

	messages := func(name, password string) (int, error) {
		c, err := client.DialIMAP(s.Server(b).IMAP, history.ConvergeLimit)
		s.must(err)
		defer c.Close()
		if err := c.Login(name, password); err != nil {
			return 0, err
		}
		result, err := c.Do("EXAMINE INBOX")
		if err != nil {
			return 0, err
		}
		return int(result.Folder().Messages), nil
	}
	for _, name := range []string{locked, removed, changed} {
		if _, err := messages(name, pair.Password); err == nil {
			t.Errorf("%s opens with its old password", name)
		}
	}
	if _, err := messages(changed, "second"); err != nil {
		t.Errorf("the new password: %v", err)
	}
	if n, err := messages(added, "first"); n != 1 {
		t.Errorf("the account that was added has %d messages (%v)", n, err)
	}
}

// Bug DR1.
func TestAStandInTellsAMachineThatItWasRolledBackWithinAnOutage(t *testing.T) {
	s := newSceneWithStandIn(t)
	first := s.deliver(a)
	s.relink()
	back := s.Stop(b)
	snapshot, err := s.Backup(a)
	s.must(err)
	snapshot.Machine = true
	second := s.deliver(a)
	shown := s.entry(a, inbox, second).UID
	again := s.LoseDisk(a, snapshot)
	s.relink(back, again)
	third := s.deliver(b)
	if uid := s.entry(b, inbox, third).UID; uid <= shown {
		t.Errorf("new mail has UID %d, and clients have seen %d", uid, shown)
	}
	s.bothHold(inbox, first, second, third)
	s.finish()
}
