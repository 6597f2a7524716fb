// Any sender could add the field by which a loop of redirects was noticed. A script that met it failed, which undid
// all else that it had done, and no later script ran: neither the user's nor the operator's filing of spam.

package sieve

import (
	"fmt"
	"regexp"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

const n7Forgery = "X-Sieve-Redirected-From: " + user

func n7Archiving(t *testing.T) scene {
	archives := writeFile(t, t.TempDir(), "archive.sieve", `require "copy"; redirect :copy "archive@example.net";`)
	return start(t, fmt.Sprintf("before = [%q]\n%s", archives, stayLinked))
}

// n7Seal waits for the field that the relay has seen on mail to an address.
func n7Seal(sc scene, to string) (field string) {
	must.Await(sc, "a redirect to "+to, func() bool {
		for _, m := range sc.relay.Mail() {
			if m.To == to {
				field = regexp.MustCompile(`X-Twinbox-Redirected: \w+`).FindString(m.Text)
			}
		}
		return field != ""
	})
	return field
}

const n7Script = `if header :is "subject" "advert" { fileinto "Junk"; } else { redirect "bob@example.net"; discard; }`

// The mail comes back to the other side, with the seal that only the archive has seen.
func TestBugN7AForgedLoopSkipsNoScript(t *testing.T) {
	sc := n7Archiving(t)
	sc.install(sc.A, "main", n7Script)
	sc.deliver(sc.A, "first")
	seal := n7Seal(sc, "archive@example.net")
	sc.deliver(sc.B, "advert", n7Forgery, seal)
	sc.deliver(sc.B, "looped", n7Forgery, seal)
	sc.wantMail("INBOX/looped Junk/advert")
	sc.wantSent("first>archive@example.net", "first>bob@example.net")
}

func TestBugN7AForgedLoopDoesNotEscapeTheOperatorsArchive(t *testing.T) {
	sc := n7Archiving(t)
	sc.deliver(sc.A, "secret", n7Forgery, "X-Twinbox-Redirected: ")
	sc.deliver(sc.A, "plain")
	sc.wantSent("plain>archive@example.net", "secret>archive@example.net")
}

func TestBugN7AUsersSealStopsHisOwnRedirectButNotTheArchive(t *testing.T) {
	sc := n7Archiving(t)
	sc.install(sc.A, "main", n7Script)
	sc.deliver(sc.A, "forged", n7Forgery)
	sc.deliver(sc.B, "looped", n7Seal(sc, "bob@example.net"))
	sc.wantMail("INBOX/looped")
	sc.wantSent("forged>archive@example.net", "forged>bob@example.net", "looped>archive@example.net")
}
