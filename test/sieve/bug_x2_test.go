// A delivery that a script only redirects is never checked against the quota. If the relay defers it, it stays in the
// queue, and if the relay refuses it, it is filed in INBOX "whatever the quota". So `redirect "nobody@...";` lets an
// account hold any amount of mail, and fill the disk that all accounts share.

package sieve

import (
	"fmt"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
)

func TestBugX2ARedirectThatTheRelayDoesNotTakeKeepsToTheQuota(t *testing.T) {
	const quota, size, letters = 1 << 20, 300 << 10, 40
	for name, c := range map[string]struct{ script, answer string }{
		"control":  {`keep;`, ""},
		"refused":  {`redirect "nobody@example.net";`, "550 5.1.1 No such user"},
		"deferred": {`redirect "nobody@example.net";`, "450 4.1.2 Domain not found"},
	} {
		t.Run(name, func(t *testing.T) {
			sc := start(t, stayLinked+"[quota]\ndefault = \"1MiB\"\n")
			sc.relay.Answer(func(stage string, _ sink.Mail) string {
				if stage == sink.Recipient {
					return c.answer
				}
				return ""
			})
			sc.install(sc.A, "main", c.script)
			taken, body := 0, strings.Repeat(strings.Repeat("x", 62)+"\r\n", size/64)
			for i := range letters {
				if err := sc.try(sc.A, user, append(letter(fmt.Sprint(i)), body...)); err == nil {
					taken++
				} else if !strings.Contains(err.Error(), "452 4.2.2") {
					t.Fatal(err)
				}
			}
			if len(sc.relay.Mail()) > 0 {
				t.Fatal("the relay has taken some")
			}
			if taken*size > quota+size {
				t.Errorf("the account holds %d messages of %d KiB, with a quota of %d KiB:\n%s", taken, size>>10, quota>>10, sc.twinbox("quota", user))
			}
		})
	}
}

func TestBugX2RepliesThatWaitKeepToTheQuota(t *testing.T) {
	sc := start(t, stayLinked+"[quota]\ndefault = \"1MiB\"\n")
	sc.relay.Answer(func(string, sink.Mail) string { return "450 4.3.2 Later" })
	const size = 50 << 10
	sc.install(sc.A, "main", `discard; vacation :seconds 0 "`+strings.Repeat(strings.Repeat("x", 62)+"\r\n", size/64)+`";`)
	for i := range 100 {
		if err := sc.try(sc.A, user, letter(fmt.Sprint(i))); err != nil {
			if !strings.Contains(err.Error(), "452 4.2.2") || i < 2 || (i-1)*size > 1<<20 {
				t.Errorf("after %d replies of %d KiB: %v", i, size>>10, err)
			}
			return
		}
	}
	t.Errorf("the queue has taken all: %s", sc.twinbox("quota", user))
}

func TestBugX2AFullAccountStillForwardsAndItsQueueBouncesNothing(t *testing.T) {
	sc := start(t, stayLinked+"[quota]\ndefault = \"1MiB\"\nreply = 552\n")
	large := func(subject string) []byte {
		return append(letter(subject), strings.Repeat(strings.Repeat("x", 62)+"\r\n", 600<<10/64)...)
	}
	must.Succeed(t, sc.try(sc.A, user, large("kept")))
	sc.relay.Answer(func(string, sink.Mail) string { return "450 4.3.2 Later" })
	sc.install(sc.A, "main", `redirect "bob@example.net";`)
	must.Succeed(t, sc.try(sc.A, user, large("first")))
	if err := sc.try(sc.A, user, large("second")); err == nil || !strings.Contains(err.Error(), "452 4.2.2") {
		t.Fatalf("with the first still in the queue, the second got %v", err)
	}
	sc.relay.Answer(func(string, sink.Mail) string { return "" })
	must.Eventually(t, func() error { return sc.try(sc.A, user, large("second")) })
	sc.wantSent("first>bob@example.net", "second>bob@example.net")
}

// The relay's outage is trouble of ours, and so is the room that it takes.
func TestBugX2MailThatOnlyTheQueueLeavesNoRoomForIsNotBounced(t *testing.T) {
	for name, config := range map[string]string{"after the message": "", "at RCPT": "at_rcpt = true\n"} {
		t.Run(name, func(t *testing.T) {
			sc := start(t, stayLinked+"[quota]\ndefault = \"1MiB\"\nreply = 552\n"+config)
			sc.relay.Answer(func(string, sink.Mail) string { return "450 4.3.2 Later" })
			sc.install(sc.A, "main", `redirect :copy "bob@example.net";`)
			must.Succeed(t, sc.try(sc.A, user, append(letter("first"), strings.Repeat(strings.Repeat("x", 62)+"\r\n", 600<<10/64)...)))
			if err := sc.try(sc.A, user, letter("second")); err == nil || !strings.Contains(err.Error(), "452 4.2.2") {
				t.Fatalf("with the first still in the queue, the second got %v", err)
			}
			sc.relay.Answer(func(string, sink.Mail) string { return "" })
			must.Eventually(t, func() error { return sc.try(sc.A, user, letter("second")) })
		})
	}
}
