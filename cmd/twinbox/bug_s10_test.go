// `twinbox resume` says that, if the peer turns out to be there, "the peer's copy then stands, and mail taken here meanwhile is added
// to it". On a new machine, which has no witness, it founds another pair instead. The peer is then refused for good, the
// mail that this side had accepted never crosses, and the error tells the operator to empty one of the two data folders.

package main

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
)

func TestBugS10MailTakenAfterResumeReachesAPeerThatComesBack(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	t.Parallel()
	for _, witness := range []bool{true, false} {
		t.Run(fmt.Sprint("witness=", witness), func(t *testing.T) {
			t.Parallel()
			p := pairtest.Start(t, pair.Options{})
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "before"))
			awaitCalm(t, p)
			must.Succeed(t, errors.Join(p.Stop(), p.A.Wipe()))
			if !witness {
				must.Succeed(t, os.Remove(p.A.Witness))
			}
			must.Succeed(t, errors.Join(p.A.Start(), p.A.WaitReady(t.Context())))
			expect(t, p.A, "resume --yes", 0, "Side a is serving")
			must.Succeed(t, deliver(p.A.LMTP, pair.User(0), "meanwhile"))

			must.Succeed(t, errors.Join(p.B.Start(), p.B.WaitReady(t.Context())))
			var shown [2]int
			for deadline := time.Now().Add(30 * time.Second); shown != [2]int{2, 2}; time.Sleep(time.Second) {
				if time.Now().After(deadline) {
					out, _ := command(t, "status", "--config", p.A.ConfigFile).CombinedOutput()
					t.Fatalf("of 2 messages the sides show %v:\n%s", shown, out)
				}
				shown = [2]int{inbox(p.A.IMAP, pair.User(0), pair.Password), inbox(p.B.IMAP, pair.User(0), pair.Password)}
			}
		})
	}
}
