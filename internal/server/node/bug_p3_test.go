package node_test

// A side that is apart has hidden a message, as its body had not crossed. The MTA's retry then brings the body, and gets a 250 there.
// That side can now serve the message, but goes on hiding it until the link is back, however long that takes.

import (
	"fmt"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/lab/isolate"
)

func TestBugP3ASideShowsMailThatItHasAcknowledgedThoughItHadHiddenIt(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, read := range []bool{false, true} {
		atEachHome(t, fmt.Sprint("a client read before the retry: ", read), func(r *rig, account string) {
			r.strand(b, account, func() {})
			if r.part(); read {
				r.readWhatIsLeft(a, account)
			}
			r.must(r.send(a, account, "stranded", 0))
			time.Sleep(time.Minute)
			if n := r.copies(a, account, mailbox.Inbox); n != 1 {
				r.t.Errorf("a minute after its 250, a shows the message %d times", n)
			}
		})
	}
}
