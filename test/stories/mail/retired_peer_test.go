package mail_test

import (
	"context"
	"errors"
	"testing"

	"twinbox.dev/twinbox/internal/core/merge"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/mail/backend"
)

// Bug LG17.
func TestDeclaringARetiredPeerGoneEndsTheWaitForItsScriptsAndMakesNoJump(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		pairWithScript(r, `require "reject"; reject "no";`)
		r.Must(r.Sides[a].Retire(r.T.Context(), func(context.Context, bool) error { return nil }))
		r.Stop(a)
		if err := offerTo(r, b, "offer"); !errors.Is(err, merge.ErrUnverified) {
			t.Errorf("before the declaration: %v", err)
		}
		r.Must(r.Sides[b].DeclarePeerGone())
		r.Restart(b, r.Sides[b].FS)
		if err := offerTo(r, b, "offer"); !errors.Is(err, backend.Rejection("no")) || r.Sides[b].Disk().Declared != 0 {
			t.Errorf("after %d jumps: %v", r.Sides[b].Disk().Declared, err)
		}
	})
}
