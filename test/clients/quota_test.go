package clients

import (
	"bytes"
	"fmt"
	"os"
	"strings"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// Bug B14.
func TestAnOpenSessionFollowsItsQuota(t *testing.T) {
	t.Parallel()
	p := operated(t, "")
	s := login(t, p.A, user)
	for _, c := range []struct {
		quota, shown string
		fits         bool
	}{{"1KiB", "1", false}, {"1MiB", "1024", true}, {"2KiB", "2", false}} {
		must.Get(twinbox(t, p.A, "", "account", "set", user, "--quota", c.quota))(t)
		must.Eventually(t, func() error {
			if got := s.do(`GETQUOTA ""`).Untagged[0].Fields[1].List; len(got) != 3 || got[2].String() != c.shown {
				return fmt.Errorf("the quota is %s, and the session says %v", c.quota, got)
			}
			return nil
		})
		if _, err := s.Do("APPEND INBOX {4000+}\r\n%s", strings.Repeat("x", 4000)); (err == nil) != c.fits {
			t.Errorf("with a quota of %s, APPEND says %v", c.quota, err)
		}
	}
}

// Bug B16.
func TestNoMailBouncesByAQuotaThatThePeerHasRaised(t *testing.T) {
	t.Parallel()
	p := pairtest.New(t, pair.Options{})
	own := p.Accounts + "-b" // so that b hears of a command only over the link
	must.Succeed(t, os.WriteFile(own, must.Get(os.ReadFile(p.Accounts))(t), 0o600))
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure("quota.default = '1KiB'\nquota.reply = 552"))
	}
	config := must.Get(os.ReadFile(p.B.ConfigFile))(t)
	must.Succeed(t, os.WriteFile(p.B.ConfigFile, bytes.Replace(config, []byte(p.Accounts), []byte(own), 1), 0o600))
	must.Succeed(t, p.Start(t.Context()))
	mta := must.Get(client.DialLMTP(p.B.LMTP, patience))(t)
	defer mta.Close()
	offer := func(size int) error {
		return mta.Deliver("ann@example.test", user, append(letter("large"), bytes.Repeat([]byte("x\r\n"), size/3)...))
	}
	for size := 4 << 10; size < 1<<20; size *= 8 {
		must.Await(t, "mail for the full account bounces", func() bool { return strings.Contains(fmt.Sprint(offer(size)), "552 ") })
		p.Wire.Cut()
		must.Await(t, "it is deferred", func() bool { return strings.Contains(fmt.Sprint(offer(size)), "452 ") })
		must.Get(twinbox(t, p.A, "", "account", "set", user, "--quota", fmt.Sprintf("%dKiB", 2*size>>10)))(t)
		p.Wire.Heal()
		must.Eventually(t, func() error {
			err := offer(size)
			if strings.Contains(fmt.Sprint(err), "552 ") {
				t.Fatalf("mail that fits got %v", err)
			}
			return err
		})
	}
}
