package protocol

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

func newPair(t *testing.T, epoch uint64) (a, b *machine) {
	a, b = machine{}.boot(t, epoch), machine{disk: Disk{Side: mailbox.B}}.boot(t, epoch<<8)
	rebuild(t, a, b)
	return a, b
}

func rebuild(t *testing.T, a, b *machine) {
	t.Helper()
	if err := meeting(a, b); err != nil {
		t.Fatal(err)
	}
	for _, m := range []*machine{a, b} {
		m.disk.FinishRebuild()
		var stored Gaps
		if err := codec.Decode(codec.Append(nil, &m.disk.Gaps), &stored); err != nil {
			t.Fatal(err)
		}
		m.disk.Gaps = stored
	}
}

func (m *machine) emptied() machine { return machine{Disk{Side: m.disk.Side}, m.witness} }

func TestAnEmptyFolderJoinsOnlyThePairThatItsWitnessNames(t *testing.T) {
	a, b := newPair(t, 1)
	stranger, _ := newPair(t, 2)
	empty := b.emptied().boot(t, 3)
	if err := meeting(stranger, empty); !errors.Is(err, ErrOtherPair) {
		t.Errorf("another pair's side answers %v", err)
	}
	rebuild(t, a, empty)
}

func TestAPairThatWasMadeUpGivesWay(t *testing.T) {
	for _, emptiedAgain := range []bool{false, true} {
		a, _ := newPair(t, 1)
		pair, b := a.disk.Pair, machine{disk: Disk{Side: mailbox.B}}.boot(t, 1<<40)
		b.disk.Resume(100)
		if b.sync(); emptiedAgain {
			b = b.emptied().boot(t, 4)
		}
		if rebuild(t, a, b); a.disk.Pair != pair || b.disk.Pair != pair || b.witness.Provisional || len(a.disk.Gaps.Known) > 0 {
			t.Errorf("the pair was %x, and the disks are %+v and %+v", pair, a.disk, b.disk)
		}
	}
}

func TestWhichRecoveriesLeaveAGap(t *testing.T) {
	resume := func(d *Disk) {
		d.LoseRecords()
		d.Resume(100)
	}
	twice := func(d *Disk) {
		d.LoseChanges(100)
		d.LoseChanges(200)
	}
	for name, c := range map[string]struct {
		recovery      func(*Disk)
		peerIsEmpty   bool
		before, after int
	}{
		"records, beside a sound peer": {(*Disk).LoseRecords, false, 0, 0},
		"records, beside an empty one": {(*Disk).LoseRecords, true, 0, 1},
		"resumed, and a sound peer":    {resume, false, 1, 0},
		"resumed, and an empty one":    {resume, true, 1, 1},
		"changes, beside a sound peer": {twice, false, 1, 1},
	} {
		a, b := newPair(t, 1)
		a.disk.FindOld()
		a = a.boot(t, 3)
		if c.recovery(&a.disk); len(a.disk.Gaps.Open()) != c.before {
			t.Errorf("%s: before the meeting it has %+v", name, a.disk.Gaps)
		}
		if c.peerIsEmpty {
			b = b.emptied().boot(t, 4)
		}
		if rebuild(t, a, b); len(a.disk.Gaps.Open()) != c.after || len(b.disk.Gaps.Open()) != c.after {
			t.Errorf("%s: they end with %+v and %+v", name, a.disk.Gaps, b.disk.Gaps)
		}
	}
}

func TestADiskStaysLateAfterItsGapHasBeenDropped(t *testing.T) {
	a, b := newPair(t, 1)
	backup := a.disk.Clone()
	a = a.boot(t, 2)
	rebuild(t, a, b)
	right := b.disk.Clone()
	a = machine{backup, a.witness}.boot(t, 3)
	for i := range uint64(2 * maxGaps) {
		a.disk.FindOld()
		b = b.emptied().boot(t, (i+1)<<16)
		rebuild(t, a, b)
	}
	b = machine{right, b.witness}.boot(t, 4)
	if err := meeting(a, b); err != nil || b.disk.Late == 0 || len(a.disk.Gaps.Known) != maxGaps {
		t.Errorf("late for %x, of %d gaps (%v)", b.disk.Late, len(a.disk.Gaps.Known), err)
	}
}

