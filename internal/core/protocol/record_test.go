package protocol

import (
	"errors"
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

// Bug TC2.
func TestACloneThatMeetsAnEmptyMachineUnseatsNobody(t *testing.T) {
	f := newFork(t, false)
	entry := seating.Entry{Record: seating.Record{Pair: f.a.disk.Pair, Term: 2}}
	entry.Seats[mailbox.A] = seating.Seat{Machine: f.a.disk.Machine, Host: "one"}
	entry.Seats[mailbox.B] = seating.Seat{Machine: f.b1.disk.Machine, Host: "two"}
	for _, m := range []*machine{f.a, f.b1} {
		TakeRecord(&m.disk, entry.Record)
		entry.Reports[m.disk.Side] = seating.Report{Machine: m.disk.Machine, Term: entry.Term, Sound: true}
	}

	clone, empty := f.boot(snapshot(f.a, f.b1)), f.newB()
	member := MemberOf(&clone.disk)
	member.Own.Host = "three"
	if _, err := Meet(clone.disk.Hello(0), empty.disk.Hello(0)); errors.Is(err, ErrCaller) {
		member.Caller = seating.Seat{Machine: empty.disk.Machine, Host: "four"}
	}
	if _, next, _ := member.Next(entry); !next.Has(mailbox.B, f.b1.disk.Machine) {
		t.Error("the clone has unseated the real peer")
	}
}
