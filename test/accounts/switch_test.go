package accounts_test

import (
	"context"
	"fmt"
	"net"
	"net/smtp"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/lab/ports"
	"twinbox.dev/twinbox/internal/lab/postfixtest"
)

const dovecotWithSQL = `
passdb {
  driver = static
  args = password=moving
  master = yes
}
passdb {
  driver = sql
  args = %s
}
userdb {
  driver = sql
  args = %[1]s
}
service auth {
  inet_listener sasl {
    port = %s
  }
}
`

const mbsyncConfig = `IMAPStore far
Host 127.0.0.1
Port %s
User first@x
Pass first
SSLType None
AuthMechs LOGIN

MaildirStore near
Path ./
Inbox ./INBOX

Channel inbox
Far :far:
Near :near:
Create Near
SyncState *
`

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}

// startOldSite runs a Dovecot pair whose users are in PostgreSQL. Side a answers Postfix at sasl.
func startOldSite(t *testing.T, database, sasl string) *pair.Pair {
	if found, _ := filepath.Glob("/usr/lib/dovecot/modules/auth/libdriver_pgsql.so"); len(found) == 0 {
		pairtest.Need(t, "libdriver_pgsql.so", "dovecot-pgsql")
	}
	old, owner := pairtest.New(t, pair.Options{Dovecot: true, Users: 1}), must.Get(user.Lookup("nobody"))(t)
	for i, s := range old.Servers() {
		queries := filepath.Join(s.Dir, "sql.conf")
		write(t, queries, fmt.Sprintf(`driver = pgsql
connect = host=127.0.0.1 port=%s dbname=postfixadmin user=twinbox password=password
default_pass_scheme = SHA256-CRYPT
password_query = SELECT username AS user, password FROM mailbox WHERE username = '%%u'
user_query = SELECT %s AS uid, %s AS gid, '%s/mail/%%n' AS home FROM mailbox WHERE username = '%%u'
iterate_query = SELECT username AS user FROM mailbox
`, portOf(database), owner.Uid, owner.Gid, s.Data))
		must.Succeed(t, s.Configure(fmt.Sprintf(dovecotWithSQL, queries, []string{portOf(sasl), "0"}[i])))
	}
	must.Succeed(t, old.Start(t.Context()))
	return old
}

// TestASiteSwitchesFromDovecot follows docs/runbook/migrate.md, while a user goes on sending herself mail through Postfix.
func TestASiteSwitchesFromDovecot(t *testing.T) {
	postfixtest.Need(t)
	pairtest.Need(t, "mbsync", "isync")
	t.Parallel()
	s, cache, settings := site{Pair: pairtest.New(t, pair.Options{}), t: t}, t.TempDir(), filepath.Join(t.TempDir(), "database.toml")
	database, oldSASL, newSASL := must.Get(ports.Reserve())(t), must.Get(ports.Reserve())(t), must.Get(ports.Reserve())(t)
	s.db = startPostgres(t, database, false)
	s.db.put(first)
	old := startOldSite(t, database, oldSASL)
	write(t, settings, s.db.settings)
	for i, side := range s.Servers() {
		write(t, copyOf(side), "")
		must.Succeed(t, side.Configure(fmt.Sprintf("accounts = %q\ndatabase = %q\nadmin.peer = %q\nsasl.listen = %q",
			copyOf(side), settings, s.Servers()[1-i].Admin, []string{newSASL, ""}[i])))
	}
	must.Succeed(t, s.Start(t.Context()))
	s.awaitCalm()
	mta := postfixtest.Start(t, old, `
virtual_mailbox_domains = x
smtpd_sasl_type = dovecot
smtpd_sasl_auth_enable = yes
smtpd_client_restrictions = permit_sasl_authenticated, reject
smtpd_sasl_path = inet:`+oldSASL+"\n")

	var sent atomic.Int64
	sending, stop := context.WithCancel(t.Context())
	var sender sync.WaitGroup
	defer sender.Wait()
	defer stop()
	sender.Go(func() {
		for sending.Err() == nil {
			message := fmt.Appendf(nil, "Subject: %d\r\n\r\n", sent.Load())
			if err := smtp.SendMail(mta.SMTP, smtp.PlainAuth("", first.name, first.password, "127.0.0.1"), first.name, []string{first.name}, message); err != nil {
				t.Errorf("sending message %d: %v", sent.Load(), err)
				return
			}
			sent.Add(1)
		}
	})
	flows := func() {
		before := sent.Load()
		must.Await(t, "mail is sent", func() bool { return sent.Load() > before+5 })
	}
	var downloaded int
	mbsync := func(from *pair.Server) {
		write(t, filepath.Join(cache, "rc"), fmt.Sprintf(mbsyncConfig, portOf(from.IMAP)))
		cmd := exec.Command("mbsync", "-c", "rc", "--debug-net", "inbox")
		cmd.Dir = cache
		out, err := cmd.CombinedOutput()
		if downloaded += strings.Count(string(out), "BODY.PEEK[]"); err != nil {
			t.Fatalf("mbsync: %v\n%s", err, out)
		}
	}
	names, password := filepath.Join(t.TempDir(), "names"), filepath.Join(t.TempDir(), "password")
	write(t, names, first.name+"\n")
	write(t, password, "moving\n")
	importAll := func() {
		s.run(s.A, fmt.Sprintf("import imap --plain imap://%s %s --master mover --master-password-file %s", old.A.IMAP, names, password))
	}

	mta.AwaitLogged(t, "status=sent", 10)
	importAll()
	flows()
	mbsync(old.A)
	mta.Hold(t)
	importAll()
	must.Succeed(t, mta.Reload("defer_transports =", "smtpd_sasl_path = inet:"+newSASL, "virtual_transport = lmtp:inet:"+s.A.LMTP+", "+s.B.LMTP))
	must.Await(t, "the sender logs in through Twinbox", func() bool { return strings.Contains(s.A.Log(), "msg=login service=smtp") })
	must.Succeed(t, old.Stop())
	flows()
	stop()
	sender.Wait()
	mta.AwaitLogged(t, "status=sent", int(sent.Load()))

	before := downloaded
	mbsync(s.B)
	subjects := map[string]bool{}
	for _, file := range must.Get(filepath.Glob(filepath.Join(cache, "INBOX", "new", "*")))(t) {
		_, subject, _ := strings.Cut(string(must.Get(os.ReadFile(file))(t)), "Subject: ")
		subjects[strings.Fields(subject)[0]] = true
	}
	if n := int(sent.Load()); before < 10 || downloaded != n || len(subjects) != n || mta.Count("status=bounced") > 0 {
		t.Errorf("of %d messages mbsync has %d, from %d downloads, %d of them before the switch", n, len(subjects), downloaded, before)
	}
}
