package protocol

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
)

// The clone has the former machine's number, but what it has deleted may be a drill's.
func TestOnlyAFormerMachineItselfIsDismissedBeforeItHasASuccessor(t *testing.T) {
	f := newFork(t, false)
	clone := used(f.boot(snapshot(f.a, f.b1)))
	former := used(f.a)
	record := seating.Record{Pair: f.b1.disk.Pair, Term: 2, Former: []seating.Former{{Machine: former.disk.Machine}}}
	record.Seats[mailbox.B].Machine = f.b1.disk.Machine
	TakeRecord(&f.b1.disk, record)
	for _, told := range []bool{false, true} {
		for m, want := range map[*machine]Reception{former: Dismissed, clone: StandBy} {
			if told {
				TakeRecord(&m.disk, record)
			}
			if got := f.b1.disk.Receive(&m.disk, false); got != want || m.disk.TakesMail() == told {
				t.Errorf("with the record read (%v), a visit ends with %d, want %d", told, got, want)
			}
		}
	}
}

func TestADiskTakesNoOtherPairsRecord(t *testing.T) {
	f := newFork(t, false)
	TakeRecord(&f.a.disk, seating.Record{Pair: f.a.disk.Pair + 2, Term: 9, Former: []seating.Former{{Machine: f.a.disk.Machine}}})
	if f.a.disk.Record.Term != 0 || !f.a.disk.MayServe() {
		t.Errorf("it holds %+v", f.a.disk.Record)
	}
}
