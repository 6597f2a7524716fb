package agent_test

import (
	"bufio"
	"flag"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/healing"
	"twinbox.dev/twinbox/internal/lab/audit"
	"twinbox.dev/twinbox/internal/lab/hosts"
	"twinbox.dev/twinbox/internal/lab/must"
)

var long = flag.Bool("long", false, "also run the slow tests")

// Side b's agent can't write its configuration, which to that side is as if the agent were dead.
func TestMailIsReadThatASideLodgedWithTheStandInOfAnEarlierOrder(t *testing.T) {
	s := found(t, 5)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	first := s.hosts[s.order("p1").StandIn]
	must.Succeed(t, os.MkdirAll(b.file("p1", "twinbox.toml.draft/in the way"), 0o700))
	s.do("host", "drain", "--no-wait", first.name)
	must.Await(t, "side a's new stand-in", func() bool {
		next := s.hosts[s.order("p1").StandIn]
		return next != first && strings.Contains(a.read("p1", "twinbox.toml"), next.address+":")
	})

	a.stop()
	s.awaitCopy(b, "p1", func(c healing.Copy) bool { return c.Peer < healing.CopyOnly })
	must.Succeed(t, mail.Fill(t.Context(), audit.Direct{LMTPAddress: s.board.View().Pairs["p1"].Entry.Seats[1].Services.LMTP}, 50_000))
	must.Await(t, "mail at the first stand-in", func() bool { return sizeOf(filepath.Join(first.state, "stand-in", "own")) > 50_000 })
	drain := s.command("host", "drain", first.name)
	out := must.Get(drain.StdoutPipe())(t)
	must.Succeed(t, drain.Start())
	said, _ := bufio.NewReader(out).ReadString('\n')
	_, _ = drain.Process.Kill(), drain.Wait() // it may have ended
	if !strings.Contains(said, "stands in for pair p1") {
		t.Errorf("while it has the only other copy, a drain says %q", said)
	}
	b.lose()
	a.start()
	s.await(hosts.AllSafe(b.name))
	mail.check()
	s.do("host", "drain", first.name)
	if n := s.board.View().Duties(first.name); n > 0 {
		t.Errorf("the drained host has a part in %d pairs", n)
	}
}

// Bug HL6. Side b's agent can't write its configuration, so b never hears of the stand-in that a has lodged with.
func TestStatusIsNotOKWhileTheSurvivorHasNotHeardOfAStandIn(t *testing.T) {
	if !*long {
		t.Skip("it takes most of a minute: use -long")
	}
	s := found(t, 6)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	first := s.hosts[s.order("p1").StandIn]
	must.Succeed(t, os.MkdirAll(b.file("p1", "twinbox.toml.draft/in the way"), 0o700))
	s.do("host", "drain", "--no-wait", first.name)
	must.Await(t, "a new stand-in", func() bool { return s.order("p1").StandIn != first.name })
	next := s.hosts[s.order("p1").StandIn]
	must.Await(t, "side a to use it", func() bool { return strings.Contains(s.tell("status", "--pair", "p1"), "at "+next.address+":") })

	b.stop()
	s.awaitCopy(a, "p1", func(c healing.Copy) bool { return c.Peer < healing.CopyOnly })
	must.Succeed(t, mail.Fill(t.Context(), audit.Direct{LMTPAddress: s.board.View().Pairs["p1"].Entry.Seats[0].Services.LMTP}, 50_000))
	must.Await(t, "mail at the new stand-in", func() bool { return sizeOf(filepath.Join(next.state, "stand-in", "own")) > 50_000 })
	a.lose()
	b.start()
	s.await(hosts.AllSafe(a.name))
	if s.command("status", "--pair", "p1").Run() == nil && s.order("p1").Unread {
		t.Error("status says OK, and the stand-in is unread")
	}
	must.Succeed(t, os.RemoveAll(b.file("p1", "twinbox.toml.draft")))
	must.Await(t, "it to be read", func() bool { return !s.order("p1").Unread })
	mail.check()
}

// Bug HL7.
func TestAFormerStandInKeepsNothingOfAPair(t *testing.T) {
	s := found(t, 4)
	mail := s.addPair("p1")
	s.awaitOK("p1")
	a, b := s.sidesOf("p1")
	first := s.hosts[s.order("p1").StandIn]
	a.stop()
	s.awaitCopy(b, "p1", func(c healing.Copy) bool { return c.Peer < healing.CopyOnly })
	must.Succeed(t, mail.Fill(t.Context(), audit.Direct{LMTPAddress: s.board.View().Pairs["p1"].Entry.Seats[1].Services.LMTP}, 50_000))
	a.start()
	s.awaitOK("p1")
	s.do("host", "drain", first.name)
	home := filepath.Join(first.state, "stand-in")
	must.Await(t, "the pair to be let go", func() bool { return sizeOf(filepath.Join(home, "pairs")) == 0 })
	if first.stop(); sizeOf(filepath.Join(home, "own", "p1")) > 0 {
		t.Errorf("it keeps %d bytes of the pair's", sizeOf(filepath.Join(home, "own", "p1")))
	}
}

func sizeOf(dir string) (bytes int64) {
	_ = filepath.Walk(dir, func(_ string, info os.FileInfo, err error) error { // a file that has just gone counts for nothing
		if err == nil && !info.IsDir() {
			bytes += info.Size()
		}
		return nil
	})
	return bytes
}
