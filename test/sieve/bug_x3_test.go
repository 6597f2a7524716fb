// When a script redirects a message to several addresses and the relay refuses them for good, each refusal files the
// message in INBOX again: the copy's identity follows from the post's, and not from the delivery's. One delivery is then in INBOX up to four times.

package sieve

import (
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
)

func TestBugX3MailWhoseRedirectsAreAllRefusedIsInTheInboxOnce(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	for name, script := range map[string]string{
		"control": `redirect "one@example.net";`,
		"three":   `redirect "one@example.net"; redirect "two@example.net"; redirect "three@example.net";`,
	} {
		t.Run(name, func(t *testing.T) {
			sc := start(t, stayLinked)
			sc.relay.Answer(func(stage string, _ sink.Mail) string {
				if stage == sink.Recipient {
					return "554 5.7.1 Relay access denied"
				}
				return ""
			})
			sc.install(sc.A, "main", script)
			sc.deliver(sc.A, "hello")
			must.Await(t, "the relay to refuse all", func() bool {
				return strings.Count(sc.A.Log(), "refused a message for good") == strings.Count(script, "redirect")
			})
			for _, s := range sc.Servers() {
				if got := must.Get(sc.contents(s))(t); got != "INBOX/hello" {
					t.Errorf("side %v has %q, want the one delivery once", s.Side, got)
				}
			}
		})
	}
}
