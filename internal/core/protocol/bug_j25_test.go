package protocol

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/mailbox"
)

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

func TestBugJ25TheLaterGapAloneDismissesNobody(t *testing.T) {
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

func TestBugJ26AMachineDoesNotDismissItsPeersSuccessor(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.sameA())
	wantMerged(t, a, b2)
	b2.disk.Yield(&a.disk, 99, Admitted)
	f.link(a, b2)
	if a.disk.Receive(&f.b1.disk, true) != Dismissed {
		t.Error("the other b is not told")
	}
}

func TestAMachineIsToldThoughItsPredecessorIsBackInService(t *testing.T) {
	f := newFork(t, false)
	second, b2 := f.newA(), f.newB()
	f.link(second, f.b1)
	f.link(f.sameA(), b2)
	if !b2.disk.Replaces(&second.disk) {
		t.Error("it is not told")
	}
}

func TestBugJ26AMachineDoesNotDismissALaterOneThatNeverKnewItsPeer(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.newA())
	wantMerged(t, a, b2)
}

func TestBugJ26AMachineDoesNotDismissANewOneThatWasResumed(t *testing.T) {
	f := newFork(t, true)
	a := f.newA()
	a.disk.Resume(f.now + 1)
	// It is not late, as the gap began from this very backup: all else that it has is in its log.
	if err := meeting(a, f.b1); err != nil || a.disk.Refilled() || !f.b1.disk.Refilled() {
		t.Errorf("the meeting ends with %v; side a stands: %v; side b does: %v", err, a.disk.Refilled(), f.b1.disk.Refilled())
	}
}

func TestAMachineThatWasResumedBeforeAGapIsTold(t *testing.T) {
	f := newFork(t, false)
	resumed, b2 := f.newA(), f.newB()
	resumed.disk.Resume(f.now)
	f.link(f.sameA(), b2)
	if b2.disk.Receive(&resumed.disk, true) != StandBy || !resumed.disk.MustStandBy(&b2.disk, true) {
		t.Error("it is not told")
	}
}

func TestBugJ27AMachineWithAGapThatThePairNeverHadIsTold(t *testing.T) {
	f := newFork(t, false)
	a, b2 := f.goOnAndBack(f.sameA())
	wantStandsBy(t, a, b2)
}

func TestBugJ26AMachineThatIsKnownAsReplacedIsToldThoughItWasResumedLater(t *testing.T) {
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
