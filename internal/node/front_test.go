package node_test

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/accounts/auth"
	"twinbox.dev/twinbox/internal/frontend/imap"
	"twinbox.dev/twinbox/internal/frontend/lmtp"
)

// anybody has every account, and takes every password.
type anybody struct{}

func (anybody) Find(name string) (auth.Record, error) {
	name, _, _ = strings.Cut(name, "@")
	return auth.Record{Account: auth.Account{Name: name}}, nil
}

func (anybody) Holds(auth.Grant) bool { return true }

func (anybody) Login(_ context.Context, _ net.Addr, user, _, _ string) (auth.Grant, error) {
	return auth.Grant{Account: auth.Account{Name: user}}, nil
}

// client talks to a front end, for promises about whole commands.
type client struct {
	net.Conn
	in *bufio.Reader
}

type loopback struct{ net.Conn }

func (loopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (r *rig) connect(serve func(net.Listener) error, shutdown func()) *client {
	p := newPort()
	go serve(p)
	ours, theirs := net.Pipe()
	p.incoming <- loopback{theirs}
	r.t.Cleanup(func() {
		ours.Close()
		shutdown()
	})
	c := &client{ours, bufio.NewReader(ours)}
	_, err := c.in.ReadString('\n')
	r.must(err)
	return c
}

// login returns an IMAP client of a's that has selected its inbox.
func (r *rig) login(account string) *client { return r.loginAt(a, account) }

func (r *rig) loginAt(side int, account string) *client {
	s := imap.NewServer(imap.Options{Store: r.sides[side], Auth: anybody{}})
	c := r.connect(s.Serve, func() { s.Close() })
	r.must(c.do("LOGIN " + account + " secret"))
	r.must(c.do("SELECT INBOX"))
	return c
}

func (c *client) do(command string) error {
	fmt.Fprintf(c, "t %s\r\n", command)
	return c.await("t ", "OK")
}

// append is an APPEND that dawdles before its message. By then the server has looked for the folder.
func (c *client) append(pause time.Duration, then func()) error {
	fmt.Fprint(c, "t APPEND Trash {1}\r\n")
	if err := c.await("+", ""); err != nil {
		return err
	}
	time.Sleep(pause)
	then()
	fmt.Fprint(c, "x\r\n")
	return c.await("t ", "OK")
}

// await reads up to a line that starts with prefix, which must go on with status.
func (c *client) await(prefix, status string) error {
	for {
		line, err := c.in.ReadString('\n')
		if rest, found := strings.CutPrefix(line, prefix); err != nil || found && strings.HasPrefix(rest, status) {
			return err
		} else if found {
			return fmt.Errorf("the reply was %q", line)
		}
	}
}

// transact sends one message over LMTP, to several of an account's addresses. Each names a folder that isn't there.
func (r *rig) transact(account string, recipients int) error {
	s := lmtp.NewServer(lmtp.Options{Store: r.sides[a], Recipients: auth.New(anybody{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
		MaxConnections: 1, MaxRecipients: 1000, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute})
	c := r.connect(s.Serve, func() { s.Shutdown(context.Background()) })
	script := "LHLO x\r\nMAIL FROM:<>\r\n"
	for i := range recipients {
		script += fmt.Sprintf("RCPT TO:<%s+%d@x>\r\n", account, i)
	}
	go io.WriteString(c, script+"DATA\r\nto many\r\n.\r\n")
	err := c.await("354", "")
	for range recipients {
		if err == nil {
			err = c.await("", "250")
		}
	}
	return err
}
