// Any sender can add the field by which a loop of redirects is noticed. A script that met it failed, which undid
// all else that it had done, and no later script ran: neither the user's nor the operator's filing of spam.

package sieve

import (
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
)

const n7Forgery = "X-Sieve-Redirected-From: " + user

func n7Archiving(t *testing.T) scene {
	archives := writeFile(t, t.TempDir(), "archive.sieve", `require "copy"; redirect :copy "archive@example.net";`)
	return start(t, fmt.Sprintf("before = [%q]\n%s", archives, stayLinked))
}

func TestBugN7AForgedLoopSkipsNoScript(t *testing.T) {
	sc := n7Archiving(t)
	sc.install(sc.A, "main", `if header :is "subject" "advert" { fileinto "Junk"; } else { redirect "bob@example.net"; discard; }`)
	sc.deliver(sc.A, "advert", n7Forgery)
	sc.deliver(sc.A, "looped", n7Forgery)
	sc.wantMail("INBOX/looped Junk/advert")
	sc.wantSent()
}

// Nothing in a message tells a forged field from one that this server wrote.
func TestBugN7AForgedLoopDoesNotEscapeTheOperatorsArchive(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	sc := n7Archiving(t)
	sc.deliver(sc.A, "secret", n7Forgery)
	sc.deliver(sc.A, "plain")
	sc.awaitLog(sc.A, "handed a message to the relay")
	sc.awaitQueue(sc.A, 0)
	if got := len(sc.relay.Mail()); got != 2 {
		t.Errorf("the archive has %d of the 2 messages", got)
	}
}
