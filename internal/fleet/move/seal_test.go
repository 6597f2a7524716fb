package move

import (
	"testing"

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
