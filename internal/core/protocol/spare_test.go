package protocol

import (
	"errors"
	"testing"
)

// snapshot returns a copy of a machine, and has its peer hear of a later change.
func snapshot(m, peer *machine) machine {
	copied := machine{m.disk.Clone(), m.witness}
	m.sync()
	peer.disk.PeerSeq = m.disk.Position().Seq
	return copied
}

func used(m *machine) *machine {
	m.disk.NoteUse()
	return m
}

func resumed(m *machine) *machine {
	m.disk.Resume(1)
	return m
}

func commanded(m *machine) *machine {
	m.disk.Commanded = true
	return m
}

// halfMet has m store a meeting that breaks off before side b has stored it.
func halfMet(f *fork, m *machine) *machine {
	f.link(m, &machine{f.b1.disk.Clone(), f.b1.witness})
	return m
}

func TestWhichMachinesASoundSideLinksWith(t *testing.T) {
	knocked := func(f *fork, m *machine) machine {
		f.b1.disk.NoteKnock(&m.disk)
		return *m
	}
	for name, c := range map[string]struct {
		sideA func(*fork) *machine
		want  error
	}{
		"its peer, which has served alone": {func(f *fork) *machine { return commanded(used(f.boot(*f.a))) }, nil},
		"a new machine":                    {func(f *fork) *machine { return f.boot(machine{}) }, nil},
		"a new disk, after a command":      {func(f *fork) *machine { return commanded(f.boot(f.a.emptied())) }, nil},
		"a backup that is only resumed":    {func(f *fork) *machine { return resumed(f.newA()) }, nil},
		"a snapshot":                       {func(f *fork) *machine { return f.boot(snapshot(f.a, f.b1)) }, nil},
		"the used disk in a new machine":   {func(f *fork) *machine { return f.boot(machine{disk: used(f.a).disk}) }, nil},
		"a snapshot from an outage that is over": {func(f *fork) *machine {
			copied := snapshot(used(f.a), f.b1)
			f.link(f.a, f.b1)
			return f.boot(copied)
		}, nil},
		"the same, if the outage outlasted a restart": {func(f *fork) *machine { // Bug J36.
			copied := snapshot(used(f.a), f.b1)
			f.link(used(f.boot(*f.a)), f.b1)
			return f.boot(copied)
		}, nil},
		"a backup from an outage, after a restart": {func(f *fork) *machine {
			restored := f.boot(machine{disk: used(f.boot(*f.a)).disk})
			restored.disk.FindOld()
			return restored
		}, nil},
		"a backup from the last outage of a machine that has been replaced": {func(f *fork) *machine {
			backup := used(f.boot(*f.a)).disk
			f.link(f.boot(machine{}), f.b1)
			restored := f.boot(machine{disk: backup})
			restored.disk.FindOld()
			return restored
		}, nil},
		"the disk in a new machine, used after half a meeting": {func(f *fork) *machine { // Bug J38.
			return f.boot(*used(halfMet(f, f.boot(machine{disk: f.a.disk}))))
		}, nil},
		"a new machine that has run a command after half a meeting": {func(f *fork) *machine {
			return commanded(halfMet(f, f.boot(machine{})))
		}, nil},
		"its peer, resumed after damage": {func(f *fork) *machine {
			f.a.disk.Recover()
			return used(resumed(f.boot(*f.a)))
		}, nil},

		"a backup that has served":            {func(f *fork) *machine { return used(resumed(f.newA())) }, ErrSpare},
		"the same, once its witness is lost":  {func(f *fork) *machine { return f.boot(machine{disk: used(resumed(f.newA())).disk}) }, ErrSpare},
		"an idle pair's copy that has served": {func(f *fork) *machine { return used(resumed(f.boot(machine{disk: f.a.disk}))) }, ErrSpare},
		"a backup that has run a command":     {func(f *fork) *machine { return commanded(f.newA()) }, ErrSpare},
		"a clone that has served, restarted":  {func(f *fork) *machine { return f.boot(*used(f.boot(snapshot(f.a, f.b1)))) }, ErrSpare},
		"a clone that has run a command":      {func(f *fork) *machine { return commanded(f.boot(snapshot(f.a, f.b1))) }, ErrSpare},
		"a spare that has knocked, emptied":   {func(f *fork) *machine { return f.boot(new(knocked(f, f.newA())).emptied()) }, ErrSpare},
		"an exact clone that has knocked":     {func(f *fork) *machine { return f.boot(knocked(f, f.boot(*f.a))) }, ErrSpare},
		"an exact copy of the disk that has run a command": {func(f *fork) *machine {
			return commanded(f.boot(machine{disk: f.a.disk}))
		}, ErrSpare},
		"a used copy of a disk that has had half a meeting": {func(f *fork) *machine {
			return used(resumed(f.boot(machine{disk: halfMet(f, f.boot(*f.a)).disk})))
		}, ErrSpare},
		"a used clone whose witness is lost": {func(f *fork) *machine {
			return f.boot(machine{disk: used(f.boot(snapshot(f.a, f.b1))).disk})
		}, ErrSpare},
		"the same, once the idle original has had a new disk": {func(f *fork) *machine { // Bug E26.
			clone := used(f.boot(*f.a))
			f.a.sync()
			f.link(f.boot(f.a.emptied()), f.b1)
			return f.boot(machine{disk: clone.disk})
		}, ErrSpare},
		"the same, cloned while the original was stopped": {func(f *fork) *machine { // Bug E40.
			clone := used(f.boot(*f.boot(*f.a)))
			f.link(f.boot(*f.a), f.b1)
			return f.boot(machine{disk: clone.disk})
		}, ErrSpare},
		"the same, once the original has been replaced twice": {func(f *fork) *machine { // Bug L70.
			clone := used(f.boot(*f.boot(*f.a)))
			f.link(f.boot(*f.a), f.b1)
			f.link(f.boot(machine{}), f.b1)
			f.link(f.boot(machine{}), f.b1)
			return f.boot(machine{disk: clone.disk})
		}, ErrSpare},
		"a used spare from before a gap of the pair's": {func(f *fork) *machine { // Bug E26.
			spare := used(resumed(f.boot(machine{disk: f.a.disk})))
			f.b1 = f.boot(f.b1.emptied())
			f.link(f.sameA(), f.b1)
			return spare
		}, ErrSpare},
		"a used clone whose metadata is damaged": {func(f *fork) *machine {
			clone := used(f.boot(snapshot(f.a, f.b1)))
			clone.disk.Recover()
			return f.boot(*clone)
		}, ErrSpare},
		"a used clone of a side that has been idle": {func(f *fork) *machine {
			clone := f.boot(*f.a)
			f.b1.disk.PeerSynced = f.a.disk.Position().Seq + 1
			return used(clone)
		}, ErrSpare},
		"a drill on the machine that was replaced": {func(f *fork) *machine {
			f.link(f.boot(machine{}), f.b1)
			return used(resumed(f.sameA()))
		}, ErrSpare},
		"a used clone of the machine that was replaced": {func(f *fork) *machine {
			copied := snapshot(f.a, f.b1)
			f.link(f.boot(machine{}), f.b1)
			return used(f.boot(copied))
		}, ErrSpare},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t, false)
			a := c.sideA(f)
			f.b1.disk.DeclarePeerGone(1)
			if err := meeting(a, f.b1); !errors.Is(err, c.want) {
				t.Fatalf("the meeting ends with %v", err)
			}
			if c.want == nil {
				return
			}
			if !a.disk.MustStandBy(&f.b1.disk, false) {
				t.Error("it goes on serving")
			}
			a.disk.Yield(&f.b1.disk, 99, Admitted)
			if err := meeting(a, f.b1); err != nil || a.disk.Refilled() || !f.b1.disk.Refilled() {
				t.Errorf("once it is admitted the meeting ends with %v, and the sides stand: %v, %v", err, a.disk.Refilled(), f.b1.disk.Refilled())
			}
		})
	}
}

