package client

import (
	"bytes"
	"fmt"
	"strconv"
	"strings"
	"time"
)

// LMTP is a connection to an LMTP server (RFC 2033).
type LMTP struct {
	conn
	// Chunking sends mail with BDAT (RFC 3030), not DATA. It starts as true if the server offers it.
	Chunking bool
}

// A Reply is an LMTP server's answer. One that isn't OK serves as an error.
type Reply struct {
	Code int
	Text string
}

// OK says whether the server did what was asked.
func (r Reply) OK() bool { return r.Code/100 == 2 }

// Temporary says whether an MTA would try again.
func (r Reply) Temporary() bool { return r.Code/100 == 4 }

func (r Reply) Error() string { return fmt.Sprintf("%d %s", r.Code, r.Text) }

// DialLMTP connects and says LHLO.
func DialLMTP(addr string, timeout time.Duration) (*LMTP, error) {
	conn, err := dial(addr, timeout, nil)
	if err != nil {
		return nil, err
	}
	c := &LMTP{conn: conn}
	c.extend()
	reply, err := c.reply()
	if err == nil && reply.OK() {
		reply, err = c.command([]byte("LHLO lab.test\r\n"))
	}
	if err == nil && !reply.OK() {
		err = reply
	}
	if err != nil {
		c.Close()
		return nil, fmt.Errorf("LMTP greeting from %s: %w", addr, err)
	}
	c.Chunking = strings.Contains(reply.Text, "CHUNKING")
	return c, nil
}

// Deliver sends a message to one recipient. The error is a Reply if the server
// refused; after any other error the outcome is unknown and the connection is spent.
func (c *LMTP) Deliver(from, to string, message []byte) error {
	replies, err := c.DeliverAll(from, []string{to}, message)
	if err == nil && !replies[0].OK() {
		return replies[0]
	}
	return err
}

// DeliverAll sends a message, whose lines end in CRLF, and returns each recipient's final reply.
func (c *LMTP) DeliverAll(from string, to []string, message []byte) ([]Reply, error) {
	envelope := fmt.Appendf(nil, "MAIL FROM:<%s>\r\n", from)
	for _, rcpt := range to {
		envelope = fmt.Appendf(envelope, "RCPT TO:<%s>\r\n", rcpt)
	}
	var sender Reply
	var err error
	if c.Chunking {
		sender, err = c.command(fmt.Appendf(envelope, "BDAT %d LAST\r\n", len(message)), message)
	} else {
		sender, err = c.command(append(envelope, "DATA\r\n"...))
	}
	if err != nil {
		return nil, err
	}
	replies := make([]Reply, len(to))
	var accepted []*Reply
	for i := range replies {
		if replies[i], err = c.reply(); err != nil {
			return nil, err
		}
		if !sender.OK() {
			replies[i] = sender
		} else if replies[i].OK() {
			accepted = append(accepted, &replies[i])
		}
	}
	if err := c.finish(accepted, message); err != nil {
		return nil, err
	}
	return replies, nil
}

// finish takes a transaction from after its RCPT replies to its end.
func (c *LMTP) finish(accepted []*Reply, message []byte) error {
	if !c.Chunking || len(accepted) == 0 {
		reply, err := c.reply()
		if err != nil {
			return err
		}
		if reply.Code != 354 {
			for _, r := range accepted {
				*r = reply
			}
			_, err := c.command([]byte("RSET\r\n"))
			return err
		}
		// RFC 5321, section 4.5.2.
		if bytes.HasPrefix(message, []byte(".")) {
			message = append([]byte("."), message...)
		}
		if err := c.write(bytes.ReplaceAll(message, []byte("\r\n."), []byte("\r\n..")), []byte(".\r\n")); err != nil {
			return err
		}
	}
	for _, r := range accepted {
		var err error
		if *r, err = c.reply(); err != nil {
			return err
		}
	}
	return nil
}

func (c *LMTP) command(parts ...[]byte) (Reply, error) {
	if err := c.write(parts...); err != nil {
		return Reply{}, err
	}
	return c.reply()
}

func (c *LMTP) reply() (Reply, error) {
	var r Reply
	for {
		line, err := c.line()
		if err != nil {
			return r, err
		}
		if r.Code, err = strconv.Atoi(line[:min(3, len(line))]); err != nil {
			return r, fmt.Errorf("not an LMTP reply: %q", line)
		}
		r.Text += line[min(4, len(line)):]
		if len(line) < 4 || line[3] != '-' {
			return r, nil
		}
		r.Text += "\n"
	}
}
