// Package postfixtest gives tests a real Postfix.
package postfixtest

import (
	"fmt"
	"net"
	"net/smtp"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"
	"time"

	"twinbox.dev/twinbox/internal/frontend/listen"
	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/must"
	"twinbox.dev/twinbox/internal/lab/pair"
)

// Need skips a test that can't run Postfix; in CI it fails the test.
func Need(t *testing.T) {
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

// Postfix is an instance with its own configuration, queue and port.
type Postfix struct {
	SMTP    string // its address
	logFile string
	dir     string
	master  *os.Process
}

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
`

// Start runs Postfix with the lines that we ship, pointed at the pair, and with more after them.
// Just before, it calls any prepare with the queue's folder.
func Start(t *testing.T, p *pair.Pair, more string, prepare ...func(queue string)) *Postfix {
	dir, err := os.MkdirTemp("", "postfix") // not t.TempDir, which Postfix's user can't enter
	must.Succeed(t, err)
	t.Cleanup(func() { os.RemoveAll(dir) })
	must.Succeed(t, os.Chmod(dir, 0o755))
	mta := &Postfix{dir: dir, logFile: filepath.Join(dir, "log")}
	mta.SMTP, err = listen.Reserve(0)
	must.Succeed(t, err)

	fill := strings.NewReplacer("DIR", dir, "SMTP ", mta.SMTP+" ",
		"mail-a.example.org:24", p.A.LMTP, "mail-b.example.org:24", p.B.LMTP, "example.org", "example.test")
	conf := filepath.Join(dir, "conf")
	must.Succeed(t, os.Mkdir(conf, 0o755))
	must.Succeed(t, os.Mkdir(filepath.Join(dir, "queue"), 0o755))
	for name, text := range map[string]string{"main.cf": Shipped(t, "postfix-main.cf") + more + postfixMain, "master.cf": postfixMaster} {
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
	mta.takeLog(t)
	for _, f := range prepare {
		f(filepath.Join(dir, "queue"))
	}
	daemons, err := exec.Command("/usr/sbin/postconf", "-c", conf, "-h", "daemon_directory").Output()
	must.Succeed(t, err)

	// With -e it ends by itself, should this process die.
	master := exec.Command(filepath.Join(strings.TrimSpace(string(daemons)), "master"), "-c", conf, "-e", "600")
	must.Succeed(t, master.Start())
	mta.master = master.Process
	t.Cleanup(func() {
		master.Process.Signal(syscall.SIGTERM)
		master.Wait()
	})
	must.Eventually(t, func() error {
		c, err := smtp.Dial(mta.SMTP)
		if err != nil {
			return err
		}
		return c.Quit()
	})
	return mta
}

// takeLog stands in for postlogd. That restarts at a reload, and if its socket
// fills meanwhile, its successor and all of Postfix wait for ever to log to it.
func (m *Postfix) takeLog(t *testing.T) {
	path := filepath.Join(m.dir, "queue", "public", "postlog")
	socket, file := must.Get(net.ListenPacket("unixgram", path))(t), must.Get(os.Create(m.logFile))(t)
	must.Succeed(t, os.Chmod(path, 0o666))
	t.Cleanup(func() { socket.Close() })
	go func() {
		defer file.Close()
		for line := make([]byte, 64<<10); ; {
			n, _, err := socket.ReadFrom(line)
			if err != nil {
				return
			}
			fmt.Fprintf(file, "%s\n", line[:n])
		}
	}()
}

// Reload changes lines of main.cf, each given as "name = value".
func (m *Postfix) Reload(t *testing.T, lines ...string) {
	path := filepath.Join(m.dir, "conf", "main.cf")
	text := string(must.Get(os.ReadFile(path))(t)) + strings.Join(lines, "\n") + "\n"
	must.Succeed(t, os.WriteFile(path+".new", []byte(text), 0o644))
	must.Succeed(t, os.Chtimes(path+".new", time.Time{}, time.Now().Add(-time.Minute)))
	must.Succeed(t, os.Rename(path+".new", path))
	must.Succeed(t, m.master.Signal(syscall.SIGHUP))
}

// Hold has Postfix keep all mail in its queue, and waits for the deliveries that were under way.
func (m *Postfix) Hold(t *testing.T) {
	m.Reload(t, "defer_transports = lmtp")
	m.AwaitLogged(t, "deferred transport", 1)
	for _, active := range regexp.MustCompile(`(\w+): from=.*queue active`).FindAllStringSubmatch(m.log(), -1) {
		m.AwaitLogged(t, active[1]+": to=<", 1)
	}
}

// Shipped returns a file of deploy/, for a test two folders below the top.
func Shipped(t *testing.T, name string) string {
	text, err := os.ReadFile(filepath.Join("../../deploy", name))
	if err != nil {
		t.Fatal(err)
	}
	return string(text)
}

// Submit sends a message, without logging in.
func (m *Postfix) Submit(to string, message []byte) error {
	return smtp.SendMail(m.SMTP, nil, mail.Sender, []string{to}, message)
}

func (m *Postfix) log() string {
	text, _ := os.ReadFile(m.logFile) // there is none if the start has failed
	return string(text)
}

// Count says how often a phrase is in the log.
func (m *Postfix) Count(phrase string) int { return strings.Count(m.log(), phrase) }

// AwaitLogged waits until a phrase is in the log so many times.
func (m *Postfix) AwaitLogged(t *testing.T, phrase string, times int) {
	t.Helper()
	must.Eventually(t, func() error {
		if got := m.Count(phrase); got < times {
			return fmt.Errorf("%q is in Postfix's log %d times, want %d", phrase, got, times)
		}
		return nil
	})
}
