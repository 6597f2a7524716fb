package agent_test

import (
	"errors"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

// fillAlone stops some hosts, of which the first is side b's, and gives side a mail.
func (l *ledger) fillAlone(a *host, away ...*host) {
	for _, h := range away {
		h.stop()
	}
	l.awaitCopy(a, l.Pair, func(c healing.Copy) bool { return c.Peer < healing.CopyOnly })
	must.Succeed(l.t, l.Fill(l.t.Context(), audit.Direct{LMTPAddress: l.board.View().Pairs[l.Pair].Entry.Seats[mailbox.A].Services.LMTP}, 50_000))
}

// Bug FH17. Bug US9.
func TestAFormerMachineHandsOverAfterAChangeOfKeys(t *testing.T) {
	s := found(t, 6)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	standIn := s.hosts[s.order("p1").StandIn]
	mail.fillAlone(a, b, standIn)
	a.lose()
	standIn.lose()
	b.start()
	s.await(hosts.AllSafe(a.name))
	s.awaitOK("p1")
	if said := s.do("fleet", "rotate-keys", "--pause", "0s"); !strings.Contains(said, a.name+" is lost") {
		t.Errorf("the change of keys says %q", said)
	}
	a.start()
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.State == healing.None })
	mail.check()
	must.Await(t, "the host to lose its right to the key", func() bool { return len(s.order("p1").Former) == 0 })
}

// Bug FH3.
func TestAStandInThatARestoreHasTakenOutOfTheOrderIsRead(t *testing.T) {
	s := found(t, 6)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	first := s.order("p1").StandIn
	must.Succeed(t, s.SnapshotDirectory())
	s.do("host", "drain", first)
	must.Await(t, "another stand-in", func() bool { return !s.order("p1").LodgesAt(first) })
	s.awaitOK("p1")
	second := s.hosts[s.order("p1").StandIn]
	mail.fillAlone(a, b)
	must.Await(t, "mail at the stand-in", func() bool { return sizeOf(filepath.Join(second.state, "stand-in", "own")) > 50_000 })
	a.stop()
	must.Succeed(t, s.RestoreDirectory())
	b.start()
	must.Await(t, "the restored order", func() bool { return s.order("p1").StandIn == first })
	must.Eventually(t, func() error { // it passes too soon if side b has yet to report
		_ = s.command("host", "lost", "--force", "--yes", a.name).Run()
		return hosts.AllSafe(a.name)(s.board.View().Fleet)
	})
	must.Await(t, "it to be read", func() bool { return !s.order("p1").Unread })
	mail.check()
}

// Bug FH1.
func TestTheFolderOfAFormerMachineWhoseDiskHasDiedIsReadBeforeItIsDiscarded(t *testing.T) {
	s := found(t, 5)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	standIn := s.hosts[s.order("p1").StandIn]
	mail.fillAlone(a, b, standIn)
	a.lose()
	must.Succeed(t, os.RemoveAll(filepath.Join(a.volume, "p1")))
	b.start()
	standIn.start()
	s.await(hosts.AllSafe(a.name))
	s.do("side", "discard", "--yes", "p1", a.name)
	a.start()
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.State == healing.None })
	mail.check()
}

// Bug BV3. The agent is frozen, so its watch of the directory never breaks.
func TestAStandInThatWasLostWhileItsAgentWasFrozenIsRead(t *testing.T) {
	s := found(t, 6)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	standIn := s.hosts[s.order("p1").StandIn]
	mail.fillAlone(a, b)
	must.Await(t, "mail at the stand-in", func() bool { return sizeOf(filepath.Join(standIn.state, "stand-in", "own")) > 50_000 })
	pid := must.Get(strconv.Atoi(strings.TrimSpace(string(must.Get(os.ReadFile(filepath.Join(standIn.state, "stand-in", "pid")))(t)))))(t)
	signal := func(how syscall.Signal) error {
		return errors.Join(standIn.agent.cmd.Process.Signal(how), syscall.Kill(pid, how))
	}
	must.Succeed(t, signal(syscall.SIGSTOP))
	defer signal(syscall.SIGCONT)
	a.lose()
	must.Eventually(t, func() error { return s.command("host", "lost", "--yes", standIn.name).Run() })
	b.start()
	s.await(hosts.AllSafe(a.name))
	must.Await(t, "it to be given up", func() bool { return !s.order("p1").LodgesAt(standIn.name) })
	must.Succeed(t, signal(syscall.SIGCONT))
	must.Await(t, "it to be read", func() bool { return sizeOf(filepath.Join(standIn.state, "stand-in", "own", "p1")) < 50_000 })
	mail.check()
}
