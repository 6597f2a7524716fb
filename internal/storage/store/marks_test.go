package store

import (
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
)

func TestALiveMarkIsWitnessedThroughALossOfPower(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	clearAfterCrash := func() bool {
		return must.Get(readWitness(fs.CrashClone(vfs.CrashCloneCfg{}), "/state/witness"))(t).Clear
	}
	update := func(change func(*protocol.Disk)) {
		must.Get(s.Update(func(d *protocol.Disk) error { change(d); return nil }))(t)
	}
	if clearAfterCrash() || s.ClearLiveMarks(s.MarksNoted()) {
		t.Error("a new witness is clear, or can be cleared before the disk has met its peer")
	}
	update(func(d *protocol.Disk) { d.Pair, d.Rebuilt = 1, true })
	earlier := s.MarksNoted()
	if s.NoteLiveMark(); s.ClearLiveMarks(earlier) {
		t.Error("a mark that was noted meanwhile is cleared")
	}
	s.ClearLiveMarks(s.MarksNoted())
	must.Await(t, "the witness to be clear", clearAfterCrash)

	hello := s.Disk()
	must.Succeed(t, s.Wait(s.NoteLiveMark()))
	if clearAfterCrash() {
		t.Error("the ticket is durable, and the witness is not")
	}
	if update(func(d *protocol.Disk) { *d = hello }); s.Disk().Clear {
		t.Error("a meeting has put back the bit from its hello")
	}
}
