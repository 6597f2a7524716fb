package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

// An account that the backup lacks takes its UIDVALIDITYs from the pair's base.
func TestBugV3ABackupThatIsRestoredTwiceGivesTwoBases(t *testing.T) {
	const now = 1_800_000_000
	backup, _ := newPair(t, 1)
	backup.disk.Base = now + merge.ValidityJump // as an earlier recovery leaves it
	backup.disk.FindOld()
	var bases []uint32
	for i := range uint64(2) {
		a, b := machine{disk: backup.disk}.boot(t, 2+i), machine{disk: Disk{Side: mailbox.B}}.boot(t, 4+i)
		ours, theirs := a.disk.Hello(now+uint32(i)*3600), b.disk.Hello(now+uint32(i)*3600+1)
		metA, metB := must.Get(Meet(ours, theirs))(t), must.Get(Meet(theirs, ours))(t)
		if bases = append(bases, metA.Base); metA.Base != metB.Base {
			t.Errorf("the sides have the bases %d and %d", metA.Base, metB.Base)
		}
	}
	if bases[0] <= backup.disk.Base || bases[1] <= bases[0] {
		t.Errorf("the base went from %d to %d", backup.disk.Base, bases)
	}
}

func TestBugV3SoDoesOneThatIsResumedTwice(t *testing.T) {
	const now = 1_800_000_000
	backup, _ := newPair(t, 1)
	backup.disk.Base = now + merge.ValidityJump
	backup.disk.FindOld()
	first, second := machine{disk: backup.disk}.boot(t, 2).disk, machine{disk: backup.disk}.boot(t, 3).disk
	first.Resume(now)
	if second.Resume(now + 3600); first.Base < backup.disk.Base || second.Base <= first.Base {
		t.Errorf("the bases are %d and %d", first.Base, second.Base)
	}
}
