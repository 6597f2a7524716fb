package node_test

// The link lives for as long as heartbeats cross, and nothing is done about a stream that is stuck until it has been silent for
// four leases. So while TCP backs off on the connection for rounds alone, a client whose side has had a notice waits for all of that.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugR7AStreamThatIsStuckDelaysNoClientForLong(t *testing.T) {
	skipIfRacing(t)
	if isolate.KnownBug(t) {
		return
	}
	for _, stuck := range []time.Duration{time.Second, 6200 * time.Millisecond} { // the control; TCP's first five back-offs
		atEachHome(t, fmt.Sprint("stuck for ", stuck), func(r *rig, account string) {
			r.wire.holdUpAllButSignals(a, stuck)
			r.promptly("a delivery on a", func() error { return r.send(a, account, "new", 10) })
			r.promptly("a listing on b", func() error { return r.current(b, account) })
			time.Sleep(stuck)
			r.converge()
		})
	}
}
