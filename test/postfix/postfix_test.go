// Package postfix_test runs a real Postfix in front of a pair, and with a real nginx in front of a fleet.
package postfix_test

import (
	"fmt"
	"maps"
	"net"
	"net/smtp"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
	"twinbox.dev/twinbox/internal/lab/pair/pairtest"
	"twinbox.dev/twinbox/internal/support/client"
)

// TestPostfixDeliversExactlyOnce kills the side that Postfix prefers while deliveries
// are under way that it has stored but not answered, so that Postfix sends them again.
func TestPostfixDeliversExactlyOnce(t *testing.T) {
	needPostfix(t)
	t.Parallel()
	const users, messages = 4, 240
	p := pairtest.Start(t, pair.Options{Users: users})
	mta := startPostfix(t, p, "")
	source := mail.NewSource(1, 8<<10)

	submit := func(from, to int) { mta.submitAll(t, source, users, from, to) }
	submit(0, messages/2)
	mta.awaitLogged(t, "status=sent", messages/4)
	// With the link silent, side a stores mail, and then waits for b before it answers.
	p.Wire.Silence()
	submit(messages/2, messages*2/3)
	p.A.Kill()
	p.Wire.Heal()
	submit(messages*2/3, messages)
	mta.awaitLogged(t, "status=sent", messages)
	if mta.count("relay=127.0.0.1[127.0.0.1]:"+portOf(p.B.LMTP)) == 0 || mta.count("status=bounced") > 0 {
		t.Errorf("Postfix must fail over to side b, and bounce nothing")
	}
	t.Logf("Postfix lost %d replies", mta.count("may be sent more than once"))

	if err := p.A.Start(); err != nil {
		t.Fatal(err)
	}
	pairtest.Part(t, p)
	for _, s := range p.Servers() {
		dial := func() (*client.IMAP, error) { return client.DialIMAP(s.IMAP, time.Minute) }
		for u := range users {
			must.Eventually(t, func() error { return holdsOnce(dial, pair.User(u), source, messages/users) })
		}
	}
}

type dialer func() (*client.IMAP, error)

// holdsOnce checks that an inbox holds this many messages, all different and all whole.
func holdsOnce(dial dialer, user string, source *mail.Source, want int) error {
	inbox, err := readInbox(dial, user, source)
	if different := len(slices.Compact(slices.Sorted(maps.Values(inbox)))); err == nil && (len(inbox) != want || different != want) {
		return fmt.Errorf("%s has %d messages, %d of them different; want %d", user, len(inbox), different, want)
	}
	return err
}

// readInbox returns the messages by UID, if all are whole.
func readInbox(dial dialer, user string, source *mail.Source) (map[uint32]mail.Token, error) {
	c, err := dial()
	if err != nil {
		return nil, err
	}
	defer c.Close()
	if err := c.Login(user, pair.Password); err != nil {
		return nil, err
	}
	if _, err := c.Do("EXAMINE INBOX"); err != nil {
		return nil, err
	}
	result, err := c.Do("UID FETCH 1:* BODY.PEEK[]")
	if err != nil {
		return nil, err
	}
	inbox := map[uint32]mail.Token{}
	for _, m := range result.Messages() {
		if inbox[m.UID], err = source.Check(m.Body); err != nil {
			return nil, err
		}
	}
	return inbox, nil
}

func needPostfix(t *testing.T) {
	if _, err := os.Stat(postfixProgram); err == nil && os.Getuid() == 0 {
		return
	}
	const advice = "this test needs Postfix (apt-get install postfix), and to run as root"
	if os.Getenv("CI") != "" {
		t.Fatal(advice)
	}
	t.Skip(advice)
}

const postfixProgram = "/usr/sbin/postfix"

// postfix is an instance with its own configuration, queue and port.
type postfix struct{ smtp, logFile string }

const postfixMain = `
compatibility_level = 3.6
queue_directory = DIR/queue
data_directory = DIR/data
maillog_file = DIR/log
maillog_file_prefixes = DIR
myhostname = mx.test
mydestination =
alias_maps =
inet_protocols = ipv4
mynetworks = 127.0.0.0/8
smtpd_peername_lookup = no
smtp_dns_support_level = disabled
lmtp_dns_support_level = disabled
local_header_rewrite_clients =
in_flow_delay = 0
queue_run_delay = 1s
minimal_backoff_time = 1s
maximal_backoff_time = 1s
`

