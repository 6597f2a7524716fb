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

// Bug T10.
func TestAPassThatFailsHalfWayLeavesTheCopySealed(t *testing.T) {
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
