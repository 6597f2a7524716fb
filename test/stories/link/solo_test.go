package link_test

import (
	"sync"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/rig"
)

// Bug SO1. Side a shows new mail before its lease is over, and is gone before anybody is alone. 1.2.0 kept that client waiting, and so renumbered nothing.
func TestASideThatStopsWithinALeaseOfACutCostsNoUID(t *testing.T) {
	rig.Long(t)
	if isolate.KnownBug(t, "SO1", `a message was renumbered 1 times`) {
		return
	}
	rig.AtEachHome(t, "a user who fails over", func(r *rig.Rig, account string) {
		r.Wire.SetRoundTrip(20 * time.Millisecond)
		h := r.Sides[a].Open(account)
		r.Must(r.Read(a, account))
		time.Sleep(2 * rig.Bound)
		r.Wire.Cut()
		var clients sync.WaitGroup // they may be cut off
		clients.Go(func() { _ = r.Send(a, account, "on a", 10) })
		time.Sleep(100 * time.Millisecond)
		clients.Go(func() { _ = r.Read(a, account) })
		time.Sleep(time.Second)
		h.Close()
		r.Stop(a)
		clients.Wait()
		r.Must(r.Send(b, account, "on b", 10))
		r.Must(r.Read(b, account))
		r.Restart(a, r.Sides[a].FS)
		r.Rejoin()
		r.ConvergeWithin(0)
	})
}
