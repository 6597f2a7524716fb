package slowdisk_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug Z12. The peer's own clients come before it cedes an account's lead, just then, or afterwards.
func TestClientsOfASideThatCedesTheLeadSeeNothingStaleOrRenumbered(t *testing.T) {
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		r.Pair()
		time.Sleep(rig.Bound)
		use := func(side int, account string) {
			name := fmt.Sprint("on ", side)
			r.Must(r.Send(side, account, name, 100))
			r.Must(r.Current(side, account))
			r.Must(r.Mark(side, account, name, mailbox.Flagged))
			r.Must(r.Current(1-side, account))
		}
		r.KeepsTheLink(func() {
			r.Wire.HoldUpAllButSignals(a, 1800*time.Millisecond)
			var clients sync.WaitGroup
			for i := range 100 {
				account := fmt.Sprint("m", i)
				clients.Go(func() { use(a, account) })
				clients.Go(func() {
					time.Sleep(time.Duration(i) * 20 * time.Millisecond)
					use(b, account)
				})
			}
			clients.Wait()
		})
		r.ConvergeWithin(0)
	})
}
