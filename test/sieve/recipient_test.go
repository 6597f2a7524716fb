package sieve

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/config"
	"twinbox.dev/twinbox/internal/core/mailbox"
	"twinbox.dev/twinbox/internal/fleet/directory"
	"twinbox.dev/twinbox/internal/lab/fleet"
	"twinbox.dev/twinbox/internal/lab/fleet/fleettest"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sink"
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

// Bug X6. A delivery's identity has the account and the detail, but not the address. So when one message is sent to two aliases
// of an account, the second recipient passes for a retry: it gets a 250, and its script never runs. What a script does by
// `envelope "to"`, such as forwarding the mail for one alias, or filing it apart from a spam trap's, is silently left out.
func TestAScriptSeesEachRecipientOfAMessage(t *testing.T) {
	for name, to := range map[string][]string{
		"control": {"u0+old@example.test", "u0+sales@example.test"},
		"aliases": {"old@example.test", "sales@example.test"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay := must.Get(sink.Start())(t)
			t.Cleanup(func() { relay.Close() })
			sc := scene{t, pairtest.New(t, pair.Options{Config: fmt.Sprintf("[sieve]\nrelay = %q\n%s", relay.Addr(), stayLinked)}), relay}
			line := user + ":{PLAIN}" + pair.Password + "::::::aliases=old@example.test,sales@example.test\n"
			must.Succeed(t, os.WriteFile(sc.Accounts, []byte(line), 0o600))
			pairtest.Link(t, sc.Pair)
			sc.install(sc.A, "main", `if envelope :contains "to" "old@" { fileinto "Trash"; }
				if envelope :contains "to" "sales@" { fileinto :create "Sales"; }`)

			mta := must.Get(client.DialLMTP(sc.A.LMTP, patience))(t)
			defer mta.Close()
			for i, reply := range must.Get(mta.DeliverAll(sender, to, letter("order")))(t) {
				if !reply.OK() {
					t.Fatalf("%s: %v", to[i], reply)
				}
			}
			if got, want := must.Get(sc.contents(sc.A))(t), "Sales/order Trash/order"; got != want {
				t.Errorf("both recipients got a 250, and the account has %q, want %q", got, want)
			}
		})
	}
}

// Bug X6. At the end of a move the old pair forwards the account's mail to the new one.
func TestAScriptSeesEachAliasOfForwardedMail(t *testing.T) {
	t.Parallel()
	f := fleettest.Start(t, fleet.Options{Pairs: 2, Options: pair.Options{Users: 1, Config: "[sieve]\n" + stayLinked}})
	owner, former := scene{T: t, Pair: f.Pairs[0]}, scene{T: t, Pair: f.Pairs[1]}
	owner.install(owner.A, "main", `if envelope :contains "to" "old@" { fileinto "Trash"; } else { fileinto "Sent"; }`)
	d := must.Get(directory.Open(config.Directory{Endpoints: []string{f.Endpoint}}))(t)
	defer d.Close()
	must.Get(d.Update(t.Context(), user, func(record *directory.Account) error {
		record.Aliases = []auth.Alias{{Name: "old@example.test"}, {Name: "sales@example.test"}}
		return nil
	}))(t)
	// The move stays at its last step, as the side that would end it is paused.
	home := former.Servers()[mailbox.Home(user)]
	home.Pause()
	defer home.Resume()
	must.Get(d.Update(t.Context(), user, func(record *directory.Account) error {
		record.Move = &directory.Move{From: fleet.PairName(1), To: record.Pair, Phase: directory.Freeing, Step: "not over"}
		return nil
	}))(t)
	for _, alias := range []string{"old@example.test", "sales@example.test"} {
		must.Eventually(t, func() error { return former.try(former.Servers()[mailbox.Home(user).Peer()], alias, letter("order")) })
	}
	if got, want := must.Get(owner.contents(owner.A))(t), "Sent/order Trash/order"; got != want {
		t.Errorf("both recipients got a 250, and the account has %q, want %q", got, want)
	}
}
