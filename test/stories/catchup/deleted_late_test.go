package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
	"twinbox.dev/twinbox/internal/node"
)

// Bug DB2. The first message is the newest in b's bin, and so keeps those behind it from expiring there.
func TestNoRecordStaysWhoseBodyThePeerHasLetExpire(t *testing.T) {
	rig.Long(t)
	const keep, count = time.Minute, 20
	for _, keepOnB := range []time.Duration{keep, time.Hour} {
		t.Run(fmt.Sprint("b keeps for ", keepOnB), func(t *testing.T) {
			rig.Story(t, func(r *rig.Rig) {
				r.Tweak = func(o *node.Options) {
					if o.KeepDeleted = keep; o.Side == mailbox.B {
						o.KeepDeleted = keepOnB
					}
				}
				c := crowd{r, 1}
				c.Pair()
				c.Must(c.Send(a, "user0", "old", 20))
				c.awaitSafe()
				c.Part()
				c.DeleteUnread(a, "user0", "old")
				c.SendAndDelete(a, "user0", "new", count, 100<<10)
				c.Must(c.Send(a, "user0", "live", 1<<20)) // which has to cross first
				time.Sleep(keep + 5*time.Second)
				c.Wire.Limit(30 << 10)
				c.Rejoin()
				time.Sleep(5 * time.Second)
				if n := c.Sides[b].Status().Deleted.Messages; keepOnB == keep && n > 1 {
					t.Errorf("b has taken %d that had expired", n-1)
				}
				c.awaitSafe()
				c.expectAlone(b, 1, 1)
				c.WantBinsReadable("user0")
			})
		})
	}
}