func TestAClonesKnockDoesNotCountAgainstTheOriginal(t *testing.T) {
	f := newFork(t, false)
	f.b1.disk.NoteKnock(&f.boot(*f.a).disk)
	f.link(f.boot(*f.a), f.b1)
}

func TestTwoLinkedSparesRetireNobody(t *testing.T) {
	f := newFork(t, false)
	spare := f.newA()
	f.link(spare, f.newB())
	if err := meeting(spare, f.b1); !errors.Is(err, ErrSpare) || f.b1.disk.MustStandBy(&spare.disk, false) {
		t.Errorf("the meeting ends with %v, or the real b gives way", err)
	}
	if spare.disk.Receive(&f.b1.disk, true) != StandBy {
		t.Error("the real b is retired, if its peer's address leads to them")
	}
	f.b1.disk.StandBy()
	f.link(f.a, f.b1)
	if !f.b1.disk.MayServe() {
		t.Error("its real peer has not put it back into service")
	}
}

// Bug J39.
func TestASpareThatWasFilledFromACloneIsRefused(t *testing.T) {
	for name, newSpare := range map[string]func(*fork) *machine{
		"empty":    func(f *fork) *machine { return f.boot(machine{}) },
		"restored": (*fork).newA,
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t, false)
			spare := newSpare(f)
			f.link(spare, f.boot(snapshot(f.b1, f.a)))
			err := meeting(used(spare), f.b1)
			if !errors.Is(err, ErrSpare) || f.b1.disk.MustStandBy(&spare.disk, false) {
				t.Fatalf("the meeting ends with %v, or the real b gives way", err)
			}
			f.link(f.a, f.b1)
		})
	}
}

