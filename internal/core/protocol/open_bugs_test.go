package protocol

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

// Bug TC2.
func TestACloneThatMeetsAnEmptyMachineUnseatsNobody(t *testing.T) {
	if isolate.KnownBug(t, "TC2", "the clone has unseated the real peer") {
		return
	}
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
