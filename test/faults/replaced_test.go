package faults_test

import (
	"errors"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

// Its boots are no faults of the pair, so the checker allows no break and no renumbering for them.
func TestAReplacedMachineDisturbsNobody(t *testing.T) {
	s := newScene(t).underLoad()
	deleted := s.deliver(a)
	heal := s.Cut()
	stranded := s.deliver(b)
	old := pairtest.CloneB(t, s.Pair, "")
	s.relink(s.LoseDisk(b, chaos.Disk{Machine: true}), heal)
	s.remove(a, deleted)

	s.must(errors.Join(old.Start(), old.WaitReady(t.Context())))
	old.Kill() // in the middle of handing over, with luck
	s.must(old.Start())
	s.eventually(func() error {
		view, err := s.Look(b, s.account, inbox)
		if err == nil && chaos.EntryOf(view, stranded).UID == 0 {
			err = errors.New("the successor lacks what only the replaced machine had")
		}
		return err
	})
	s.relink(s.Kill(b)) // the link is free for a moment
	s.bothHold(inbox, stranded)
	s.finish()
}

// The clone's visits are no faults of the pair. It has its chance at each break, and the checker would see what it did with that.
func TestARunningCloneDisturbsNobody(t *testing.T) {
	s := newScene(t).underLoad()
	kept := s.deliver(a)
	clone := pairtest.CloneB(t, s.Pair, "")
	s.must(errors.Join(clone.Start(), clone.WaitReady(t.Context())))
	must.Await(t, "the clone to stand by", func() bool { return strings.Contains(clone.Log(), "does not take this machine for its peer") })
	s.relink(s.Cut())
	s.relink(s.Kill(b))
	s.relink(s.Kill(a))
	if strings.Contains(clone.Log(), "linked to the peer") {
		t.Error("the clone has had the link")
	}
	s.bothHold(inbox, kept)
	s.finish()
}
