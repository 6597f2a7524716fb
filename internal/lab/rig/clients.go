package rig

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

// Anybody has every account, and takes every password.
type Anybody struct{}

func (Anybody) Find(name string) (auth.Record, error) {
	name, _, _ = strings.Cut(name, "@")
	return auth.Record{Account: auth.Account{Name: name}}, nil
}

func (Anybody) Holds(auth.Grant) bool { return true }

// Confirm ends no session either.
func (Anybody) Confirm(auth.Grant) error { return nil }

func (Anybody) Login(_ context.Context, _ net.Addr, user, _, _ string) (auth.Grant, error) {
	return auth.Grant{Account: auth.Account{Name: user}}, nil
}

// Client talks to a front end, for promises about whole commands.
type Client struct {
	net.Conn
	In *bufio.Reader
}

type Loopback struct{ net.Conn }

func (Loopback) RemoteAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)} }

func (r *Rig) Connect(serve func(net.Listener) error, shutdown func()) *Client {
	p := NewPort()
	go serve(p)
	ours, theirs := net.Pipe()
	p.Incoming <- Loopback{theirs}
	r.T.Cleanup(func() {
		ours.Close()
		shutdown()
	})
	c := &Client{ours, bufio.NewReader(ours)}
	_, err := c.In.ReadString('\n')
	r.Must(err)
	return c
}

// Login returns an IMAP client of a's that has selected its inbox.
func (r *Rig) Login(account string) *Client { return r.LoginAt(A, account) }

func (r *Rig) LoginAt(side int, account string) *Client {
	s := imap.NewServer(imap.Options{Store: r.Sides[side], Auth: Anybody{}})
	c := r.Connect(s.Serve, func() { s.Close() })
	r.Must(c.Do("LOGIN " + account + " secret"))
	r.Must(c.Do("SELECT INBOX"))
	return c
}

func (c *Client) Do(command string) error {
	fmt.Fprintf(c, "t %s\r\n", command)
	return c.Await("t ", "OK")
}

// Append is an APPEND that dawdles before its message. By then the server has looked for the folder.
func (c *Client) Append(pause time.Duration, then func()) error {
	fmt.Fprint(c, "t APPEND Trash {1}\r\n")
	if err := c.Await("+", ""); err != nil {
		return err
	}
	time.Sleep(pause)
	then()
	fmt.Fprint(c, "x\r\n")
	return c.Await("t ", "OK")
}

// Await reads up to a line that starts with prefix, which must go on with status.
func (c *Client) Await(prefix, status string) error {
	for {
		line, err := c.In.ReadString('\n')
		if rest, found := strings.CutPrefix(line, prefix); err != nil || found && strings.HasPrefix(rest, status) {
			return err
		} else if found {
			return fmt.Errorf("the reply was %q", line)
		}
	}
}

// Transact sends one message over LMTP, to several of an account's addresses. Each names a folder that isn't there.
func (r *Rig) Transact(account string, recipients int) error {
	s := lmtp.NewServer(lmtp.Options{Store: r.Sides[A], Recipients: auth.New(Anybody{}), Hostname: "test", Log: slog.New(slog.DiscardHandler),
		MaxConnections: 1, MaxRecipients: 1000, MaxMessageSize: 1 << 20, IdleTimeout: time.Minute})
	c := r.Connect(s.Serve, func() { s.Shutdown(context.Background()) })
	script := "LHLO x\r\nMAIL FROM:<>\r\n"
	for i := range recipients {
		script += fmt.Sprintf("RCPT TO:<%s+%d@x>\r\n", account, i)
	}
	go io.WriteString(c, script+"DATA\r\nto many\r\n.\r\n")
	err := c.Await("354", "")
	for range recipients {
		if err == nil {
			err = c.Await("", "250")
		}
	}
	return err
}
