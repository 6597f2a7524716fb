package front

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/smtp"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"twinbox.dev/twinbox/internal/lab/mail"
	"twinbox.dev/twinbox/internal/lab/ports"
)

// PostfixProgram is where Debian has it.
const PostfixProgram = "/usr/sbin/postfix"

// Postfix is an instance with its own configuration, queue and port.
type Postfix struct {
	SMTP string // its address

	dir     string
	postlog net.PacketConn
	master  *program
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

// StartPostfix needs root. Its main.cf begins with the given lines. Just before the start, it calls any prepare with the queue's folder.
func StartPostfix(ctx context.Context, lines string, prepare ...func(queue string)) (*Postfix, error) {
	dir, err := os.MkdirTemp("", "postfix") // not in a folder of the caller's, which Postfix's user may be unable to enter
	if err != nil {
		return nil, err
	}
	m := &Postfix{dir: dir}
	if err := m.start(ctx, lines, prepare); err != nil {
		err = fmt.Errorf("starting Postfix: %w\n%s", err, m.Log())
		m.Close()
		return nil, err
	}
	return m, nil
}

func (m *Postfix) start(ctx context.Context, lines string, prepare []func(queue string)) (err error) {
	if m.SMTP, err = ports.Reserve(); err != nil {
		return err
	}
	conf, queue := filepath.Join(m.dir, "conf"), filepath.Join(m.dir, "queue")
	fill := strings.NewReplacer("DIR", m.dir, "SMTP ", m.SMTP+" ", "example.org", "example.test")
	err = errors.Join(os.Chmod(m.dir, 0o755), os.Mkdir(conf, 0o755), os.Mkdir(queue, 0o755),
		m.configure("main.cf", fill.Replace(lines+postfixMain)), m.configure("master.cf", fill.Replace(postfixMaster)))
	if err != nil {
		return err
	}
	if out, err := exec.Command(PostfixProgram, "-c", conf, "post-install", "create-missing").CombinedOutput(); err != nil {
		return fmt.Errorf("making its queue: %w\n%s", err, out)
	}
	if err := m.takeLog(); err != nil {
		return err
	}
	for _, f := range prepare {
		f(queue)
	}
	daemons, err := exec.Command("/usr/sbin/postconf", "-c", conf, "-h", "daemon_directory").Output()
	if err != nil {
		return err
	}
	if m.master, err = launch(exec.Command(filepath.Join(strings.TrimSpace(string(daemons)), "master"), "-c", conf)); err != nil {
		return err
	}
	return m.master.await(ctx, func() error {
		c, err := smtp.Dial(m.SMTP)
		if err != nil {
			return err
		}
		return c.Quit()
	})
}

func (m *Postfix) configure(name, text string) error {
	path := filepath.Join(m.dir, "conf", name)
	settled := time.Now().Add(-time.Minute) // Postfix waits for a fresh file
	return errors.Join(os.WriteFile(path+".new", []byte(text), 0o644), os.Chtimes(path+".new", time.Time{}, settled), os.Rename(path+".new", path))
}

// takeLog stands in for postlogd. That restarts at a reload, and if its socket
// fills meanwhile, its successor and all of Postfix wait for ever to log to it.
func (m *Postfix) takeLog() (err error) {
	path := filepath.Join(m.dir, "queue", "public", "postlog")
	if m.postlog, err = net.ListenPacket("unixgram", path); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(m.dir, "log"))
	if err != nil {
		return err
	}
	go func() {
		defer file.Close()
		for line := make([]byte, 64<<10); ; {
			n, _, err := m.postlog.ReadFrom(line)
			if err != nil {
				return
			}
			fmt.Fprintf(file, "%s\n", line[:n])
		}
	}()
	return os.Chmod(path, 0o666)
}

// Close stops it, and deletes its queue.
func (m *Postfix) Close() {
	if m.master != nil {
		m.master.Close()
	}
	if m.postlog != nil {
		m.postlog.Close()
	}
	os.RemoveAll(m.dir)
}

// Reload changes lines of main.cf, each given as "name = value".
func (m *Postfix) Reload(lines ...string) error {
	text, err := os.ReadFile(filepath.Join(m.dir, "conf", "main.cf"))
	if err != nil {
		return err
	}
	return errors.Join(m.configure("main.cf", string(text)+strings.Join(lines, "\n")+"\n"), m.master.cmd.Process.Signal(syscall.SIGHUP))
}

// Submit sends a message, without logging in.
func (m *Postfix) Submit(to string, message []byte) error {
	return smtp.SendMail(m.SMTP, nil, mail.Sender, []string{to}, message)
}

// Log returns all that it has logged.
func (m *Postfix) Log() string {
	text, _ := os.ReadFile(filepath.Join(m.dir, "log")) // there is none if the start has failed
	return string(text)
}

// Count says how often a phrase is in the log.
func (m *Postfix) Count(phrase string) int { return strings.Count(m.Log(), phrase) }
