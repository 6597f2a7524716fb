package relay

import (
	"bufio"
	"context"
	"errors"
	"io"
	"net"
	"net/mail"
	"net/smtp"
	"net/textproto"
	"strings"
	"time"
	"unicode"

	"twinbox.dev/twinbox/internal/mail/backend"
)

const (
	commandPatience = 30 * time.Second
	// To give up on the answer to a message risks sending it twice (RFC 5321, section 4.5.3.2.6).
	messagePatience = 10 * time.Minute
)

// connection is one SMTP session with the relay, opened when it is first needed.
type connection struct {
	opts    *Options
	aborted context.Context

	conn   net.Conn
	client *smtp.Client // nil while it is closed
	detach func() bool
}

func (c *connection) open(ctx context.Context) error {
	if c.client != nil || ctx.Err() != nil {
		return ctx.Err()
	}
	conn, err := (&net.Dialer{Timeout: commandPatience}).DialContext(ctx, "tcp", c.opts.Address)
	if err != nil {
		return err
	}
	c.conn, c.detach = conn, context.AfterFunc(c.aborted, func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(commandPatience))
	if c.client, err = smtp.NewClient(conn, ""); err == nil {
		err = c.client.Hello(c.opts.Hostname)
	}
	if err == nil && c.opts.TLS != nil {
		err = c.client.StartTLS(c.opts.TLS)
	}
	if err != nil {
		c.close()
	}
	return err
}

func (c *connection) close() {
	c.detach()
	c.conn.Close()
	c.client = nil
}

func (c *connection) quit() {
	if c.client != nil {
		c.conn.SetDeadline(time.Now().Add(time.Second))
		_ = c.client.Quit() // all that it has taken, it has answered for
		c.close()
	}
}

// send closes the connection after any failure. So a message that can't be read to its end is never finished.
func (c *connection) send(post *backend.Post) (err error) {
	defer func() {
		if err != nil {
			c.close()
		}
	}()
	c.conn.SetDeadline(time.Now().Add(commandPatience))
	if err := c.begin(quoted(post.From), post.To); err != nil {
		return err
	}
	if err := c.client.Rcpt(quoted(post.To)); err != nil {
		return err
	}
	w, err := c.client.Data()
	if err != nil {
		return err
	}
	c.conn.SetDeadline(time.Now().Add(messagePatience))
	if err := write(w, post); err != nil {
		return err
	}
	return w.Close()
}

// begin sends MAIL. Only an address that needs SMTPUTF8 asks for it (RFC 6531, section 3.4), where smtp.Client
// always would: the relay bounces such mail if its header has UTF-8 and the next server lacks the extension.
func (c *connection) begin(from, to string) error {
	if strings.ContainsAny(from, "\r\n") {
		return errors.New("the sender's address has a line break")
	}
	var parameters string
	if offered, _ := c.client.Extension("8BITMIME"); offered {
		parameters += " BODY=8BITMIME"
	}
	international := strings.ContainsFunc(from+to, func(r rune) bool { return r > unicode.MaxASCII })
	if offered, _ := c.client.Extension("SMTPUTF8"); offered && international {
		parameters += " SMTPUTF8"
	}
	if err := c.client.Text.PrintfLine("MAIL FROM:<%s>%s", from, parameters); err != nil {
		return err
	}
	_, _, err := c.client.Text.ReadResponse(250)
	return err
}

// write leaves out the Return-Path that forwarded mail got at its delivery here. Mail that we wrote has none.
func write(w io.Writer, post *backend.Post) error {
	if _, err := io.WriteString(w, post.Text); err != nil || !post.Forwards {
		return err
	}
	r := bufio.NewReader(io.NewSectionReader(post.Mail, 0, post.Size))
	first, err := r.ReadString('\n')
	if err != nil {
		return err
	} else if strings.HasPrefix(first, "Return-Path:") {
		first = ""
	}
	_, err = io.Copy(w, io.MultiReader(strings.NewReader(first), r))
	return err
}

// quoted returns an address with the quotes that its local part needs (RFC 5321, section 4.1.2).
func quoted(address string) string {
	if !strings.Contains(address, "@") {
		return address
	}
	path := (&mail.Address{Address: address}).String()
	return path[1 : len(path)-1]
}

// isFinal reports whether the relay has refused a message for good. One that wants
// a login or TLS first (RFC 4954, section 6) says nothing of the message.
func isFinal(err error) bool {
	const needsLogin = 530
	reply, ok := errors.AsType[*textproto.Error](err)
	return ok && reply.Code >= 500 && reply.Code != needsLogin
}

// isDeferral reports whether the relay has answered "later". A broken connection says nothing of the message.
func isDeferral(err error) bool {
	reply, ok := errors.AsType[*textproto.Error](err)
	return ok && reply.Code/100 == 4
}