// fork is a pair whose history has two branches, with a clock that moves on at each meeting.
type fork struct {
	t      *testing.T
	now    uint32
	epoch  uint64
	backup Disk     // of side a, from before any gap
	a      *machine // side a's first machine
	b1     *machine // went away, sound, before the last gap
}

func newFork(t *testing.T, earlierGap bool) *fork {
	f := &fork{t: t}
	f.a, f.b1 = f.boot(machine{}), f.newB()
	f.link(f.a, f.b1)
	f.backup = f.a.disk.Clone()
	f.backup.FindOld()
	if earlierGap {
		f.a, f.b1 = f.boot(machine{f.backup, f.a.witness}), f.boot(f.b1.emptied())
		f.link(f.a, f.b1)
	}
	return f
}

func (f *fork) boot(m machine) *machine {
	f.epoch++
	return m.boot(f.t, f.epoch*f.epoch<<8)
}

func (f *fork) newB() *machine { return f.boot(machine{disk: Disk{Side: mailbox.B}}) }

// newA returns a new machine that is restored from the backup.
func (f *fork) newA() *machine { return f.boot(machine{disk: f.backup}) }

// sameA returns the first machine, restored from the backup.
func (f *fork) sameA() *machine { return f.boot(machine{f.backup, f.a.witness}) }

// link holds a meeting, and finishes the rebuild.
func (f *fork) link(a, b *machine) {
	f.t.Helper()
	f.now++
	ours, theirs := a.disk.Hello(f.now), b.disk.Hello(f.now)
	var errA, errB error
	a.disk, errA = Meet(ours, theirs)
	b.disk, errB = Meet(theirs, ours)
	if err := errors.Join(errA, errB); err != nil {
		f.t.Fatal(err)
	}
	for _, m := range []*machine{a, b} {
		m.disk.FinishRebuild()
		m.sync()
		var stored Machines
		if err := codec.Decode(codec.Append(nil, &m.disk.Machines), &stored); err != nil {
			f.t.Fatal(err)
		}
		m.disk.Machines = stored
	}
}

// goOnAndBack has the pair go on with a restored a and a new b2. Both are then lost, and a new a meets b1.
func (f *fork) goOnAndBack(a *machine) (last, b2 *machine) {
	last, b2 = f.newA(), f.newB()
	f.link(a, b2)
	f.link(last, f.b1)
	return last, f.boot(*b2)
}

// wantMerged checks that b does not take a out of service, and that all a's mail gets to b: at their meeting, or else once it is admitted.
func wantMerged(t *testing.T, a, b *machine) {
	t.Helper()
	err := meeting(a, b)
	if !errors.Is(err, ErrSpare) {
		if err != nil || a.disk.Late == 0 {
			t.Errorf("the meeting ends with %v, and side a is late for gap %x", err, a.disk.Late)
		}
		return
	}
	if b.disk.Receive(&a.disk, false) != StandBy || a.disk.MustStandBy(&b.disk, false) {
		t.Error("side a is taken out of service, or is not named")
	}
	if !a.disk.MayHaveMoreThan(&b.disk) || !b.disk.MayHaveMoreThan(&a.disk) {
		t.Error("one of them would hand over only its log")
	}
}

// wantStandsBy checks that a linked host stops a visitor, would get all its mail, and is not stopped by it.
func wantStandsBy(t *testing.T, host, visitor *machine) {
	t.Helper()
	if host.disk.Receive(&visitor.disk, true) != StandBy || !visitor.disk.MustStandBy(&host.disk, true) {
		t.Error("it is not told")
	}
	if !visitor.disk.MayHaveMoreThan(&host.disk) {
		t.Error("it would hand over only its log")
	}
	if visitor.disk.Receive(&host.disk, false) == Dismissed || host.disk.MustStandBy(&visitor.disk, false) {
		t.Error("it can stop the host")
	}
}

