package record_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// No machine knows another's address, and nobody types a command.
func TestRoutersAndPeersFollowAReplacement(t *testing.T) {
	s := begin(t, hosted)
	s.b.Kill()
	s.ledger.awaitMore()
	c := s.newcomer(wire.B, hosted).start()
	s.bothSafe(s.a, c)
	s.routesTo(s.a, c)
	s.end(s.a, c, s.b.start())
	s.a.says("OK " + name)
	if list := s.do("pair", "list"); !strings.Contains(list, c.IMAP) {
		t.Errorf("the pairs are listed as\n%s", list)
	}
}

// b is cut off from all but some clients, and serves on. Both sides are replaced in turn, and it hands over to a machine that it never met.
func TestAFormerMachineHandsOverAfterItsPeerHasMoved(t *testing.T) {
	s := begin(t, "")
	s.b.toDirectory.Cut()
	s.wire.Cut()
	s.ledger.load(s.b)
	s.a.awaitApart()
	s.a.do("declare-gone", "--yes")
	c := s.peerFor(s.a)
	s.bothSafe(s.a, c)
	s.routesTo(s.a, c)
	s.ledger.awaitMore(s.b, nil)
	s.ledger.rest()
	s.bothSafe(s.a, c)
	s.a.Kill()
	s.ledger.load(nil)
	s.ledger.load(s.b)
	d := s.newcomer(wire.A, hosted).start()
	s.bothSafe(c, d)
	s.ledger.awaitMore(s.b, nil)
	s.b.toDirectory.Heal()
	s.end(c, d, s.b)
}

// b is linked when its seat is vacated, and its successor has called before that.
func TestASuccessorThatCalledTooEarlyNeedsNoAdmission(t *testing.T) {
	s := begin(t, hosted)
	s.ledger.load(s.b)
	c := s.newcomer(wire.B, "host = \"localhost\"\npeer.address = \"\"\n").start()
	c.await("it stands by", func(s standing) bool { return s.StandingBy })
	c.Kill()
	s.b.toDirectory.Cut() // so that only a can tell it
	s.do("pair", "vacate", name, "b=localhost")
	s.b.awaitReplaced()
	s.routesTo(s.a, s.a)

	stranger := s.newcomer(wire.B, hosted).start()
	s.a.says("kept for another host")
	s.ledger.awaitMore()
	stranger.Kill()
	c.start().LMTP = strings.Replace(c.LMTP, "127.0.0.1", "localhost", 1)
	s.end(s.a, c, s.b)
}

// b is told that it is replaced, and then a dies before c has the bodies. The pair goes on from c, and b hands over to the new a.
func TestTheSurvivorDiesDuringTheRebuild(t *testing.T) {
	s := begin(t, "")
	for i := range 40 {
		user := pair.User(i % users)
		subject := fmt.Sprint(user, "/large", i)
		must.Succeed(t, deliver(s.a.LMTP, user, subject, 10_000))
		s.ledger.note(subject, delivered)
	}
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	must.Succeed(t, s.b.Stop())
	c := s.newcomer(wire.B, "")
	narrow := must.Get(wire.New(s.a.Peer, c.Peer))(t)
	defer narrow.Close()
	narrow.SetRate(50_000)
	c = s.configure(c.Server, fmt.Sprintf("host = \"127.0.0.1\"\npeer.address = %q\npeer.advertise = %q", narrow.Address(wire.B), narrow.Address(wire.A))).start()
	c.await("it is linked", func(s standing) bool { return s.Linked })
	s.b.start().awaitReplaced()
	s.a.Kill()
	c.awaitApart()
	c.do("resume", "--yes")
	narrow.SetRate(0)
	s.end(c, s.newcomer(wire.A, hosted).start(), s.b)
}

func TestReplacePeerNamesTheNewHost(t *testing.T) {
	s, dir := begin(t, hosted), t.TempDir()
	s.b.Kill()
	s.a.awaitApart()
	if out, err := s.a.Command(t.Context(), "replace-peer", "mail-a.example.test", "--yes", "--dir", dir); err == nil || !strings.Contains(string(out), "--new-host") {
		t.Errorf("the new machine would register nothing: %s", out)
	}
	s.a.do("replace-peer", "mail-a.example.test", "--yes", "--dir", dir, "--new-host", "localhost")
	if c := must.Get(config.Load(filepath.Join(dir, "b", "twinbox.toml")))(t); c.Host != "localhost" || c.SideName != "b" {
		t.Errorf("the new machine is side %s, at %q", c.SideName, c.Host)
	}
}

