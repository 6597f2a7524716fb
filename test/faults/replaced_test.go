package faults_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/lab/chaos"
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