// Bug J25.
func TestTheLaterGapAloneDismissesNobody(t *testing.T) {
	t.Run("the pair has gone back to the earlier", func(t *testing.T) {
		f := newFork(t, true)
		a, b2 := f.goOnAndBack(f.newA())
		wantMerged(t, a, b2)
	})
	t.Run("resumed from a backup between the two", func(t *testing.T) {
		f := newFork(t, true)
		between, b2 := f.a.disk.Clone(), f.newB()
		between.FindOld()
		f.link(f.sameA(), b2)
		a := f.boot(machine{disk: between})
		a.disk.Resume(f.now + 1)
		wantMerged(t, a, b2)
	})
	t.Run("resumed on the same machine, and the first gap's clock was ahead", func(t *testing.T) {
		f := newFork(t, true)
		between, b2 := f.a.disk.Clone(), f.newB()
		between.FindOld()
		f.a, f.now = f.sameA(), 0
		f.link(f.a, b2)
		a := f.boot(machine{between, f.a.witness})
		a.disk.Resume(f.now + 1)
		if a.disk.Replaces(&b2.disk) {
			t.Error("the backup dismisses the only side b")
		}
	})
}

// Bug J26.
func TestAMachineDoesNotDismissItsPeersSuccessor(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.sameA())
	wantMerged(t, a, b2)
	b2.disk.Yield(&a.disk, 99, Admitted)
	f.link(a, b2)
	if a.disk.Receive(&f.b1.disk, true) != Dismissed {
		t.Error("the other b is not told")
	}
}

// Bug J25.
func TestAMachineIsToldThoughItsPredecessorIsBackInService(t *testing.T) {
	f := newFork(t, false)
	second, b2 := f.newA(), f.newB()
	f.link(second, f.b1)
	f.link(f.sameA(), b2)
	if !b2.disk.Replaces(&second.disk) {
		t.Error("it is not told")
	}
}

// Bug J26.
func TestAMachineDoesNotDismissALaterOneThatNeverKnewItsPeer(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.newA())
	wantMerged(t, a, b2)
}

// Bug J26.
func TestAMachineDoesNotDismissANewOneThatWasResumed(t *testing.T) {
	f := newFork(t, true)
	a := f.newA()
	a.disk.Resume(f.now + 1)
	// It is not late, as the gap began from this very backup: all else that it has is in its log.
	if err := meeting(a, f.b1); err != nil || a.disk.Refilled() || !f.b1.disk.Refilled() {
		t.Errorf("the meeting ends with %v; side a stands: %v; side b does: %v", err, a.disk.Refilled(), f.b1.disk.Refilled())
	}
}

// Bug J25.
func TestAMachineThatWasResumedBeforeAGapIsTold(t *testing.T) {
	f := newFork(t, false)
	resumed, b2 := f.newA(), f.newB()
	resumed.disk.Resume(f.now)
	f.link(f.sameA(), b2)
	if b2.disk.Receive(&resumed.disk, true) != StandBy || !resumed.disk.MustStandBy(&b2.disk, true) {
		t.Error("it is not told")
	}
}

// Bug J27.
func TestAMachineWithAGapThatThePairNeverHadIsTold(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.sameA())
	wantStandsBy(t, a, b2)
}

// Bug J26.
func TestAMachineThatIsKnownAsReplacedIsToldThoughItWasResumedLater(t *testing.T) {
	f := newFork(t, false)
	a, restored := f.sameA(), *f.b1
	f.link(a, f.newB())
	restored.disk = restored.disk.Clone()
	restored.disk.FindOld()
	old := f.boot(restored)
	if old.disk.Resume(f.now + 1); !a.disk.Replaces(&old.disk) {
		t.Error("it is not told")
	}
}