func TestFourSuccessorsDieInTurn(t *testing.T) {
	s := begin(t, hosted)
	s.b.Kill()
	former := []*machine{s.b}
	for range 4 {
		c := s.newcomer(wire.B, hosted).start()
		c.await("it is linked", func(s standing) bool { return s.Linked })
		c.Kill()
		s.ledger.awaitMore()
		former = append(former, c)
	}
	c := s.newcomer(wire.B, hosted).start()
	s.bothSafe(s.a, c)
	for _, m := range former {
		m.start()
	}
	s.end(s.a, c, former...)
}

func TestFalseAlarmsChangeNoSeat(t *testing.T) {
	s := begin(t, "")
	for range 3 {
		s.wire.Cut()
		s.a.awaitApart()
		s.a.do("declare-gone", "--yes")
		s.ledger.awaitMore()
		s.wire.Heal()
		s.bothSafe(s.a, s.b)
	}
	if s.end(s.a, s.b); s.record().Term != 1 {
		t.Errorf("the record is %+v", s.record())
	}
}

// A machine keeps its seat without its disk. Without its witness it gets a new one, and again if that turns up.
func TestALostDiskOrWitnessNeedsNoCommand(t *testing.T) {
	s := begin(t, hosted)
	first := s.record().Term
	witness := must.Get(os.ReadFile(s.b.Witness))(t)
	for _, c := range []struct {
		mishap func() error
		term   uint64
	}{
		{func() error { return os.Remove(s.b.Witness) }, first + 1},
		{func() error { return os.WriteFile(s.b.Witness, witness, 0o600) }, first + 2},
		{func() error { return os.RemoveAll(s.b.Data) }, first + 2},
	} {
		s.ledger.rest()
		s.bothSafe(s.a, s.b)
		must.Succeed(t, s.b.Stop())
		must.Succeed(t, c.mishap())
		must.Succeed(t, os.MkdirAll(s.b.Data, 0o700))
		s.ledger.load(nil)
		if s.bothSafe(s.a, s.b.start()); s.record().Term != c.term {
			t.Errorf("the record is %+v, want term %d", s.record(), c.term)
		}
	}
	s.end(s.a, s.b)
}

func TestBothMachinesAreLost(t *testing.T) {
	s, backup := begin(t, hosted), t.TempDir()
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	s.a.do("backup", backup)
	s.a.Kill()
	s.b.Kill()
	d, c := s.newcomer(wire.A, hosted), s.newcomer(wire.B, hosted)
	d.do("restore", "server", backup)
	d.start().says("pair vacate")
	c.start()
	if out, err := s.Run(t.Context(), "", "pair", "vacate", name, "a"); err == nil || !strings.Contains(out, "has not reported") {
		t.Errorf("a seat was vacated on a dead machine's word: %s", out)
	}
	s.do("pair", "vacate", name, "a", "b", "--force")
	s.end(d, c)
}

// The manual's drill: two spares with no directory, and a backup that has the pair's record.
func TestARestoreDrillNeedsNoSeats(t *testing.T) {
	s, backup := begin(t, hosted), t.TempDir()
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	s.a.do("backup", backup)
	spares := pairtest.New(t, pair.Options{Users: users})
	a, b := &machine{Server: spares.A, t: t}, &machine{Server: spares.B, t: t}
	a.do("restore", "server", backup)
	s.bothSafe(a.start(), b.start())
	s.ledger.check(b)
}

// A planned change of hardware.
func TestASeededMachineTakesTheSeatOfARetiredOne(t *testing.T) {
	s := begin(t, hosted)
	c := s.newcomer(wire.B, hosted)
	c.do("seed")
	s.b.do("retire", "--yes")
	s.end(s.a, c.start(), s.b)
}

// The operator's addresses stand for a side that registers none, and for one that is down.
func TestTheOperatorCanStillNameTheAddresses(t *testing.T) {
	s := begin(t, hosted)
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	s.b.Kill()
	c := s.newcomer(wire.B, "peer.address = \""+s.a.Peer+"\"\n")
	p := pair.Pair{A: s.a.Server, B: c.Server}
	must.Succeed(t, s.Enter(t.Context(), name, &p, "--replace"))
	if seats := s.record().Seats; seats[0].Host == "" || seats[1].Host != "" {
		t.Errorf("the seats are %+v", seats)
	}
	s.end(s.a, c.start())
}
