package record_test

import (
	"errors"
	"strings"
	"sync"
	"testing"

	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/wire"
)

// Each of two operators takes the other's side for dead.
func TestBothSidesAreReplacedAtOnce(t *testing.T) {
	s := begin(t, "")
	s.wire.Cut()
	s.ledger.load(s.a)
	s.ledger.load(s.b)
	s.ledger.awaitMore(s.a, s.b)
	first := [2]*machine{s.a, s.b}
	var newcomers [2]*machine // by their peer's side
	var operators sync.WaitGroup
	for i, m := range first {
		newcomers[i] = s.newcomer(m.Side.Other(), "host = \"127.0.0.1\"\npeer.address = \""+m.Peer+"\"\n")
	}
	for i, m := range first {
		operators.Go(func() {
			_, _ = m.Command(t.Context(), "declare-gone", "--yes") // the registrar may refute one
			if err := newcomers[i].Start(); err != nil {
				t.Error(err)
			}
		})
	}
	operators.Wait()
	must.Await(t, "a new term", func() bool { return s.record().Term > 1 })
	won := 0
	if s.record().Seats[wire.A].Host != "" {
		won = 1
	}
	first[1-won].awaitReplaced()
	s.bothSafe(first[won], newcomers[won])
	s.wire.Heal()
	s.end(first[won], newcomers[won], first[1-won])
	if r := s.record(); r.Term != 2 || strings.Contains(newcomers[1-won].Log(), "linked to the peer") {
		t.Errorf("the other newcomer has got in: %+v", r)
	}
}

func TestOnlyOneOfTwoSeatsIsVacated(t *testing.T) {
	s := begin(t, hosted)
	var errs [2]error
	var operators sync.WaitGroup
	for i, side := range []string{"a", "b"} {
		operators.Go(func() { _, errs[i] = s.Run(t.Context(), "", "pair", "vacate", name, side) })
	}
	if operators.Wait(); (errs[0] == nil) == (errs[1] == nil) {
		t.Fatalf("the commands ended with %v", errs)
	}
	survivor, former := s.a, s.b
	if errs[0] == nil {
		survivor, former = s.b, s.a
	}
	s.end(survivor, s.newcomer(former.Side, hosted).start(), former)
}

// replaceUntold stops b, and has c rebuilt in its place, with mail that b never sees. Then a is destroyed.
func (s *site) replaceUntold() (c *machine) {
	must.Succeed(s.t, s.b.Stop())
	c = s.peerFor(s.a)
	s.bothSafe(s.a, c)
	s.ledger.awaitMore()
	s.ledger.rest()
	s.bothSafe(s.a, c)
	s.a.Kill()
	return c
}

// b comes back knowing nothing, and is given a new a.
func TestAnUntoldMachineGetsNoPeer(t *testing.T) {
	s := begin(t, "")
	c := s.replaceUntold()
	c.Kill()
	d := s.peerFor(s.b)
	s.b = s.configure(s.b.Server, "peer.address = \""+d.Peer+"\"\n")
	s.b.toDirectory.Cut()
	s.ledger.load(s.b.start())
	s.ledger.awaitMore(s.b)
	must.Await(t, "them to have met", func() bool { return strings.Contains(s.b.Log(), "different records") })
	s.b.Kill()
	s.b.start()
	s.ledger.awaitMore(s.b)
	if strings.Contains(d.Log(), "linked to the peer") {
		t.Fatal("the pair has forked")
	}
	s.bothSafe(c.start(), d)
	s.b.toDirectory.Heal()
	s.end(c, d, s.b)
}

// The directory goes back to before b was replaced, while only b can tell it anything.
func TestARestoredDirectoryLetsNoFormerMachinePassForTheSurvivor(t *testing.T) {
	s := begin(t, "")
	must.Succeed(t, s.SnapshotDirectory())
	c := s.replaceUntold()
	c.Kill()
	must.Succeed(t, s.RestoreDirectory())
	s.b.start()
	d := s.peerFor(s.b)
	s.b.says("have not both confirmed")
	if out, err := s.Run(t.Context(), "", "pair", "vacate", name, "a"); err == nil || !strings.Contains(out, "restored") {
		t.Errorf("a seat was vacated: %s", out)
	}

	c.start()
	s.b.awaitReplaced()
	c.says("have not both confirmed") // a is dead, and may have had a later term still
	if r := s.record(); r.Term != 2 || r.Settled || strings.Contains(d.Log(), "linked to the peer") {
		t.Fatalf("the record is %+v", r)
	}
	s.do("pair", "vacate", name, "a", "--force")
	s.end(c, d, s.b)
}