// Bug E25.
func TestASpareIsRefusedThoughThePeersRebuildBeganWithHalfAMeeting(t *testing.T) {
	f := newFork(t, false)
	a := f.sameA()
	f.link(&machine{a.disk.Clone(), a.witness}, f.b1)
	f.link(a, f.b1)
	spare := f.boot(machine{})
	f.link(spare, f.boot(snapshot(f.b1, a)))
	snapshot(a, f.b1)
	if err := meeting(used(spare), f.boot(*f.b1)); !errors.Is(err, ErrSpare) {
		t.Errorf("the meeting ends with %v", err)
	}
}

// Bug J26.
func TestNobodyObeysAMachineThatItKnowsAsReplaced(t *testing.T) {
	f := newFork(t, false)
	oldA, oldB := snapshot(f.a, f.b1), snapshot(f.b1, f.a)
	a2, b2 := f.boot(machine{}), f.newB()
	f.link(a2, f.b1)
	f.link(a2, b2)
	b1 := f.boot(oldB)
	f.link(f.boot(oldA), b1)
	if b1.disk.Receive(&a2.disk, true) == Dismissed || a2.disk.MustStandBy(&b1.disk, true) {
		t.Error("two old images that have linked stop production")
	}
}

// The snapshot knows only of side a's first machine, or of no gap. So side a looks like a spare to it.
func TestASnapshotStopsNoSideThatHasGoneOn(t *testing.T) {
	for name, c := range map[string]struct {
		goOn  func(*fork) (a, b *machine)
		links bool
	}{
		"on a new machine":             {func(f *fork) (a, b *machine) { return f.boot(machine{}), f.b1 }, true},
		"with its disk moved":          {func(f *fork) (a, b *machine) { return f.boot(machine{disk: f.a.disk}), f.b1 }, true},
		"after a gap":                  {func(f *fork) (a, b *machine) { return f.sameA(), f.boot(f.b1.emptied()) }, true},
		"after a gap, on a new one":    {func(f *fork) (a, b *machine) { return f.newA(), f.boot(f.b1.emptied()) }, true}, // Bug E23.
		"after a gap, on two new ones": {func(f *fork) (a, b *machine) { return f.newA(), f.newB() }, false},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t, false)
			copied := snapshot(f.b1, f.a)
			a, b := c.goOn(f)
			f.link(a, b)
			b = f.boot(copied)
			err := meeting(used(a), b)
			if (err == nil) != c.links || err != nil && a.disk.MustStandBy(&b.disk, false) {
				t.Errorf("the meeting ends with %v, or side a gives way", err)
			}
		})
	}
}

// Seed 6391.
func TestASnapshotGivesWayToAPeerThatHasLostItsWitness(t *testing.T) {
	f := newFork(t, false)
	copied := snapshot(f.b1, f.a)
	a := f.boot(f.a.emptied())
	f.link(a, f.boot(*f.b1))
	f.link(f.boot(machine{disk: a.disk}), f.boot(copied))
}

// Bug E22.
func TestASnapshotGivesWayToAPeerWhoseIdleMachineWasReplaced(t *testing.T) {
	f := newFork(t, false)
	f.b1.disk.PeerSynced = f.b1.disk.PeerSeq + 1
	copied := snapshot(f.b1, f.a)
	a := f.boot(machine{})
	f.link(a, f.boot(*f.b1))
	f.link(a, f.boot(copied))
}

// Bug E23.
func TestASnapshotIsKnownAfterMoreStartsThanAWitnessHolds(t *testing.T) {
	f := newFork(t, false)
	copied := snapshot(f.b1, f.a)
	a, b := f.newA(), f.boot(f.b1.emptied())
	for range 2 * maxWitnessed {
		f.link(a, b)
		b = f.boot(*b)
	}
	f.link(used(a), f.boot(copied))
}

