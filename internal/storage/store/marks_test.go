package store

import (
	"log/slog"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/storage/witness"
)

func TestALiveMarkIsWitnessedThroughALossOfPower(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	clearAfterCrash := func() bool {
		return must.Get(witness.Read(fs.CrashClone(vfs.CrashCloneCfg{}), "/state/witness"))(t).Clear
	}
	update := func(change func(*protocol.Disk)) {
		must.Get(s.Update(func(d *protocol.Disk) error { change(d); return nil }))(t)
	}
	if clearAfterCrash() || s.ClearLiveMarks(s.MarksNoted()) {
		t.Error("a new witness is clear, or can be cleared before the disk has met its peer")
	}
	update(func(d *protocol.Disk) { d.Pair, d.Fill = 1, merge.Rebuilt })
	earlier := s.MarksNoted()
	if s.noteLiveMark(); s.ClearLiveMarks(earlier) {
		t.Error("a mark that was noted meanwhile is cleared")
	}
	s.ClearLiveMarks(s.MarksNoted())
	must.Await(t, "the witness to be clear", clearAfterCrash)

	hello := s.Disk()
	must.Succeed(t, s.Wait(s.noteLiveMark()))
	if clearAfterCrash() {
		t.Error("the ticket is durable, and the witness is not")
	}
	if update(func(d *protocol.Disk) { *d = hello }); s.Disk().Clear {
		t.Error("a meeting has put back the bit from its hello")
	}
}

// Bug K9.
func TestTheWitnessKeepsEachWithdrawalUntilItIsClear(t *testing.T) {
	fs := vfs.NewCrashableMem()
	s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.DiscardHandler)}))(t)
	defer s.Close()
	must.Get(s.Update(func(d *protocol.Disk) error { d.Pair, d.Fill = 1, merge.Rebuilt; return nil }))(t)
	var want []merge.Withdrawal
	var next merge.Withdrawal
	note := func(n int) {
		t.Helper()
		for range n {
			if next++; s.NoteWithdrawal(next) {
				want = append(want, next)
			}
		}
		must.Succeed(t, s.Sync())
		if got := must.Get(witness.Read(fs.CrashClone(vfs.CrashCloneCfg{}), "/state/witness"))(t).Withdrew; !slices.Equal(got, want) {
			t.Fatalf("after a loss of power the witness has %d, which are not the %d that it took", len(got), len(want))
		}
	}
	for _, more := range []int{1, 300, witness.MaxWithdrawals} {
		earlier := s.MarksNoted()
		if note(2); s.ClearLiveMarks(earlier) {
			t.Error("a withdrawal that was noted meanwhile is dropped")
		}
		if note(more); len(want) != min(2+more, witness.MaxWithdrawals) {
			t.Errorf("it has taken %d of %d", len(want), 2+more)
		}
		s.noteLiveMark()
		s.ClearLiveMarks(s.MarksNoted())
		want = nil
	}
}

// Bug S3.
func TestAnOldDiskSaysThatTheLastOneHadUnconfirmedMail(t *testing.T) {
	fs := vfs.NewCrashableMem()
	run := func(fs vfs.FS, work func(*Store)) (warned bool) {
		var log strings.Builder
		s := must.Get(Open(Options{FS: fs, Dir: "/data", Witness: "/state/witness", Log: slog.New(slog.NewTextHandler(&log, nil))}))(t)
		<-s.Counted()
		must.Await(t, "the outbox's base", s.outbox.inStep.Load)
		work(s)
		must.Succeed(t, s.Close())
		return strings.Contains(log.String(), "messages=3")
	}
	run(fs, func(s *Store) { must.Get(s.Update(func(d *protocol.Disk) error { d.Pair = 1; return nil }))(t) })
	older := fs.CrashClone(vfs.CrashCloneCfg{})
	run(fs, func(s *Store) {
		account := s.Account("u")
		l := ledger.Open(account, 1)
		for range 3 {
			l.Append(ledger.Change{Own: true, Creates: true}, 1)
		}
		l.Flush()
		must.Get(account.Commit())(t)
	})
	if run(fs, func(*Store) {}) {
		t.Error("a plain restart warns")
	}
	for name, disk := range map[string]vfs.FS{"an older": older, "an empty": vfs.NewMem()} {
		must.Succeed(t, disk.RemoveAll("/state"))
		must.Get(vfs.Clone(fs, disk, "/state", "/state"))(t)
		if !run(disk, func(*Store) {}) {
			t.Errorf("%s disk says nothing", name)
		}
	}
}
