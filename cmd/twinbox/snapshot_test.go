package main

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/wire"
	"twinbox.dev/twinbox/internal/ops/status"
)

// In both tests a new machine is restored as side a, and fills an empty disk that has side b's witness. Then it meets a b that
// knows nothing of that. Only how far that witness had got tells a rollback from a drill.

// imageOfB copies side b, witness and all, to its spare. Production then takes a second message.
func (d *drill) imageOfB() {
	d.B.Pause()
	err := exec.Command("cp", "-a", d.B.Data, d.B.Witness, d.spares.B.Dir).Run()
	d.B.Resume()
	must.Succeed(d.t, errors.Join(err, deliver(d.B.LMTP, "first@x", "two")))
	awaitCalm(d.t, d.Pair)
}

// Bug E23.
func TestASnapshotIsRebuiltThoughBothDisksWereLostSince(t *testing.T) {
	d := newDrill(t)
	must.Succeed(t, deliver(d.B.LMTP, "first@x", "imaged"))
	d.imageOfB()
	must.Succeed(t, errors.Join(d.Stop(), d.A.Wipe(), os.Remove(d.A.Witness), d.B.Wipe()))
	expect(t, d.A, "restore server "+d.backup, 0)
	d.start(d.A, d.B)
	d.expunge(d.A)
	must.Succeed(t, deliver(d.A.LMTP, "first@x", "three"))

	must.Succeed(t, errors.Join(d.B.Stop(), d.B.Wipe()))
	must.Succeed(t, exec.Command("cp", "-a", d.spares.B.Data, d.spares.B.Witness, d.B.Dir).Run())
	d.start(d.B)
	d.holds(d.B, "INBOX", "imaged", "three") // the second was only on the lost disks
}

func TestADrillWithACopyOfTheWitnessDeletesNothing(t *testing.T) {
	d := newDrill(t)
	d.imageOfB()
	for _, s := range d.spares.Servers() {
		d.aim(s, d.spares.Wire.Address(s.Side))
	}
	must.Succeed(t, d.spares.B.Wipe())
	spare := d.restored()
	d.spares.start(d.spares.B)
	d.expunge(spare)
	must.Succeed(t, errors.Join(d.spares.Stop(), d.Stop()))

	start(t, d.B) // as a snapshot would have
	d.aim(spare, d.reach.Address(wire.A))
	start(t, spare)
	d.reach.Heal()
	d.awaitNamed(spare)
	d.holds(d.B, "INBOX", "one", "two")
	d.unharmed("one", "two")
}

// Two new machines go on from a backup, and side a then meets the old b. That is a snapshot, unless the two were a drill.
func TestEitherOfTwoMachinesThatRefuseEachOtherCanAdmitTheOther(t *testing.T) {
	t.Parallel()
	for _, host := range []wire.Side{wire.A, wire.B} {
		t.Run(fmt.Sprint("on side ", host), func(t *testing.T) {
			d := newDrill(t)
			must.Succeed(t, deliver(d.A.LMTP, "first@x", "two"))
			awaitCalm(t, d.Pair)
			for _, s := range d.spares.Servers() {
				d.aim(s, d.spares.Wire.Address(s.Side))
			}
			machines := [2]*pair.Server{d.restored(), d.B}
			d.spares.start(d.spares.B)
			must.Succeed(t, deliver(d.spares.A.LMTP, "first@x", "theirs"))
			must.Succeed(t, errors.Join(d.spares.Stop(), d.Stop()))

			d.aim(d.spares.A, d.reach.Address(wire.A))
			d.configure(d.B, fmt.Sprintf("%speer.address = %q", drillLease, d.reach.Address(wire.B)))
			start(t, machines[:]...)
			d.reach.Heal()
			for _, s := range machines {
				awaitStatusText(t, s, fmt.Sprintf("side %v refuses machine", s.Side))
				must.Succeed(t, deliver(s.LMTP, "first@x", fmt.Sprint("apart-", s.Side)))
				d.imap(s)
			}

			expect(t, machines[host], "admit --yes", 0)
			for _, s := range machines {
				awaitStatus(t, s, "it is linked", func(p status.Pair) bool { return p.Sides[s.Side].Linked && p.Sides[s.Side].Ready })
				d.holds(s, "INBOX", "apart-a", "apart-b", "one", "theirs", "two")
			}
		})
	}
}

// Bug E26.
func TestADrillDeletesNothingThoughProductionHasLostBothDisksSince(t *testing.T) {
	d := newDrill(t)
	clone := d.usedClone()
	must.Succeed(t, errors.Join(d.Stop(), d.A.Wipe(), d.B.Wipe()))
	expect(t, d.A, "restore server "+d.backup, 0)
	d.start(d.A, d.B)
	awaitStatus(t, d.B, "it is rebuilt", func(p status.Pair) bool { return !p.Sides[1].Rebuilding })
	d.A.Kill()
	d.reach.Heal()
	d.awaitNamed(clone)
	d.unharmed("one")
}
