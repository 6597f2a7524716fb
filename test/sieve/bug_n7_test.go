// Any sender could add the field by which a loop of redirects was noticed. A script that met it failed, which undid
// all else that it had done, and no later script ran: neither the user's nor the operator's filing of spam.

package sieve

import (
	"fmt"
	"regexp"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
)

const forgedLoop = "X-Sieve-Redirected-From: " + user

func archivingScene(t *testing.T) scene {
	archives := writeFile(t, t.TempDir(), "archive.sieve", `require "copy"; redirect :copy "archive@example.net";`)
	return start(t, fmt.Sprintf("before = [%q]\n%s", archives, stayLinked))
}

// awaitSeal waits for the field that the relay has seen on mail to an address.
func awaitSeal(sc scene, to string) (field string) {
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

const advertScript = `if header :is "subject" "advert" { fileinto "Junk"; } else { redirect "bob@example.net"; discard; }`

// The mail comes back to the other side, with the seal that only the archive has seen.
func TestBugN7AForgedLoopSkipsNoScript(t *testing.T) {
	sc := archivingScene(t)
	sc.install(sc.A, "main", advertScript)
	sc.deliver(sc.A, "first")
	seal := awaitSeal(sc, "archive@example.net")
	sc.deliver(sc.B, "advert", forgedLoop, seal)
	sc.deliver(sc.B, "looped", forgedLoop, seal)
	sc.wantMail("INBOX/looped Junk/advert")
	sc.wantSent("first>archive@example.net", "first>bob@example.net")
}

func TestBugN7AForgedLoopDoesNotEscapeTheOperatorsArchive(t *testing.T) {
	sc := archivingScene(t)
	sc.deliver(sc.A, "secret", forgedLoop, "X-Twinbox-Redirected: ")
	sc.deliver(sc.A, "plain")
	sc.wantSent("plain>archive@example.net", "secret>archive@example.net")
}

func TestBugN7AUsersSealStopsHisOwnRedirectButNotTheArchive(t *testing.T) {
	sc := archivingScene(t)
	sc.install(sc.A, "main", advertScript)
	sc.deliver(sc.A, "forged", forgedLoop)
	sc.deliver(sc.B, "looped", awaitSeal(sc, "bob@example.net"))
	sc.wantMail("INBOX/looped")
	sc.wantSent("forged>archive@example.net", "forged>bob@example.net", "looped>archive@example.net")
}
