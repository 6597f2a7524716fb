package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
)

// resumeAfterTwoLosses resumes side a from a backup of its first disk. It returns the head of the second disk's stream too.
func resumeAfterTwoLosses(f *fork) (third *machine, head *Disk) {
	second := f.boot(f.a.emptied())
	f.link(second, f.b1)
	head = lodged(second)
	return resumed(f.boot(machine{f.backup, second.witness})), head
}

func restartBeside(f *fork, m *machine, head *Disk) *machine {
	m.sync()
	m = f.boot(*m)
	m.disk.HearLodged(head)
	return m
}

// Bug TC1.
func TestADiskThatIsResumedAfterTwoLossesGoesOnServing(t *testing.T) {
	f := newFork(t, false)
	m, head := resumeAfterTwoLosses(f)
	if !m.disk.MayServe() {
		t.Fatal("it does not serve when it is resumed")
	}
	if !restartBeside(f, m, head).disk.MayServe() {
		t.Error("a lost disk's stream has made the resumed one old")
	}
}

func TestAResumedDiskIsFoundOldByItsOwnStream(t *testing.T) {
	f := newFork(t, false)
	m, _ := resumeAfterTwoLosses(f)
	m.sync()
	rolledBack := machine{m.disk.Clone(), m.witness}
	m.sync()
	m.sync()
	if d := restartBeside(f, &rolledBack, lodged(m)).disk; d.Fill != merge.Old {
		t.Errorf("it is %v", d.Fill)
	}
}

// restoreInTurn leaves a pair whose side a falls short of an end that both know of.
func restoreInTurn(f *fork) (a, b *machine) {
	f.a.sync()
	f.b1.disk.PeerSeq = f.a.disk.Position().Seq
	a = f.boot(f.a.emptied())
	f.link(a, f.b1) // the pair notes where a's first run ended
	backupOfB := f.b1.disk.Clone()
	backupOfB.FindOld()

	a, b = f.boot(machine{f.backup, a.witness}), f.boot(f.b1.emptied())
	f.link(a, b) // neither knows of that end
	b = f.boot(machine{backupOfB, b.witness})
	f.link(a, b) // and now both do
	a = f.boot(*a)
	f.link(a, b)
	if !a.disk.Epochs.fallsShortOf(b.disk.Gaps.Ends) {
		f.t.Fatalf("the runs %v reach the ends %v", a.disk.Epochs, b.disk.Gaps.Ends)
	}
	return a, b
}

// Bug TC3.
func TestASoundDisksStreamIsReadAfterSeveralRestores(t *testing.T) {
	f := newFork(t, false)
	a, b := restoreInTurn(f)
	head := lodged(a)
	f.link(f.boot(a.emptied()), b)
	if fate := b.disk.Judge(head, true).Fate; fate != Orphaned {
		t.Errorf("its fate is %d, with the runs %v and the ends %v", fate, head.Epochs, b.disk.Gaps.Ends)
	}
}

// Bug TC3.
func TestAFormerMachineIsNoCopyAfterSeveralRestores(t *testing.T) {
	f := newFork(t, false)
	a, b := restoreInTurn(f)
	clone := snapshot(a, b)
	used(a)
	f.link(f.boot(machine{}), b)
	if former := f.boot(*a).disk; former.IsCopyTo(&b.disk) || !b.disk.dismisses(&former) {
		t.Error("what it has deleted does not count")
	}
	for name, m := range map[string]*machine{"a clone": used(f.boot(clone)), "a drill": used(resumed(f.newA()))} {
		if !m.disk.IsCopyTo(&b.disk) || b.disk.dismisses(&m.disk) {
			t.Errorf("%s is believed", name)
		}
	}
}