func TestTwoClonesOfAnIdlePairAreRefused(t *testing.T) {
	f := newFork(t, false)
	clone := f.boot(snapshot(f.a, f.b1))
	f.link(clone, f.boot(snapshot(f.b1, f.a)))
	f.b1.disk.PeerSynced = f.b1.disk.PeerSeq + 1
	if err := meeting(used(clone), f.b1); !errors.Is(err, ErrSpare) {
		t.Errorf("the meeting ends with %v", err)
	}
}

// Bug V11.
func TestASpareOfAnIdlePairIsRefusedThoughItsOwnPeerWasReplaced(t *testing.T) {
	for name, c := range map[string]struct{ withWitness, restarted bool }{
		"a copy of b's disk":          {},
		"a clone of b":                {withWitness: true},
		"a copy, and b has restarted": {restarted: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newFork(t, false)
			spare, copied, b := f.boot(machine{}), snapshot(f.b1, f.a), f.b1
			if !c.withWitness {
				copied.witness = nil
			}
			f.link(spare, f.boot(copied))
			f.link(spare, f.newB())
			b.disk.PeerSynced = b.disk.PeerSeq + 1
			if c.restarted {
				b = f.boot(*b)
			}
			err := meeting(used(spare), b)
			if !errors.Is(err, ErrSpare) || b.disk.MustStandBy(&spare.disk, false) {
				t.Errorf("the meeting ends with %v, or the real b gives way", err)
			}
		})
	}
}

// Bugs K83 and AT1.
func TestASnapshotsMailIsDoubtful(t *testing.T) {
	f := newFork(t, false)
	running := snapshot(f.a, f.b1)
	used(&running)
	for name, m := range map[string]*machine{"running": &running, "restarted": f.boot(running)} {
		if !m.disk.MayHaveMoreThan(&f.b1.disk) {
			t.Errorf("%s: it would hand over only its log", name)
		}
		if !m.disk.MayOnlyLagBehind(&f.b1.disk) {
			t.Errorf("%s: it would bring back deleted mail", name)
		}
	}
}

// Bug J39.
func TestASpareThatWasFilledFromACloneIsRefusedAfterARestart(t *testing.T) {
	f := newFork(t, false)
	spare := f.boot(machine{})
	f.link(spare, f.boot(snapshot(f.b1, f.a)))
	b := f.boot(*f.b1)
	if err := meeting(used(spare), b); !errors.Is(err, ErrSpare) || b.disk.MustStandBy(&spare.disk, false) {
		t.Fatalf("the meeting ends with %v, or the real b gives way", err)
	}
	f.link(f.a, b)
}

// Bug L70.
func TestOnlyASidesOwnMachineIsNoClone(t *testing.T) {
	for name, c := range map[string]struct {
		restore func(*fork) *machine
		want    bool
	}{"its own machine": {(*fork).sameA, false}, "another": {(*fork).newA, true}} {
		f := newFork(t, false)
		f.b1.disk.FinishRebuild()
		a := c.restore(f)
		for range 2 { // by the second, it is the peer's machine
			if err := meeting(a, f.b1); err != nil || f.b1.disk.PeerMayBeClone != c.want {
				t.Errorf("a backup on %s: %v, and it may be a clone: %v", name, err, f.b1.disk.PeerMayBeClone)
			}
		}
		if f.b1.disk.FinishRebuild(); f.b1.disk.PeerMayBeClone {
			t.Errorf("%s is doubted after its rebuild", name)
		}
	}
}

// Bug MR2.
func TestAMachineThatHasGoneBackIsDoubtedWhoeverTellsItFirst(t *testing.T) {
	for name, learn := range map[string]func(*Disk, Testimony){
		"its peer":      func(*Disk, Testimony) {},
		"the directory": (*Disk).Hear,
		"damage":        func(d *Disk, _ Testimony) { d.Recover() },
		"no witness":    func(d *Disk, _ Testimony) { _ = d.Start(12345, nil) },
	} {
		f := newFork(t, false)
		f.a.disk.FinishRebuild()
		f.b1.disk.FinishRebuild()
		snapshot := machine{f.a.disk.Clone(), f.a.witness}
		(&couple{f.a, f.b1}).change(f.a.disk.Side)
		back := f.boot(snapshot)
		learn(&back.disk, f.a.disk.Testimony())
		if err := meeting(back, f.b1); err != nil || !f.b1.disk.PeerRelapsed {
			t.Errorf("%s: %v, and it is doubted: %v", name, err, f.b1.disk.PeerRelapsed)
		}
	}
}
