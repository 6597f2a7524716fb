package faults_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// continueBackups adds to one folder with each release's command, of each release's server, and restores every backup with this one.
func continueBackups(t *testing.T, old string) {
	ours, root := pairtest.Program(t), t.TempDir()
	p := pairtest.New(t, pair.Options{})
	run := func(program string, args ...string) {
		t.Helper()
		p.A.Program = program
		if out, err := p.A.Command(t.Context(), args...); err != nil {
			t.Fatalf("%s: %v: %s", args, err, out)
		}
	}
	for i, by := range []struct{ server, command string }{{old, old}, {old, ours}, {ours, ours}, {ours, old}, {ours, ours}} {
		p.A.Program, p.B.Program = by.server, by.server
		pairtest.Link(t, p)
		lmtp := must.Get(client.DialLMTP(p.A.LMTP, time.Minute))(t)
		must.Succeed(t, errors.Join(lmtp.Deliver("s@sender.test", pair.User(0), numbered(i)), lmtp.Close()))
		run(by.command, "backup", root)
		must.Succeed(t, p.Stop())
	}

	taken := must.Get(filepath.Glob(root + "/2*Z"))(t)
	first := must.Get(filepath.Glob(taken[0] + "/bodies/*.seg"))(t)[0]
	firstIn := func(backup int) os.FileInfo {
		return must.Get(os.Stat(strings.Replace(first, taken[0], taken[backup], 1)))(t)
	}
	for _, shares := range [][2]int{{0, 1}, {0, 2}, {3, 4}} { // the old command shares nothing with a backup that it refuses
		if !os.SameFile(firstIn(shares[0]), firstIn(shares[1])) {
			t.Errorf("%s was copied again between the backups %v", first, shares)
		}
	}
	run(old, "backup", "--check", taken[1])
	if out, err := p.A.Command(t.Context(), "backup", "--check", taken[2]); err == nil || !strings.Contains(string(out), "run a newer release") { // Bug OT9.
		t.Errorf("the old command reads a backup of newer data: %s", out)
	}
	for last, backup := range taken {
		must.Succeed(t, errors.Join(p.A.Wipe(), p.B.Wipe(), os.Remove(p.A.Witness), os.Remove(p.B.Witness)))
		run(ours, "backup", "--check", backup)
		run(ours, "restore", "server", backup)
		pairtest.Link(t, p)
		must.Eventually(t, func() error { return holdsNumbered(p.B, last+1) })
		must.Succeed(t, p.Stop())
	}
}

// numbered returns a message. The first is large enough for a file of its own, whose length no restart changes.
func numbered(i int) []byte {
	text := fmt.Appendf(nil, "Subject: %d\r\n\r\n", i)
	for n := uint64(1); i == 0 && len(text) < 6<<20; n = n*6364136223846793005 + 1 {
		text = fmt.Appendf(text, "%x\r\n", n)
	}
	return text
}

func holdsNumbered(s *pair.Server, want int) error {
	c, err := client.DialIMAP(s.IMAP, time.Minute)
	if err != nil {
		return err
	}
	defer c.Close()
	loginErr := c.Login(pair.User(0), pair.Password)
	_, openErr := c.Do("EXAMINE INBOX")
	result, err := c.Do("FETCH 1:* BODY.PEEK[]")
	whole := 0
	for i, m := range result.Messages() {
		if strings.HasSuffix(string(m.Body), string(numbered(i))) {
			whole++
		}
	}
	if whole != want || len(result.Messages()) != want {
		return fmt.Errorf("%d messages of %d are whole, want %d (%v)", whole, len(result.Messages()), want, errors.Join(loginErr, openErr, err))
	}
	return nil
}
