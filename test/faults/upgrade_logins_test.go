package faults_test

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// accountCommand is this tree's, whatever the server runs.
func accountCommand(t *testing.T, s *pair.Server, line string) error {
	out, err := exec.Command(pairtest.Program(t), strings.Fields("account "+line+" --config "+s.ConfigFile)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("%s: %w: %s", line, err, out)
	}
	return nil
}

func lockBetweenReleases(t *testing.T, old string) {
	p := pairtest.New(t, pair.Options{})
	p.A.Program, p.B.Program = old, old
	for _, s := range p.Servers() {
		file := filepath.Join(s.Dir, "passwd")
		must.Succeed(t, os.WriteFile(file, []byte("ann@x:{PLAIN}a\n"), 0o600))
		must.Succeed(t, s.Configure(fmt.Sprintf("accounts = %q\npeer.lease = '1m'", file)))
	}
	pairtest.Link(t, p)
	must.Succeed(t, p.B.Stop())
	must.Succeed(t, p.A.Stop())
	p.A.Program = pairtest.Program(t)
	must.Succeed(t, p.A.Start())
	must.Eventually(t, func() error { return accountCommand(t, p.A, "lock ann@x") })
	must.Succeed(t, p.B.Start())
	must.Succeed(t, p.B.WaitReady(t.Context()))
	must.Succeed(t, exec.Command(old, "account", "set", "ann@x", "--quota", "1GiB", "--config", p.B.ConfigFile).Run())
	must.Succeed(t, p.B.Stop())
	p.B.Program = pairtest.Program(t)
	must.Succeed(t, p.B.Start())
	for _, s := range p.Servers() {
		must.Await(t, "the lock holds", func() bool {
			c, err := client.DialIMAP(s.IMAP, time.Minute)
			if err != nil {
				return false
			}
			defer c.Close()
			return strings.Contains(fmt.Sprint(c.Login("ann@x", "a")), "AUTHENTICATIONFAILED")
		})
	}
}
