package pair

import (
	"bytes"
	"context"
	_ "embed"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"twinbox.dev/twinbox/internal/support/sleep"
)

//go:embed dovecot.conf.tmpl
var dovecotConfig string

const (
	kickTimeout = 30 * time.Second
	kickRetry   = 100 * time.Millisecond
)

// dovecot is Dovecot 2.3, replicating with dsync over TCP.
type dovecot struct {
	rival
	program, accounts string
}

func newDovecot(accounts string, users int) (_ *dovecot, err error) {
	d := &dovecot{accounts: accounts}
	if d.program, err = exec.LookPath("dovecot"); err != nil {
		if d.program, err = exec.LookPath("/usr/sbin/dovecot"); err != nil {
			return nil, fmt.Errorf("%w: install Debian's dovecot-imapd and dovecot-lmtpd (2.3)", ErrNoRival)
		}
	}
	d.rival, err = newRival(filepath.Dir(accounts))
	if err != nil {
		return nil, err
	}
	return d, writeAccounts(accounts, users, "::::::")
}

func (d *dovecot) config(s *Server, extra string) ([]byte, error) {
	return d.render(dovecotConfig, s, map[string]any{"Accounts": d.accounts, "Extra": extra})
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