const postfixMaster = `
SMTP     inet       n - n -  - smtpd
cleanup  unix       n - n -  0 cleanup
qmgr     unix       n - n 1  1 qmgr
rewrite  unix       - - n -  - trivial-rewrite
bounce   unix       - - n -  0 bounce
defer    unix       - - n -  0 bounce
trace    unix       - - n -  0 bounce
flush    unix       n - n -  0 flush
proxymap unix       - - n -  - proxymap
error    unix       - - n -  - error
retry    unix       - - n -  - error
lmtp     unix       - - n -  - lmtp
anvil    unix       - - n -  1 anvil
scache   unix       - - n -  1 scache
postlog  unix-dgram n - n -  1 postlogd
`

// startPostfix runs Postfix with the lines that we ship, pointed at the pair, and with more after them.
// Just before, it calls any prepare with the queue's folder.
func startPostfix(t *testing.T, p *pair.Pair, more string, prepare ...func(queue string)) *postfix {
	dir, err := os.MkdirTemp("", "postfix") // not t.TempDir, which Postfix's user can't enter
	must.Succeed(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must.Succeed(t, os.Chmod(dir, 0o755))
	mta := &postfix{logFile: filepath.Join(dir, "log")}
	mta.smtp, err = listen.Reserve(0)
	must.Succeed(t, err)

	fill := strings.NewReplacer("DIR", dir, "SMTP ", mta.smtp+" ",
		"mail-a.example.org:24", p.A.LMTP, "mail-b.example.org:24", p.B.LMTP, "example.org", "example.test")
	conf := filepath.Join(dir, "conf")
	must.Succeed(t, os.Mkdir(conf, 0o755))
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "queue"), 0o755))
	for name, text := range map[string]string{"main.cf": shipped(t, "postfix-main.cf") + more + postfixMain, "master.cf": postfixMaster} {
		path := filepath.Join(conf, name)
		must.Succeed(t, os.WriteFile(path, []byte(fill.Replace(text)), 0o644))
		must.Succeed(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Minute))) // Postfix waits for a fresh file to settle
	}
	t.Cleanup(func() {
		if log := mta.log(); t.Failed() {
			t.Logf("Postfix's log ends:\n%s", log[max(0, len(log)-8000):])
		}
	})
	if out, err := exec.Command(postfixProgram, "-c", conf, "post-install", "create-missing").CombinedOutput(); err != nil {
		t.Fatalf("making Postfix's queue: %v\n%s", err, out)
	}
	for _, f := range prepare {
		f(filepath.Join(dir, "queue"))
	}
	daemons, err := exec.Command("/usr/sbin/postconf", "-c", conf, "-h", "daemon_directory").Output()
	must.Succeed(t, err)

	// With -e it ends by itself, should this process die.
	master := exec.Command(filepath.Join(strings.TrimSpace(string(daemons)), "master"), "-c", conf, "-e", "600")
	must.Succeed(t, master.Start())
	t.Cleanup(func() {
		master.Process.Signal(syscall.SIGTERM)
		master.Wait()
	})
	must.Eventually(t, func() error {
		c, err := smtp.Dial(mta.smtp)
		if err != nil {
			return err
		}
		return c.Quit()
	})
	return mta
}

func shipped(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// submitAll deals a range of messages out to so many users.
func (m *postfix) submitAll(t *testing.T, source *mail.Source, users, from, to int) {
	var senders errgroup.Group
	senders.SetLimit(4)
	for token := from; token < to; token++ {
		senders.Go(func() error { return m.submit(pair.User(token%users), source.Message(mail.Token(token))) })
	}
	if err := senders.Wait(); err != nil {
		t.Fatal(err)
	}
}

func (m *postfix) submit(to string, message []byte) error {
	return smtp.SendMail(m.smtp, nil, mail.Sender, []string{to}, message)
}

func (m *postfix) log() string {
	text, _ := os.ReadFile(m.logFile) // there is none at first
	return string(text)
}

func (m *postfix) count(phrase string) int { return strings.Count(m.log(), phrase) }

func (m *postfix) awaitLogged(t *testing.T, phrase string, times int) {
	t.Helper()
	must.Eventually(t, func() error {
		if got := m.count(phrase); got < times {
			return fmt.Errorf("%q is in Postfix's log %d times, want %d", phrase, got, times)
		}
		return nil
	})
}

func portOf(address string) string {
	_, port, _ := net.SplitHostPort(address)
	return port
}
