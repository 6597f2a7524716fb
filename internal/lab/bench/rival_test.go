package bench

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/tally"
)

// It waits for the mail, and not for a silent link as a rival's clock does, which a stalled machine would fool.
func TestCyrusReplicatesAndCatchesUp(t *testing.T) {
	t.Parallel()
	pairtest.New(t, pair.Options{Cyrus: true, Users: 1}) // skips if there is none
	dir := pairtest.WithDefaults(t, pair.Options{Cyrus: true}).Dir
	o := Options{Rival: cyrus, RivalOnly: true, RivalConnections: 2, Dir: dir, Mean: 2000, oneMaster: true, Patience: 2 * time.Minute}
	r := must.Get(newRig(o, 2, t.Output()))(t)
	defer r.close()
	must.Succeed(t, r.furnish(t.Context(), func(int) int { return 1 }))
	r.takeDown()
	must.Succeed(t, r.fill(t.Context(), "delivering", []int{0, 1}, usualSide, tally.Normal))
	must.Succeed(t, r.repair(t.Context()))
	must.Succeed(t, r.checkAll(t.Context(), r.Patience))
}