func TestAPairWritesItsRecordBackAfterARestore(t *testing.T) {
	s := begin(t, hosted)
	must.Succeed(t, s.SnapshotDirectory())
	s.b.Kill()
	c := s.newcomer(wire.B, hosted).start()
	s.bothSafe(s.a, c)
	last := s.record()
	must.Succeed(t, s.RestoreDirectory())
	must.Await(t, "the record to be back", func() bool { r := s.record(); return r.Equal(last.Record) && r.Settled })
	s.routesTo(s.a, c)
	s.a.Kill()
	d := s.newcomer(wire.A, hosted).start()
	s.bothSafe(c, d)
	s.end(c, d, s.a.start(), s.b.start())
}

func TestOnlyAReplacementWaitsForTheDirectory(t *testing.T) {
	s := begin(t, hosted)
	s.StopDirectory()
	s.a.Kill()
	s.b.Kill()
	s.bothSafe(s.a.start(), s.b.start())
	s.ledger.awaitMore()
	s.b.Kill()
	c := s.peerFor(s.a)
	s.a.says("until the directory is back")
	s.ledger.awaitMore()
	must.Succeed(t, s.StartDirectory())
	s.bothSafe(s.a, c)
	s.end(s.a, c, s.b.start())
}

// Release 1.2.0 has no record, and links with no later one than 1.3.0.
func TestAnUpgradeGivesAPairItsRecord(t *testing.T) {
	s := prepare(t, "")
	old := pairtest.Build(t, pairtest.Release1_2)
	s.a.Program, s.b.Program = old, old
	s.bothSafe(s.a.start(), s.b.start())
	s.ledger.load(nil)
	s.ledger.awaitMore()
	if r := s.record(); r.Term != 0 {
		t.Fatalf("a pair of that release has the record %+v", r)
	}
	must.Succeed(t, errors.Join(s.a.Stop(), s.b.Stop()))
	s.a.Program, s.b.Program = "", ""
	s.bothSafe(s.a.start(), s.b.start())
	if s.end(s.a, s.b); s.record().Term != 1 {
		t.Errorf("the record is %+v", s.record())
	}
}

func TestARecordOutlastsAnUpgradeAndNewMachinesOfEitherRelease(t *testing.T) {
	s := prepare(t, "")
	last := pairtest.LastRelease(t)
	s.a.Program, s.b.Program = last, last
	s.bothSafe(s.a.start(), s.b.start())
	s.ledger.load(nil)
	for _, m := range []*machine{s.a, s.b} {
		s.ledger.awaitMore()
		must.Succeed(t, m.Stop())
		m.Program = ""
		m.start()
		s.bothSafe(s.a, s.b)
	}
	s.awaitReports()
	old := s.Command(t.Context(), "status", "--fleet", "--config", s.a.ConfigFile)
	if old.Path = last; !strings.Contains(string(must.Get(old.CombinedOutput())(t)), "OK") {
		t.Error("the last release's commands can't reach the pair")
	}

	// A new machine that has the last release is seated too.
	must.Succeed(t, s.b.Stop())
	c := s.newcomer(wire.B, "peer.address = \""+s.a.Peer+"\"\n")
	c.Program = last
	s.bothSafe(s.a, c.start())
	s.b.start().awaitHandedOver()
	s.b.Kill()

	// And it seats one that has this release.
	must.Succeed(t, s.a.Stop())
	d := s.peerFor(c)
	s.bothSafe(d, c)
	must.Succeed(t, c.Stop())
	c.Program = ""
	s.configure(c.Server, hosted).start()
	if s.end(d, c, s.a.start()); s.record().Term != 3 {
		t.Errorf("the record is %+v", s.record())
	}
}

// Bug MW6.
func TestANewDiskSaysThatItWaitsForTheDirectory(t *testing.T) {
	s := begin(t, hosted)
	s.ledger.rest()
	s.bothSafe(s.a, s.b)
	s.StopDirectory()
	s.b.Kill()
	s.b = s.configure(s.b.Server, "host = \"127.0.0.1\"\npeer.address = \""+s.a.Peer+"\"\n")
	must.Succeed(t, errors.Join(s.b.Wipe(), s.b.Start()))
	s.b.says("links only while the directory answers")
	must.Succeed(t, s.StartDirectory())
	s.end(s.a, s.b)
}

// Bug MW7.
func TestAFormerMachineGoesOnRunningWhenTheDirectoryIsBack(t *testing.T) {
	s := begin(t, "")
	must.Succeed(t, s.b.Stop())
	c := s.peerFor(s.a)
	s.bothSafe(s.a, c)
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{s.Endpoint}}))(t)
	defer d.Close()
	must.Await(t, "the successor's word on its disk", func() bool { return must.Get(d.Testimony(t.Context(), name, mailbox.B))(t).Birth > 0 })
	s.b.toDirectory.Cut()
	s.b.start()
	s.b.toDirectory.Heal()
	must.Await(t, "it to hear of its successor's disk", func() bool { return !s.b.Running() || strings.Contains(s.b.Log(), "has seen a later disk") })
	if !s.b.Running() {
		t.Fatal("it has stopped")
	}
	s.end(s.a, c, s.b)
}
