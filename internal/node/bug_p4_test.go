package node_test

// The link is silent for just under a lease, works for a moment, and then fails. That moment renews the lease, but is too short
// for a command that has been waiting. So a healthy server's client waits for two leases, where the promise is 3 s.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugP4TwoSilencesCostNoCommandMoreThanThreeSeconds(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for contact := time.Duration(0); contact < 100*time.Millisecond; contact += 10 * time.Millisecond { // with none it is one silence
		atEachHome(t, fmt.Sprint("a contact of ", contact), func(r *rig, account string) {
			r.wire.setRoundTrip(40 * time.Millisecond)
			c := r.login(account)
			time.Sleep(time.Second)
			const silence = 1500 * time.Millisecond
			r.wire.holdUp(a, silence)
			r.wire.holdUp(b, silence)
			defer time.AfterFunc(silence+contact-time.Millisecond, r.wire.cut).Stop()
			r.promptly("a STORE", func() error { return c.do(`STORE 1 +FLAGS (\Seen)`) })
		})
	}
}
