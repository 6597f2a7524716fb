// A delivery's identity has the account and the detail, but not the address. So when one message is sent to two aliases
// of an account, the second recipient passes for a retry: it gets a 250, and its script never runs. What a script does by
// `envelope "to"`, such as forwarding the mail for one alias, or filing it apart from a spam trap's, is silently left out.

package sieve

import (
	"fmt"
	"os"
	"testing"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/sink"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugX6AScriptSeesEachRecipientOfAMessage(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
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
