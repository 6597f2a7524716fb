package clients

import (
	"bytes"
	"fmt"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// offer delivers a message of just under so many KiB, and returns the reply's code.
func offer(t *testing.T, s *pair.Server, to, subject string, kib int) int {
	t.Helper()
	mta := must.Get(client.DialLMTP(s.LMTP, patience))(t)
	defer mta.Close()
	return must.Get(mta.DeliverAll("ann@example.org", []string{to}, sized(subject, kib)))(t)[0].Code
}

func sized(subject string, kib int) []byte {
	return append([]byte("Subject: "+subject+"\r\n\r\n"), bytes.Repeat([]byte("xx\r\n"), kib*256-20)...)
}

func TestADomainsAccountsShareItsQuota(t *testing.T) {
	t.Parallel()
	const config = "quota.reply = 552\nquota.domains = {'*' = '%s', 'free.test' = '0'}"
	p := pairtest.Start(t, pair.Options{Users: 3, Config: fmt.Sprintf(config, "100KiB")})
	ann, bob, cy := pair.User(0), pair.User(1), pair.User(2)
	counts := func(want string) {
		t.Helper()
		for _, s := range p.Servers() {
			c := login(t, s, cy)
			must.Eventually(t, func() error {
				r, err := c.Do("GETQUOTAROOT INBOX")
				if err != nil {
					return err
				}
				storage := r.Untagged[len(r.Untagged)-1].Fields.At(1).List
				if got := fmt.Sprint(storage.At(1), " of ", storage.At(2)); got != want {
					return fmt.Errorf("side %v counts %s, want %s", s.Side, got, want)
				}
				return nil
			})
		}
	}
	gets := func(want int, s *pair.Server, to, subject string, kib int) {
		t.Helper()
		if got := offer(t, s, to, subject, kib); got != want {
			t.Fatalf("%q got %d, want %d", subject, got, want)
		}
	}
	gets(250, p.A, ann, "first", 40)
	gets(250, p.B, bob, "second", 40)
	counts("80 of 100")
	for _, s := range p.Servers() {
		must.Await(t, "mail bounces", func() bool { return offer(t, s, cy, "too much", 30) == 552 })
		_, err := login(t, s, cy).Append("INBOX", "", sized("too much", 30))
		says(t, fmt.Sprint(err), "OVERQUOTA")
		gets(250, s, ann, "first", 40) // a retry
	}
	says(t, must.Get(twinbox(t, p.A, "", "quota", "*@example.test"))(t), ann, bob, cy, "domain 79% of 100")

	pairtest.Part(t, p)
	gets(250, p.A, ann, "apart", 15)
	gets(250, p.B, bob, "apart", 15)
	gets(452, p.A, cy, "too much", 15)
	p.Wire.Heal()
	counts("110 of 100")

	awaitSafe(t, p)
	p.B.Kill()
	must.Succeed(t, p.B.Wipe())
	must.Succeed(t, p.A.Stop())
	pairtest.Link(t, p)
	counts("110 of 100")

	must.Eventually(t, func() error { // it needs the link
		_, err := twinbox(t, p.A, "", "account", "rename", ann, "ann@free.test")
		return err
	})
	counts("55 of 100")
	gets(250, p.A, "ann@free.test", "exempt", 200)
	reader := login(t, p.B, bob)
	reader.do("SELECT INBOX")
	reader.do(`STORE 1:* +FLAGS (\Deleted)`)
	reader.do("EXPUNGE")
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf(config, "200KiB")))
		s.Reload()
	}
	counts("0 of 200")
	gets(250, p.A, cy, "fits now", 190)
}

// Bug ED1. The mail counts in both accounts until the peer has it.
func TestAMoveCannotOverfillItsDomain(t *testing.T) {
	t.Parallel()
	p := pairtest.Start(t, pair.Options{Users: 2, Config: "quota.domains = {'*' = '100KiB'}"})
	ann, bob := login(t, p.A, pair.User(0)), login(t, p.A, pair.User(1))
	must.Get(bob.Do("SETACL INBOX %s lrite", pair.User(0)))(t)
	must.Get(ann.Append("INBOX", "", sized("large", 60)))(t)
	must.Get(ann.Do("SELECT INBOX"))(t)
	used := func() string {
		r := must.Get(bob.Do("GETQUOTAROOT INBOX"))(t)
		return fmt.Sprint(r.Untagged[len(r.Untagged)-1].Fields.At(1).List.At(1))
	}
	must.Await(t, "the domain is counted", func() bool { return used() == "60" })
	shared := "Shared/" + pair.User(1) + "/INBOX"
	_, err := ann.Do("COPY 1 %s", shared)
	says(t, fmt.Sprint(err), "OVERQUOTA")

	// Bug K237. A MOVE adds nothing, once the peer has it.
	must.Get(ann.Do("MOVE 1 %s", shared))(t)
	must.Await(t, "the mail counts once", func() bool { return used() == "60" })

	must.Succeed(t, p.B.Stop())
	must.Get(ann.Do("SELECT %s", shared))(t)
	_, err = ann.Do("MOVE 1 INBOX")
	says(t, fmt.Sprint(err), "OVERQUOTA")
}
