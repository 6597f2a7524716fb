package sieve

import (
	"fmt"
	"regexp"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/sink"
)

// Bug N7. Any sender could add the field by which a loop of redirects was noticed. A script that met it failed, which undid
// all else that it had done, and no later script ran: neither the user's nor the operator's filing of spam.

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

// Bug N7. The mail comes back to the other side, with the seal that only the archive has seen. Other mail with that seal is archived too.
func TestAForgedLoopSkipsNoScript(t *testing.T) {
	sc := archivingScene(t)
	sc.install(sc.A, "main", advertScript)
	sc.deliver(sc.A, "first")
	seal := awaitSeal(sc, "archive@example.net")
	sc.deliver(sc.B, "advert", forgedLoop, seal)
	sc.deliver(sc.B, "looped", forgedLoop, seal)
	sc.deliver(sc.B, "first", forgedLoop, seal)
	sc.wantMail("INBOX/first INBOX/looped Junk/advert")
	sc.wantSent("advert>archive@example.net", "first>archive@example.net", "first>bob@example.net", "looped>archive@example.net")
}

// Bug N7.
func TestAForgedLoopDoesNotEscapeTheOperatorsArchive(t *testing.T) {
	sc := archivingScene(t)
	sc.deliver(sc.A, "secret", forgedLoop, "X-Twinbox-Redirected: ")
	sc.deliver(sc.A, "plain")
	sc.wantSent("plain>archive@example.net", "secret>archive@example.net")
}

// Bug N7.
func TestAUsersSealStopsHisOwnRedirectButNotTheArchive(t *testing.T) {
	sc := archivingScene(t)
	sc.install(sc.A, "main", advertScript)
	sc.deliver(sc.A, "forged", forgedLoop)
	sc.deliver(sc.B, "looped", awaitSeal(sc, "bob@example.net"))
	sc.wantMail("INBOX/looped")
	sc.wantSent("forged>archive@example.net", "forged>bob@example.net", "looped>archive@example.net")
}

// Bug X2. A delivery that a script only redirects is never checked against the quota. If the relay defers it, it stays in the
// queue, and if the relay refuses it, it is filed in INBOX "whatever the quota". So `redirect "nobody@...";` lets an
// account hold any amount of mail, and fill the disk that all accounts share.
func TestARedirectThatTheRelayDoesNotTakeKeepsToTheQuota(t *testing.T) {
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

// Bug X2.
func TestRepliesThatWaitKeepToTheQuota(t *testing.T) {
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

// Bug X2.
func TestAFullAccountStillForwardsAndItsQueueBouncesNothing(t *testing.T) {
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

// Bug X2. The relay's outage is trouble of ours, and so is the room that it takes.
func TestMailThatOnlyTheQueueLeavesNoRoomForIsNotBounced(t *testing.T) {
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

// Bug X3. When a script redirects a message to several addresses and the relay refuses them for good, each refusal files the
// message in INBOX again: the copy's identity follows from the post's, and not from the delivery's. One delivery is then in INBOX up to four times.
func TestMailWhoseRedirectsAreAllRefusedIsInTheInboxOnce(t *testing.T) {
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
