package sieve

import (
	"bytes"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/support/client"
)

// imap runs commands as the user, and returns the last one's result.
func (sc scene) imap(commands ...string) (last client.Result) {
	c := must.Get(client.DialIMAP(sc.A.IMAP, patience))(sc)
	defer c.Close()
	must.Succeed(sc, c.Login(user, pair.Password))
	for _, command := range commands {
		last = must.Get(c.Do("%s", command))(sc)
	}
	return last
}

func (sc scene) deliverWithDetails(details ...string) {
	for _, detail := range details {
		must.Succeed(sc, sc.try(sc.A, "u0+"+detail+"@example.test", letter(detail)))
	}
}

// scriptsThatKeep are the ways for mail to be kept.
var scriptsThatKeep = map[string]string{"no script": "", "keep": "keep;"}

func TestADetailNeverFilesInSentDraftsOrTrash(t *testing.T) {
	for name, script := range scriptsThatKeep {
		t.Run(name, func(t *testing.T) {
			sc := start(t, stayLinked)
			if script != "" {
				sc.install(sc.A, "main", script)
			}
			sc.imap("CREATE Shop", "RENAME Drafts Entwuerfe", "CREATE Drafts", "CREATE Sent/2026", "CREATE Gesendet") // the last is bug I36
			sc.deliverWithDetails("Shop", "Sent", "Sent/2026", "Drafts", "Entwuerfe", "Trash", "Gesendet")
			sc.wantMail("INBOX/Drafts INBOX/Entwuerfe INBOX/Gesendet INBOX/Sent INBOX/Sent/2026 INBOX/Trash Shop/Shop")
		})
	}
}

func TestOnlyScriptsSeeDeliveredTo(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `
		if header :index 1 :is "delivered-to" "u0+shop@example.test" { addflag "first"; }
		if address :index 2 :is "Delivered-To" "list@example.org" { addflag "earlier"; }
		if address :detail :is "Delivered-To" "shop" { addflag "detail"; }`)
	text := letter("hello", "Delivered-To: list@example.org")
	must.Succeed(t, sc.try(sc.A, "u0+shop@example.test", text))
	sc.wantMail("INBOX/hello[detail earlier first]")
	stored := sc.imap("EXAMINE INBOX", "FETCH 1 BODY.PEEK[]").Messages()[0].Body
	if !bytes.Equal(stored, append([]byte("Return-Path: <"+sender+">\r\n"), text...)) {
		t.Errorf("stored %q", stored)
	}
}

func TestVacationKnowsAnAddressThatHasAName(t *testing.T) {
	sc := start(t, stayLinked)
	sc.install(sc.A, "main", `vacation :addresses ["", "no address", "Pat Doe <Sales@example.test>"] "Away.";`)
	must.Succeed(t, sc.try(sc.A, user, []byte("To: sales@example.test\r\nSubject: offer\r\n\r\n")))
	sc.wantSent("Auto: offer>" + sender)
}

func TestFilingByDetailCanBeTurnedOff(t *testing.T) {
	for name, script := range scriptsThatKeep {
		t.Run(name, func(t *testing.T) {
			sc := start(t, "[lmtp]\nfile_by_detail = false\n"+stayLinked)
			if script != "" {
				sc.install(sc.A, "main", script)
			}
			sc.imap("CREATE Shop")
			sc.deliverWithDetails("Shop")
			sc.wantMail("INBOX/Shop")
		})
	}
}

func TestMailThatBouncesIsNotLoggedAsDeferred(t *testing.T) {
	sc := start(t, "[quota]\ndefault = '1KiB'\nreply = 552\n"+stayLinked)
	must.Await(t, "the log to tell of a bounce", func() bool {
		reply, _ := sc.try(sc.A, user, append(letter("large"), bytes.Repeat([]byte("x\r\n"), 1000)...)).(client.Reply)
		return reply.Code == 552 && strings.Contains(sc.A.Log(), `msg="bounced a delivery"`)
	})
}
