package mail_test

import (
	"errors"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node/nodetest"
	"twinbox.dev/twinbox/internal/storage/store"
)

// Bug TB2.
func TestAnUpgradeCopiesTheDeletedMailThatNobodyHasListed(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.KeepDeleted = 0 // so side b lists no bin, as with 1.1.0
		r.Restart(b, r.Sides[b].FS)
		r.Settle()
		r.SendAndDelete(a, "u0", "invoice", 2, 100)
		r.Settle()
		r.Stop(a)
		r.Stop(b)
		o := nodetest.Options(t, mailbox.A, r.Sides[a].FS)
		old, err := store.Open(store.Options{FS: o.FS, Dir: o.Data, Witness: o.Witness, Side: o.Side, Log: o.Log})
		r.Must(err)
		r.Must(errors.Join(old.SetBinsOffered(false), old.Sync(), old.Close()))
		r.KeepDeleted = nodetest.KeepDeleted
		r.Start(a)
		r.Start(b)
		time.Sleep(3 * time.Second)
		awaitSafe(r)
		r.WantBinned("once it is safe", "u0", 2, 2)
		r.WantBinsReadable("u0")
	})
}
