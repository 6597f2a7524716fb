package catchup_test

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

func TestDeletedBodiesCrossWithLiveOnesOnlyOnAFastLink(t *testing.T) {
	rig.Long(t)
	const accounts, each, size = 100, 16, 8 << 10
	const live = accounts * each * size
	for rate, along := range map[int]bool{50_000_000 / 8: false, 1_000_000_000 / 8: true} {
		t.Run(fmt.Sprint(rate*8/1_000_000, " Mbit"), func(t *testing.T) {
			t.Parallel()
			rig.Story(t, func(r *rig.Rig) {
				c := crowd{r, accounts}
				c.Pair()
				c.Part()
				for i := range each {
					c.each(func(account string) {
						c.Must(c.Send(a, account, fmt.Sprint("kept ", i, account), size))
						c.Must(c.Send(a, account, fmt.Sprint("deleted ", i, account), size))
					})
				}
				c.each(func(account string) { c.DeleteUnread(a, account, "deleted") })
				c.Wire.SetRoundTrip(4 * time.Millisecond)
				c.Wire.Limit(rate)
				c.Wire.Repair()
				var crossed int64 // while live mail was still crossing
				for s := c.Sides[b].Status(); !s.CaughtUp; s = c.Sides[b].Status() {
					crossed = s.Bodies.Bytes
					time.Sleep(time.Millisecond)
				}
				t.Logf("%d bytes had crossed, of which about %d are live", crossed, live)
				if (crossed > live*9/8) != along {
					t.Errorf("deleted mail has gone along: %v", !along)
				}
				c.awaitSafe()
				c.expectAlone(b, each, each)
			})
		})
	}
}
