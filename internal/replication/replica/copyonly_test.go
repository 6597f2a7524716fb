package replica_test

import (
	"testing"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug R19.
func TestNoImportCountsOnACopyOnlyLink(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		a := r.Sides[rig.A]
		r.Await("a copy-only link", func() bool {
			a.LosePackets(10)
			return a.Status().CopyOnly
		})
		if a.PeerKnowsImporting() {
			t.Error("an import could begin, which would shut out the account's clients")
		}
		r.Await("a full link", func() bool {
			a.LosePackets(0)
			return a.Status().Linked
		})
		r.Converge()
	})
}
