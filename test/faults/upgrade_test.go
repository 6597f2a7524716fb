package faults_test

import (
	"errors"
	"reflect"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/history"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestAnUpgradeFromTheLastRelease(t *testing.T) {
	t.Parallel()
	upgradeFrom(t, pairtest.LastRelease(t))
}

func TestAnUpgradeFromTheFrozenCommit(t *testing.T) {
	t.Parallel()
	upgradeFrom(t, pairtest.Frozen(t))
}

// That release speaks only peer protocol 12, so both sides are upgraded at once, or by way of each release.
func TestAnUpgradeFromDiskFormat5(t *testing.T) {
	t.Parallel()
	old := pairtest.Build(t, pairtest.LastOfFormat5)
	t.Run("its backups are continued and restored", func(t *testing.T) { continueBackups(t, old) })
	t.Run("at once, with a backlog", func(t *testing.T) { upgradeAtOnce(onProgram(t, old, "peer.lease = '1m'")) })
	t.Run("after one side has skipped a release", func(t *testing.T) { upgradeWithoutALink(onProgram(t, old, "")) })
	t.Run("by way of each release", func(t *testing.T) {
		between := []string{pairtest.Build(t, pairtest.Release1_1), pairtest.Build(t, pairtest.Release1_2), pairtest.LastRelease(t)}
		s := onProgram(t, old, "peer.lease = '1m'")
		s.Part = nil // or the last reading would wait that long
		upgradeInTurn(s, append(between, pairtest.Program(t))...)
	})
	t.Run("a lock reaches the side once it is upgraded", func(t *testing.T) { lockBetweenReleases(t, old) })
}

func upgradeFrom(t *testing.T, old string) {
	t.Run("one side at a time loses and renumbers nothing", func(t *testing.T) {
		// With this lease a starved machine is never taken for a partition, which would excuse new UIDs.
		s := onProgram(t, old, "peer.lease = '1m'")
		s.Part = nil // or the last reading would wait that long
		upgradeInTurn(s, pairtest.Program(t))
	})
	t.Run("its backups are continued and restored", func(t *testing.T) { continueBackups(t, old) })
	t.Run("half done survives faults", func(t *testing.T) { faultsBetweenReleases(onProgram(t, old, "")) })
	t.Run("it refills a dead volume", func(t *testing.T) { volumeDiesBeside(t, old) })
}

func TestAnUpgradeFromDiskFormat4KeepsAllMailAndItsUIDs(t *testing.T) {
	t.Parallel()
	upgradeUnlinked(t, pairtest.Build(t, pairtest.LastOfFormat4))
}

func TestAnUpgradeFromDiskFormat6KeepsAllMailAndItsUIDs(t *testing.T) {
	t.Parallel()
	upgradeUnlinked(t, pairtest.Build(t, pairtest.Release1_2))
}

// upgradeUnlinked is for a release that shares no peer protocol with this one, so that both sides are upgraded at once.
func upgradeUnlinked(t *testing.T, old string) {
	t.Run("its backups are continued and restored", func(t *testing.T) { continueBackups(t, old) })
	t.Run("with a backlog", func(t *testing.T) { upgradeAtOnce(onProgram(t, old, "peer.lease = '1m'")) })
}

func upgradeAtOnce(s *scene) {
	s.Part = nil // or the last reading would wait that long
	flagged, moved, deleted := s.deliver(a), s.deliver(b), s.deliver(a)
	s.flag(b, flagged, "$Old", true)
	s.move(a, moved, work)
	s.remove(b, deleted)
	startB := s.upgrade(b)
	onOneDisk := s.deliver(a)
	before := map[string]*history.View{inbox: s.look(a, inbox), work: s.look(a, work)}
	s.relink(s.upgrade(a), startB)
	s.must(s.Deliver(b, s.account, inbox, deleted))
	for folder, want := range before {
		if got := s.look(b, folder); !reflect.DeepEqual(got, want) {
			s.t.Errorf("%s is\n%+v, and was\n%+v", folder, got, want)
		}
	}
	s.bothHold(inbox, flagged, onOneDisk)
	s.t.Log(s.finish())
}

// Bug UP7.
func upgradeWithoutALink(s *scene) {
	shared := s.deliver(a)
	heal := s.Cut()
	startA := s.upgrade(a)
	onB := s.deliver(b)
	s.must(startA())
	onA := s.deliver(a)
	s.relink(s.upgrade(b), heal)
	s.bothHold(inbox, shared, onA, onB)
	s.t.Log(s.finish())
}

func onProgram(t *testing.T, program, config string) *scene {
	return newSceneWith(t, func(p *pair.Pair) error {
		p.A.Program, p.B.Program = program, program
		return errors.Join(p.A.Configure(config), p.B.Configure(config))
	}).underLoad()
}

// upgrade stops a side, and returns the repair that starts it again as this tree's program.
func (s *scene) upgrade(side history.Side) chaos.Repair {
	start := s.Stop(side)
	s.Server(side).Program = pairtest.Program(s.t)
	return start
}

// upgradeInTurn takes the pair through those programs, one side at a time.
func upgradeInTurn(s *scene, programs ...string) {
	flagged, moved, deleted := s.deliver(a), s.deliver(b), s.deliver(a)
	s.flag(b, flagged, "$Old", true)
	s.copy(a, flagged, kept)
	s.move(a, moved, work)
	s.remove(b, deleted)
	mail := []chaos.Message{flagged}
	for _, program := range programs {
		for _, side := range history.Sides() {
			start := s.Stop(side)
			s.Server(side).Program = program
			mail = append(mail, s.deliver(side.Other())) // a backlog, for one release to send to the other
			before := map[string]*history.View{}
			for _, folder := range []string{inbox, work, kept} {
				before[folder] = s.look(side.Other(), folder)
			}
			s.relink(start)
			for _, retried := range []chaos.Message{moved, deleted} { // the new release must know the old one's deliveries
				s.must(s.Deliver(side, s.account, inbox, retried))
			}
			for folder, want := range before {
				if got := s.look(side, folder); !reflect.DeepEqual(got, want) {
					s.t.Errorf("after upgrading %s, its %s is\n%+v, and was\n%+v", side, folder, got, want)
				}
			}
			mail = append(mail, s.deliver(side))
		}
	}
	s.bothHold(inbox, mail...)
	report := s.finish()
	s.t.Log(report)
	if report.Renumbered > 0 {
		s.t.Errorf("%d messages got new UIDs", report.Renumbered)
	}
}

// An operator may leave a pair on two releases for days, so all that can befall one release can befall two.
func faultsBetweenReleases(s *scene) {
	s.relink(s.upgrade(a))
	heal := s.Cut()
	x, y := s.deliver(a), s.deliver(b)
	s.holds(a, inbox, x)
	s.holds(b, inbox, y)
	s.relink(heal)
	s.bothHold(inbox, x, y)

	// The old release crashes with mail that only it has, and the new one finds that on its disk.
	heal = s.Cut()
	z := s.deliver(b)
	start := s.Kill(b)
	s.Server(b).Program = pairtest.Program(s.t)
	s.relink(start, heal)
	s.bothHold(inbox, x, y, z)
	s.t.Log(s.finish())
}
