package catchup_test

import (
	"fmt"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// On a narrow link the peer's answers wait behind the backlog. That is no silence, so new mail still waits for its receipt.
func TestAQueueBehindABacklogIsNoSilence(t *testing.T) {
	rig.Long(t)
	t.Parallel()
	rig.Story(t, func(r *rig.Rig) {
		rig.Stock(r)
		r.Stop(b)
		r.DeliverApart(a, "other", 3000)
		r.Wire.Limit(80 << 10)
		r.Wire.Repair()
		r.Restart(b, r.Sides[b].FS)
		r.AwaitLink()
		stop := r.Every(50*time.Millisecond, func(i int, clients *sync.WaitGroup) {
			account, taker, reader := fmt.Sprint("s", i), i%2, 1-i%2
			clients.Go(func() {
				defer r.Sides[reader].Open(account).Close()
				r.Must(r.Read(reader, account))
				r.Must(r.Send(taker, account, "m", 10))
				if err := r.Current(reader, account); err != nil {
					t.Errorf("on a linked pair: %v", err)
				}
			})
		})
		time.Sleep(5 * time.Second)
		stop()
		r.Wire.Limit(0)
		r.ConvergeWithin(0)
	})
}
