package damage_test

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/replication/replica"
)

// Bug ST10.
func TestAResumedVerifyPassesNoSideThatLacksMail(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		const run = 1
		unsafe := func() bool { return must.Get(r.Sides[b].VerifyRun(r.T.Context(), run))(t).Unsafe }
		r.Pair()
		before := unsafe()
		r.Part()
		for i := range 20 {
			r.Must(r.Send(a, "u0", fmt.Sprint("m", i), 100<<10))
		}
		r.Wire.Limit(100 << 10)
		r.Rejoin()
		meanwhile := unsafe()
		r.Settle()
		if after := unsafe(); before || !meanwhile || after {
			t.Errorf("verify finds mail on one disk: before the outage %v, in the catch-up %v, and after it %v", before, meanwhile, after)
		}
	})
}

func TestVerifyNamesAHoldThatOnlyOneSideHas(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.SetHold("u0", true)
		r.Must(r.Sides[a].Change(r.T.Context(), "u1", func(a replica.Editor) error { // with no line in the log
			a.(*merge.Account).Ledger.PutNote(mailbox.Note{NoteKey: mailbox.NoteKey{Kind: mailbox.LegalHold}, Exists: true, Changed: 2}, 0, 0)
			return nil
		}))
		if lone := must.Get(r.Sides[a].Verify(r.T.Context()))(t).LoneHolds; lone != "u1" {
			t.Errorf("it names %v", lone)
		}
	})
}
