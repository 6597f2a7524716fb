package replica_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

func spoilNetwork(r *rig.Rig) {
	r.Await("a copy-only link", func() bool {
		r.Sides[rig.A].LosePackets(10)
		return r.Sides[rig.A].Status().CopyOnly && r.Sides[rig.B].Status().CopyOnly
	})
}

func repairNetwork(r *rig.Rig) {
	r.Await("a full link", func() bool {
		r.Sides[rig.A].LosePackets(0)
		return r.Sides[rig.A].Status().Linked
	})
}

// Bug R19.
func TestNoImportCountsOnACopyOnlyLink(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		a := r.Sides[rig.A]
		spoilNetwork(r)
		if a.MayBeginImporting() {
			t.Error("an import could begin, which would shut out the account's clients")
		}
		repairNetwork(r)
		r.Converge()
	})
}

// Bug R20.
func TestAccountsTakeTurnsToPullOnACopyOnlyLink(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		spoilNetwork(r)
		r.Wire.Limit(1 << 20)
		for i := range 3 * replica.CopyWindow {
			r.Must(r.Send(rig.A, fmt.Sprint("u", i), fmt.Sprint("letter ", i), 32<<10))
		}
		b, most := r.Sides[rig.B], 0
		r.Await("every body", func() bool {
			most = max(most, b.Pulling())
			return most >= replica.CopyWindow && b.Status().Backlog.Lacking == 0
		})
		if most > replica.CopyWindow || !b.Status().CopyOnly {
			t.Errorf("%d accounts pulled at once, and b stands %+v", most, b.Status())
		}
		repairNetwork(r)
		r.Converge()
	})
}

// Bug R21.
func TestAStopHandsOverNewMailOnACopyOnlyLink(t *testing.T) {
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		spoilNetwork(r)
		r.Wire.Limit(1 << 20)
		r.Must(r.Send(rig.A, "u0", "photos", 3<<20))
		began := time.Now()
		if r.Stop(rig.A); time.Since(began) > 10*time.Second {
			t.Errorf("the stop took %v", time.Since(began))
		}
		if v := r.ReadWhatIsLeft(rig.B, "u0"); len(v.Listed) != 3 {
			t.Errorf("while a is stopped, b shows %d messages of 3", len(v.Listed))
		}
		r.Restart(rig.A, r.Sides[rig.A].FS)
		r.ConvergeWithin(0)
	})
}
