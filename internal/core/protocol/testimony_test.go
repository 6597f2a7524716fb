package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
	"twinbox.dev/twinbox/internal/core/ledger"
)

func TestWhatAnEarlierReleaseWitnessedStillCounts(t *testing.T) {
	want := Testimony{Witness{Pair: 1, Position: ledger.Position{Epoch: 2, Seq: 3}}, 4}
	var w Witness
	if err := codec.Decode([]byte{1, 2, 3}, &w); err != nil || w != want.Witness {
		t.Errorf("the witness says %+v (%v)", w, err)
	}
	var heard Testimony
	if err := codec.Decode([]byte{1, 2, 3, 4}, &heard); err != nil || heard != want {
		t.Errorf("the directory says %+v (%v)", heard, err)
	}
}

func TestAnOverrideWithoutAWitnessGoesByTheDirectory(t *testing.T) {
	var lost, empty Disk
	var heard Testimony
	_, _ = lost.Start(1, nil), empty.Start(2, nil)
	lost.Pair, lost.Highest = 1, 5000
	_ = codec.Decode(codec.Append(nil, new(lost.Testimony())), &heard)
	empty.Hear(heard)
	if empty.Resume(nil, 1000); empty.Base < lost.Highest {
		t.Errorf("it starts from %d", empty.Base)
	}
}
