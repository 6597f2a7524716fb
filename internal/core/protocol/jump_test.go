package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
)

func pairThatHasMet(t *testing.T) (a, b *machine) {
	a, b = machine{disk: Disk{Side: mailbox.A}}.boot(t, 1), machine{disk: Disk{Side: mailbox.B}}.boot(t, 2)
	must.Succeed(t, meeting(a, b))
	return a, b
}

func TestBothSidesWorkOutTheSameExtra(t *testing.T) {
	const heard, hour = 1_800_000_000, 3600
	for name, c := range map[string]struct {
		clockA, clockB uint32
		witness        bool
		want           uint64
	}{
		"a new disk":                  {heard + hour, heard + hour, true, merge.ExtraAfter(hour)},
		"a new machine":               {heard + hour, heard + hour, false, merge.ExtraAfter(hour) + merge.UnwitnessedExtra},
		"a clock that has been reset": {1, heard + hour, true, merge.ExtraAfter(hour)},
		"two of those":                {1, 1, true, 0},
	} {
		a, lost := pairThatHasMet(t)
		a.disk.PeerHeard = heard
		next := machine{disk: Disk{Side: mailbox.B}}
		if c.witness {
			next.witness = lost.witness
		}
		ours, theirs := a.disk.Hello(c.clockA), next.boot(t, 3).disk.Hello(c.clockB)
		onA, onB := must.Get(Meet(ours, theirs))(t), must.Get(Meet(theirs, ours))(t)
		if onA.Harmful != 1 || onA.Extra != c.want || onB.Extra != c.want {
			t.Errorf("%s: %d jumps, with extras of %d and %d, want one with %d", name, onA.Harmful, onA.Extra, onB.Extra, c.want)
		}
	}
}

// The extra alone clears only the first few thousand numbers that the lost side showed after its own jump.
func TestALostSideThatHadDeclaredItsPeerGoneIsJumpedOverTwice(t *testing.T) {
	a, lost := pairThatHasMet(t)
	lost.disk.DeclarePeerGone(0)
	lost.sync()
	next := machine{disk: Disk{Side: mailbox.B}, witness: lost.witness}
	ours, theirs := a.disk.Hello(0), next.boot(t, 3).disk.Hello(0)
	onA, onB := must.Get(Meet(ours, theirs))(t), must.Get(Meet(theirs, ours))(t)
	if onA.Harmful != 2 || onB.Harmful != 2 {
		t.Errorf("the sides count %d and %d jumps, want 2", onA.Harmful, onB.Harmful)
	}
}

// Bug Q8.
func TestASecondDeclarationJumpsOnlyOnceThePeerHasStoredTheFirst(t *testing.T) {
	for _, stored := range []bool{false, true} {
		a, b := pairThatHasMet(t)
		a.disk.DeclarePeerGone(0)
		must.Succeed(t, meeting(a, b))
		if stored {
			a.disk.SetClear()
		}
		a.sync()
		a.disk.DeclarePeerGone(0)
		a = a.boot(t, 3) // before the witness has heard of that
		if !a.disk.PeerGone || (a.disk.Declared == 2) != stored {
			t.Errorf("stored: %v; the disk has %+v", stored, a.disk.Births)
		}
		must.Succeed(t, meeting(a, machine{disk: Disk{Side: mailbox.B}}.boot(t, 4)))
		if (a.disk.Foreseen == a.disk.Harmful) != stored {
			t.Errorf("stored: %v; at the rebuild the disk has %+v", stored, a.disk.Births)
		}
	}
}

// Bug V3. An account that the backup lacks takes its UIDVALIDITYs from the pair's base.
func TestABackupThatIsRestoredTwiceGivesTwoBases(t *testing.T) {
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

// Bug V3.
func TestSoDoesOneThatIsResumedTwice(t *testing.T) {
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
