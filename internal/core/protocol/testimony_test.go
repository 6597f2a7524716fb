package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/codec"
)

func TestAnOverrideWithoutAWitnessGoesByTheDirectory(t *testing.T) {
	var lost, empty Disk
	var heard Testimony
	_, _ = lost.Start(1, nil), empty.Start(2, nil)
	lost.Pair, lost.Highest = 1, 5000
	_ = codec.Decode(codec.Append(nil, new(lost.Testimony())), &heard)
	empty.Hear(heard)
	if empty.Resume(1000); empty.Base < lost.Highest {
		t.Errorf("it starts from %d", empty.Base)
	}
}
