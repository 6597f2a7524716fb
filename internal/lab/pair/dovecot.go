package pair

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"strconv"
	"syscall"
	"text/template"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

// ErrNoDovecot is returned by New when Dovecot is asked for and not installed.
var ErrNoDovecot = errors.New("found no Dovecot: install Debian's dovecot-imapd and dovecot-lmtpd (2.3)")

//go:embed dovecot.conf.tmpl
var dovecotConfig string

const (
	kickTimeout = 30 * time.Second
	kickRetry   = 100 * time.Millisecond
)

// dovecot is the rival: Dovecot 2.3, replicating with dsync over TCP.
type dovecot struct {
	program, accounts string
	root              bool
	owner             *user.User // of the mail: Dovecot won't store it as root
	group             *user.Group
	uid, gid          int
}

func newDovecot(accounts string, users int) (_ *dovecot, err error) {
	d := &dovecot{accounts: accounts, root: os.Geteuid() == 0}
	if d.program, err = exec.LookPath("dovecot"); err != nil {
		if d.program, err = exec.LookPath("/usr/sbin/dovecot"); err != nil {
			return nil, ErrNoDovecot
		}
	}
	if d.root {
		d.owner, err = user.Lookup("nobody")
	} else {
		d.owner, err = user.Current()
	}
	if err != nil {
		return nil, err
	}
	if d.group, err = user.LookupGroupId(d.owner.Gid); err != nil {
		return nil, err
	}
	d.uid, _ = strconv.Atoi(d.owner.Uid) // decimal on Linux
	d.gid, _ = strconv.Atoi(d.owner.Gid)
	if err := d.admit(filepath.Dir(accounts)); err != nil {
		return nil, err
	}
	return d, writeAccounts(accounts, users, "::::::")
}

// admit lets the mail's owner into the pair's folder.
func (d *dovecot) admit(dir string) error {
	if !d.root {
		return nil
	}
	if err := os.Chmod(dir, 0o755); err != nil {
		return err
	}
	probe := exec.Command("test", "-x", dir)
	probe.SysProcAttr = &syscall.SysProcAttr{Credential: &syscall.Credential{Uid: uint32(d.uid), Gid: uint32(d.gid)}}
	if err := probe.Run(); err != nil {
		return fmt.Errorf("user %s, who owns Dovecot's mail, can't reach %s: give its parents mode o+x (%w)",
			d.owner.Username, dir, err)
	}
	return nil
}

func (d *dovecot) config(s *Server, extra string) ([]byte, error) {
	port := func(address string) (string, error) {
		_, port, err := net.SplitHostPort(address)
		return port, err
	}
	t, err := template.New("").Funcs(template.FuncMap{"port": port}).Parse(dovecotConfig)
	if err != nil {
		return nil, err
	}
	var text bytes.Buffer
	err = t.Execute(&text, map[string]any{
		"Server": s, "Dials": s.dials, "Accounts": d.accounts,
		"Root": d.root, "Owner": d.owner, "Group": d.group, "Extra": extra,
	})
	return text.Bytes(), err
}

func (d *dovecot) command(s *Server) (*exec.Cmd, error) {
	mail := filepath.Join(s.Data, "mail")
	err := errors.Join(
		os.RemoveAll(filepath.Join(s.Dir, "run")), // sockets and a pid file, after a kill
		os.MkdirAll(filepath.Join(s.Data, "state"), 0o755),
		os.MkdirAll(mail, 0o755),
		os.Chown(mail, d.uid, d.gid),
	)
	// Go gives its children the low limit on open files that it started with.
	cmd := exec.Command("sh", "-c", `ulimit -n "$(ulimit -Hn)"; exec "$0" -F -c "$1"`, d.program, s.ConfigFile)
	// dsync compares host names to decide which side locks a user. With equal
	// names the two would not exclude each other.
	cmd.Env = append(os.Environ(), "DOVECOT_HOSTNAME="+s.Side.String(), "DOVECOT_HOSTDOMAIN="+s.Side.String()+".example.test")
	return cmd, err
}

func (*dovecot) kick(ctx context.Context, s *Server) error {
	ctx, cancel := context.WithTimeout(ctx, kickTimeout)
	defer cancel()
	for {
		out, err := exec.CommandContext(ctx, "doveadm", "-c", s.ConfigFile, "replicator", "replicate", "*").CombinedOutput()
		// Just after a start the replicator knows no users, and says "0 users updated".
		if err == nil && !bytes.HasPrefix(out, []byte("0 ")) {
			return nil
		}
		if !sleep.For(ctx, kickRetry) {
			return s.failure(fmt.Errorf("took no kick: %w: %s", errors.Join(err, ctx.Err()), out))
		}
	}
}

func (*dovecot) forks() bool { return true }
