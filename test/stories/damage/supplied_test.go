package damage_test

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug BK2.
func TestALoneSideShowsHiddenMailWhoseBodyIsRestored(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Pair()
		r.Strand(b, "ann", func() {})
		r.Part()
		r.ReadWhatIsLeft(a, "ann")
		if n := r.Copies(a, "ann", mailbox.Inbox); n != 0 {
			r.T.Fatalf("%d copies are shown without the body", n)
		}
		text := r.Fates[rig.Subject{Account: "ann", Name: "stranded"}].Text
		pin := must.Get(r.Sides[a].Keep(r.T.Context(), strings.NewReader(text)))(r.T)
		r.Must(r.Sides[a].Supplied(r.T.Context(), []mailbox.ContentID{pin.Content()}))
		pin.Release()
		if n := r.Copies(a, "ann", mailbox.Inbox); n != 1 {
			r.T.Errorf("%d copies are shown", n)
		}
		r.RejoinAtFullSpeed()
		r.Converge()
	})
}
