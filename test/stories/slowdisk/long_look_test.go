package slowdisk_test

import (
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug CR8. The peer stores nothing, so each look goes ahead, and new mail has come before each.
func TestALongListingOfABusyAccountWarnsASlowPeerOnlyOnce(t *testing.T) {
	t.Parallel()
	const doublings, trip = 14, 200 * time.Millisecond
	rig.Story(t, func(r *rig.Rig) {
		account := rig.AccountAt(a)
		r.Pair()
		r.Must(r.Send(a, account, "first", 10))
		r.Multiply(account, doublings)
		c := r.Login(account)
		r.Must(c.Do("SELECT Trash"))
		r.Settle()
		r.Wire.SetRoundTrip(trip)
		cure := r.Stall(1500*time.Millisecond, rig.Metadata, rig.Bodies)
		stop := r.Every(trip/4, func(i int, clients *sync.WaitGroup) {
			clients.Go(func() { r.Must(r.Send(a, account, fmt.Sprint("new ", i), 10)) })
		})
		r.Must(c.Do("STORE 1:* +FLAGS.SILENT (read)"))
		began := time.Now()
		listed := strings.Count(c.Ask("FETCH 1:* FLAGS"), " FETCH ")
		if trips := time.Since(began) / trip; listed != 1+1<<doublings || trips > 6 { // a thousand at a time would take 16
			t.Errorf("listing %d messages took %d round trips", listed, trips)
		}
		stop()
		cure()
	})
}
