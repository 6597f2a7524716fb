package directory_test

import (
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/protocol"
	"twinbox.dev/twinbox/internal/core/seating"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/support/trust"
)

// The seat is lost between the machine's look at the record and its write.
func TestAFormerMachineWritesNothingInItsSidesName(t *testing.T) {
	d, ctx := start(t), t.Context()
	seats := directory.Seats{Client: d.Client, Pair: "p"}
	for i, write := range []func(directory.Guard) error{
		func(g directory.Guard) error { return d.Announce(ctx, "p", mailbox.B, []trust.PublicKey{"stale"}, g) },
		func(g directory.Guard) error { return d.Testify(ctx, "p", mailbox.B, protocol.Testimony{Pair: 7}, g) },
	} {
		record := seating.Record{Term: uint64(1 + 2*i), Seats: [2]seating.Seat{{Machine: 1}, {Machine: uint64(2 + i)}}}
		must.Succeed(t, seats.Swap(ctx, must.Get(seats.Read(ctx))(t), seating.ToBegin, record))
		err := seats.Speak(ctx, seating.Member{Side: mailbox.B, Own: record.Seats[mailbox.B], Held: record}, func(g directory.Guard) error {
			must.Succeed(t, seats.Overrule(ctx, map[mailbox.Side]string{mailbox.B: ""}))
			return write(g)
		})
		if !errors.Is(err, directory.ErrNotSeated) {
			t.Errorf("the write ended with %v", err)
		}
	}
	if keys, said := must.Get(d.PublicKeys(ctx, "p"))(t), must.Get(d.Testimony(ctx, "p", mailbox.B))(t); len(keys) > 0 || said.Pair != 0 {
		t.Errorf("the directory has the keys %q, and the testimony %+v", keys, said)
	}
}

func TestOnlyBothReportsSettleARecordThatWasWrittenBack(t *testing.T) {
	d, ctx := start(t), t.Context()
	seats := directory.Seats{Client: d.Client, Pair: "p"}
	read := func() directory.Reading { return must.Get(seats.Read(ctx))(t) }
	record, stale := seating.Record{Term: 3, Seats: [2]seating.Seat{{Machine: 1}, {Machine: 2}}}, read()
	must.Succeed(t, seats.Swap(ctx, stale, seating.ToRestore, record))
	if err := seats.Swap(ctx, stale, seating.ToBegin, record); !errors.Is(err, directory.ErrConflict) {
		t.Errorf("a second swap on one reading ended with %v", err)
	}
	record.Seats[mailbox.A].Host = "moved"
	must.Succeed(t, seats.Swap(ctx, read(), seating.ToRegister, record))
	must.Succeed(t, seats.Report(ctx, read(), mailbox.A, seating.Report{Machine: 1, Term: 3}))
	for _, report := range []seating.Report{{Machine: 2, Term: 2}, {Machine: 9, Term: 3}, {Machine: 2, Term: 3}} {
		if read().Settled() {
			t.Errorf("it is settled by %+v", read().Reports)
		}
		must.Succeed(t, seats.Report(ctx, read(), mailbox.B, report))
	}
	if !read().Settled() {
		t.Error("it is still in doubt")
	}
}
