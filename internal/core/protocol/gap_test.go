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
