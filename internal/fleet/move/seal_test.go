package move

import (
	"testing"

	"twinbox.dev/twinbox/internal/core/ledger"
	"twinbox.dev/twinbox/internal/core/ledger/memkv"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/must"
)

// The trip has no server, so a try at a seal would panic.
func TestBugF12NoSealIsSetThatAnEarlierReleaseWouldNotLift(t *testing.T) {
	knows, earlier := &merge.Parcel{KnowsSeals: true}, new(merge.Parcel)
	frozen := trip{Account: directory.Account{Move: &directory.Move{Phase: directory.Frozen}}}
	must.Succeed(t, frozen.seal(t.Context(), []*merge.Parcel{knows, knows, knows, knows})) // the clerk is the earlier one
	frozen.Move.Witnessed = true
	for i := range 4 {
		outlines := []*merge.Parcel{knows, knows, knows, knows}
		outlines[i] = earlier
		must.Succeed(t, frozen.seal(t.Context(), outlines))
	}
}

func TestBugT10APassThatFailsHalfWayLeavesTheCopySealed(t *testing.T) {
	for _, phase := range []directory.Phase{directory.Copying, directory.Frozen} {
		from, to := &merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Stance: merge.Joined}, &merge.Account{Ledger: ledger.Open(new(memkv.KV), 3000), Stance: merge.Joined}
		must.Succeed(t, from.Deliver(mailbox.ID{1}, merge.Mail{}, "", mailbox.Quota{}))
		to.Vacate()
		for _, pass := range []string{"first", "second"} {
			parcel, _ := from.Pack(to.Outline())
			parcel.Folders[0].Digest = parcel.Folders[1].Digest
			if err := mirror(to, parcel, phase, call{}); err == nil || to.Sealed() == "" {
				t.Errorf("%s: the %s pass ended with %v, and the seal is %q", phase, pass, err, to.Sealed())
			}
		}
	}
}
