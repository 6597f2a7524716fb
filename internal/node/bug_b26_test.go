package node_test

import (
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/core/mailbox"
)

// A side that had yet to make its first link passed for one that is apart, and so didn't wait for the scripts.
func TestBugB26AnOldDiskThatHasJustStartedWaitsForTheScripts(t *testing.T) {
	t.Parallel()
	const account = "ann"
	for name, peerAnswers := range map[string]bool{"the peer answers": true, "it doesn't": false} {
		t.Run(name, func(t *testing.T) {
			story(t, func(r *rig) {
				runFilters(r)
				stock(r)
				backup := r.image(b, 100)
				installScript(r, a, account, `require ["fileinto", "mailbox"]; fileinto :create "Filed";`)
				r.settle()
				r.wire.cut()
				r.restore(b, backup)
				r.start(b)
				if peerAnswers {
					time.AfterFunc(50*time.Millisecond, r.wire.repair)
				}
				r.inTime(2*time.Second, "a delivery", func() error { return r.send(b, account, "stranded", 100) })
				if !peerAnswers {
					r.wire.repair()
				}
				r.settle()
				if want := map[bool]string{true: "Filed", false: mailbox.Inbox}[peerAnswers]; r.copies(a, account, want) != 1 {
					t.Errorf("the message is not in %s", want)
				}
			})
		})
	}
}
