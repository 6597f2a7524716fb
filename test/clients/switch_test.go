package clients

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
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/support/client"
)

// The source has the master user of the runbook, with the ACL plugin on.
func TestAnImportSaysWhatItDidNotCarry(t *testing.T) {
	t.Parallel()
	source := dovecot(t, `mail_plugins = quota acl
protocol imap {
  mail_plugins = quota acl imap_quota imap_acl
}
plugin {
  acl = vfile
  acl_user = %u
  quota = count:User quota
  quota_vsizes = yes
  quota_rule = *:storage=2G
}
passdb {
  driver = static
  args = password=moving
  master = yes
}
`)
	deliver(t, source, "1")
	old := login(t, source, user)
	old.do("CREATE Work")
	old.do("SETACL Work bob@example.test lr")
	p, dir := operated(t, stayLinked), t.TempDir()
	write(t, dir, "password", "moving\n")
	importAll := func() string {
		return must.Get(twinbox(t, p.A, user+"\n", "import", "imap", "--plain", "imap://"+source.IMAP, "-",
			"--master", "mover", "--master-password-file", filepath.Join(dir, "password")))(t)
	}
	says(t, importAll(), "1 new message", "quota of 2GiB was not carried", "the rights of bob@example.test were not carried: no account has that name")
	must.Get(twinbox(t, p.A, "", "account", "set", user, "--quota", "2GiB"))(t)
	if out := importAll(); strings.Contains(out, "quota of") {
		t.Errorf("it still warns of the quota:\n%s", out)
	}
}

func TestMbsyncDownloadsNothingAgainAfterGoingBack(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	p, cache := operated(t, stayLinked), t.TempDir()
	must.Get(twinbox(t, p.A, "x\n", "account", "add", "../odd", "--scheme", "PLAIN"))(t)
	deliver(t, p.A, "1", "2", "3")
	if got := mbsync(t, cache, p.B); got != 3 {
		t.Fatalf("mbsync downloaded %d messages, want 3", got)
	}
	reader := dovecot(t, "mail_location = maildir:~/vmail/%u\nmail_plugins = listescape\n")
	home := homeOf(t, reader)
	must.Succeed(t, os.RemoveAll(home+"/vmail"))
	says(t, must.Get(twinbox(t, p.A, "", "export", "--all", home+"/vmail"))(t), "Wrote 11 of 11 accounts")
	if _, err := os.Stat(home + "/odd"); err == nil {
		t.Error("an account's name led out of the folder")
	}
	run(t, home, "chown", "-R", "--reference", home, "vmail")
	if got := mbsync(t, cache, reader); got != 0 || len(must.Get(look(login(t, reader, user).IMAP, "INBOX"))(t).Mail) != 3 {
		t.Errorf("mbsync downloaded %d messages again, or Dovecot lacks some", got)
	}

	must.Succeed(t, p.B.Stop())
	must.Await(t, "a side that is alone exports nothing unasked", func() bool {
		out, err := twinbox(t, p.A, "", "export", "--all", t.TempDir())
		return err != nil && strings.Contains(out, "--apart")
	})
	says(t, must.Get(twinbox(t, p.A, "", "export", "--all", home+"/vmail"))(t), "Wrote 0 of 11", "Left 11 accounts")
}

// startHAProxy runs the configuration that we ship, and returns a server whose ports are the proxy's.
// fill has more texts to replace in it, each followed by its replacement.
func startHAProxy(t *testing.T, p *pair.Pair, fill ...string) *pair.Server {
	pairtest.Need(t, "/usr/sbin/haproxy", "haproxy")
	front, dir := new(pair.Server), t.TempDir()
	fill = append(fill, "bind 127.0.0.1:12345", "disabled")
	for port, address := range map[string]*string{"993": &front.IMAP, "995": &front.POP3, "4190": &front.Sieve} {
		*address = must.Get(ports.Reserve())(t)
		fill = append(fill, "bind :"+port, "bind "+*address+"\n    source 127.0.0.2")
	}
	for _, s := range p.Servers() {
		_, admin, _ := strings.Cut(s.Admin, ":")
		host := fmt.Sprintf("mail-%v.example.org:", s.Side)
		fill = append(fill, host+"993 port 7080", s.IMAPS+" port "+admin, host+"995", s.POP3, host+"4190", s.Sieve, host+"12345", s.LMTP)
	}
	write(t, dir, "haproxy.cfg", strings.NewReplacer(fill...).Replace(string(must.Get(os.ReadFile("../../deploy/haproxy.cfg"))(t))))
	haproxy := exec.Command("/usr/sbin/haproxy", "-db", "-n", "2000", "-f", filepath.Join(dir, "haproxy.cfg"))
	haproxy.Stderr = t.Output()
	must.Succeed(t, haproxy.Start())
	t.Cleanup(func() {
		haproxy.Process.Kill()
		haproxy.Wait()
	})
	return front
}

// expectProxy is for startHAProxy, which comes from another address than the test's own clients.
func expectProxy(t *testing.T, p *pair.Pair) {
	for _, s := range p.Servers() {
		must.Succeed(t, s.Configure(fmt.Sprintf("imap = {listen = [%q, %q], %[4]s}\npop3 = {listen = %[3]q, %[4]s}\nsieve = {%[4]s}",
			s.IMAP, s.IMAPS, s.POP3, "proxy_from = ['127.0.0.2']")))
	}
}

func TestHAProxyFailsOverAndRenumbersNothing(t *testing.T) {
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	p, cache := pairtest.New(t, pair.Options{}), t.TempDir()
	expectProxy(t, p)
	must.Succeed(t, p.Start(t.Context()))
	converged(t, p, user)
	front := startHAProxy(t, p)
	logins := func(s *pair.Server) int { return strings.Count(s.Log(), "msg=login ") }
	// syncOn has mbsync go through the proxy to a side, and download just the one new message.
	syncOn := func(s *pair.Server) {
		t.Helper()
		before := logins(s)
		if got := mbsync(t, cache, front); got != 1 {
			t.Fatalf("mbsync downloaded %d messages, want 1", got)
		}
		must.Await(t, "it was on side "+s.Side.String(), func() bool { return logins(s) > before })
	}
	must.Eventually(t, func() error {
		_, err := survey(front, user)
		return err
	})
	deliver(t, p.B, "linked")
	syncOn(p.A)

	pairtest.Part(t, p)
	deliver(t, p.A, "apart, on a")
	deliver(t, p.B, "apart, on b")
	syncOn(p.A)
	p.Wire.Heal()
	awaitSafe(t, p) // and not converged, which would read on side b too
	syncOn(p.A)

	p.A.Kill()
	deliver(t, p.B, "while a is dead")
	syncOn(p.B)
	popLogin(t, front.POP3)
	editor := must.Get(client.DialSieve(front.Sieve, time.Minute, nil))(t)
	must.Succeed(t, editor.Login("", user, pair.Password))
	editor.Close()

	idler := login(t, front, user)
	must.Succeed(t, p.A.Start())
	must.Await(t, "side b's clients are sent back", func() bool {
		_, _, err := idler.Next(100 * time.Millisecond)
		return err != nil
	})
	deliver(t, p.B, "after a is back")
	syncOn(p.A)
}
