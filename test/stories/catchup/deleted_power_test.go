package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// A bin leaves the list of those that are behind before its copy is synced.
func TestSafeCoversDeletedMailThoughThePowerFailsInTheCatchUp(t *testing.T) {
	rig.Long(t)
	for _, held := range []bool{false, true} {
		t.Run(fmt.Sprint("held ", held), func(t *testing.T) {
			t.Parallel()
			for after, over := time.Duration(0), false; !over && !t.Failed(); after += 7 * time.Millisecond {
				rig.Story(t, func(r *rig.Rig) { over = crowd{r, 4}.losePowerInACatchUp(after, held) })
			}
		})
	}
}

// losePowerInACatchUp has b lose it again as soon as the pair is safe. It reports whether the first time came too late.
func (c crowd) losePowerInACatchUp(after time.Duration, held bool) (over bool) {
	c.Pair()
	c.Part()
	if held {
		c.each(func(account string) { c.SetHold(account, true) })
	}
	c.work(a, "day")
	c.Wire.SetRoundTrip(20 * time.Millisecond)
	c.Inject(func(side int, op errorfs.Op) error {
		if side == b && op.Kind == errorfs.OpFileWriteAt && rig.Touches(op, "witness") { // each sync ends with that
			time.Sleep(3 * time.Millisecond)
		}
		return nil
	})
	losePower := func() {
		c.Sides[b].Dead.Store(true)
		c.Unplug(b)
		c.Restart(b, c.Image(b, 0))
	}
	c.Rejoin()
	time.Sleep(after)
	over = c.Sides[a].Status().Safe && c.Sides[b].Status().Safe
	losePower()
	c.AwaitLink()
	c.awaitSafe()
	c.Wire.Cut()
	losePower()
	c.expectAlone(b, 1, 1)
	c.WantBinsReadable("user0")
	return over
}
