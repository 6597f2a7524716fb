// All recipients of a message run their scripts at once, and each parses the message for itself. Nothing bounds the sum:
// the limits are by account. A stranger's message takes some 4 MiB for each recipient whose script looks at the header, as the spam
// script of docs/sieve.md does, and 16 MiB for each whose script looks at the body. Twenty such messages take 4 or 16 GiB.

package sieve

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/lab/isolate"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

func TestBugX7MailToManyRecipientsTakesBoundedMemory(t *testing.T) {
	if isolate.KnownBug(t) {
		return
	}
	// By default Postfix makes 20 connections, with 50 recipients on each.
	const recipients, most = 50, 512 << 20
	const spam = `require ["fileinto", "special-use", "spamtest", "relational", "comparator-i;ascii-numeric"];
		if spamtest :value "ge" :comparator "i;ascii-numeric" "6" { fileinto :specialuse "\\Junk" "Junk"; }`
	manyFields, longText := strings.Repeat("a:\r\n", 250_000), strings.Repeat(strings.Repeat("x", 62)+"\r\n", 8<<20/64)
	for _, c := range []struct {
		name, script, header, body string
		connections                int
	}{
		{"control", `keep;`, manyFields, longText, 8},
		{"header", spam, manyFields, "", 8},
		{"body", `require ["body", "fileinto"]; if body :contains "You have won" { fileinto "Junk"; }`, "", longText, 2},
	} {
		t.Run(c.name, func(t *testing.T) {
			config := fmt.Sprintf("[sieve]\nspam_header = \"X-Spam-Score\"\nbefore = [%q]\n%s", writeFile(t, t.TempDir(), "all.sieve", c.script), stayLinked)
			p := pairtest.Start(t, pair.Options{Users: c.connections * recipients, Config: config, Env: []string{"GOMAXPROCS=4"}})
			before := p.A.Usage().PeakRSS
			var senders errgroup.Group
			for i := range c.connections {
				senders.Go(func() error {
					mta, err := client.DialLMTP(p.A.LMTP, 2*patience)
					if err != nil {
						return err
					}
					defer mta.Close()
					var to []string
					for k := range recipients {
						to = append(to, pair.User(i*recipients+k))
					}
					_, err = mta.DeliverAll(sender, to, fmt.Appendf(nil, "%s%s%s", c.header, letter(fmt.Sprint(i)), c.body))
					return err
				})
			}
			must.Succeed(t, senders.Wait())
			grew := p.A.Usage().PeakRSS - before
			if t.Logf("%d messages of %d KiB, to %d recipients each, took %d MiB", c.connections, len(c.header+c.body)>>10, recipients, grew>>20); grew > most {
				t.Errorf("that is more than %d MiB", most>>20)
			}
		})
	}
}
