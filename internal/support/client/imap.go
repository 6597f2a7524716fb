package client

import (
	"crypto/tls"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"time"
)

// IMAP is a connection to an IMAP server (RFC 9051). After any error other
// than a Refusal it is spent.
type IMAP struct {
	conn
	out      []byte // commands not yet written
	sent     int    // the tag of the last command queued
	answered int    // and of the last one that Wait returned
	lenient  bool
}

// A Result is everything that a server sent up to the end of one command.
type Result struct {
	Untagged []Response
	Done     Response
}

func (r *Result) keep(untagged Response) { r.Untagged = append(r.Untagged, untagged) }

// A Refusal is a command's NO or BAD.
type Refusal struct{ Response }

func (r Refusal) Error() string { return r.Kind + " " + r.Text }

// DialIMAP connects and reads the greeting.
func DialIMAP(addr string, timeout time.Duration) (*IMAP, error) {
	return DialIMAPS(addr, timeout, nil)
}

// DialIMAPS is DialIMAP with implicit TLS, unless secure is nil.
func DialIMAPS(addr string, timeout time.Duration, secure *tls.Config) (*IMAP, error) {
	conn, err := dial(addr, timeout, secure)
	if err != nil {
		return nil, err
	}
	c := &IMAP{conn: conn}
	if err := c.Greeting(); err != nil {
		c.Close()
		return nil, fmt.Errorf("IMAP greeting from %s: %w", addr, err)
	}
	return c, nil
}

// LenientIMAP returns a client for a server that may stray from the grammar. Begin with Secure or Greeting.
func LenientIMAP(tcp *net.TCPConn, timeout time.Duration) *IMAP {
	return &IMAP{conn: newConn(tcp, timeout), lenient: true}
}

// Greeting reads the server's.
func (c *IMAP) Greeting() error {
	greeting, err := c.read()
	if err == nil && greeting.Kind != "OK" {
		return Refusal{greeting}
	}
	return err
}

// Quote makes an IMAP quoted string.
func Quote(s string) string {
	return `"` + strings.ReplaceAll(strings.ReplaceAll(s, `\`, `\\`), `"`, `\"`) + `"`
}

// Send queues a command, without its tag. Call Wait once for each.
func (c *IMAP) Send(format string, args ...any) {
	c.sent++
	c.out = fmt.Appendf(c.out, "t%d ", c.sent)
	c.out = append(fmt.Appendf(c.out, format, args...), "\r\n"...)
}

// Wait writes what is queued, and reads to the end of the oldest unanswered
// command. Even with an error, the Result has what came before it.
func (c *IMAP) Wait() (Result, error) {
	var result Result
	var err error
	result.Done, err = c.WaitEach(result.keep)
	return result, err
}

// WaitEach is Wait for an answer too large to keep: each untagged response goes to visit.
func (c *IMAP) WaitEach(visit func(Response)) (Response, error) {
	c.answered++
	return c.readTo("t"+strconv.Itoa(c.answered), visit)
}

// Do is Send and Wait.
func (c *IMAP) Do(format string, args ...any) (Result, error) {
	c.Send(format, args...)
	return c.Wait()
}

// Raw is an argument that is sent as it is.
type Raw string

// DoWith is Do for arguments that are Raw, or strings of any bytes. It needs no LITERAL+, so nothing may be queued.
func (c *IMAP) DoWith(command string, arguments ...any) (Result, error) {
	lines := []string{command}
	for _, argument := range arguments {
		last := &lines[len(lines)-1]
		switch text, isString := argument.(string); {
		case !isString:
			*last += fmt.Sprintf(" %s", argument)
		case strings.ContainsFunc(text, func(c rune) bool { return c < ' ' || c > '~' }):
			*last += fmt.Sprintf(" {%d}", len(text))
			lines = append(lines, text)
		default:
			*last += " " + Quote(text)
		}
	}
	return c.converse(lines...)
}

// converse sends a command, and each further line of it when the server asks for more.
func (c *IMAP) converse(lines ...string) (Result, error) {
	c.Send("%s", lines[0])
	for _, line := range lines[1:] {
		result, err := c.awaitAgreement()
		if err != nil {
			return result, err
		}
		c.out = append(c.out, line+"\r\n"...)
	}
	return c.Wait()
}

func (c *IMAP) awaitAgreement() (result Result, err error) {
	result.Done, err = c.readTo("+", result.keep)
	if err != nil {
		c.answered++
	}
	return result, err
}

// LoginFor logs in on behalf of an account (RFC 4616).
func (c *IMAP) LoginFor(account, user, password string) error {
	_, err := c.converse("AUTHENTICATE PLAIN", plain(account, user, password))
	return err
}

func plain(account, user, password string) string {
	return base64.StdEncoding.EncodeToString([]byte(account + "\x00" + user + "\x00" + password))
}

// Login logs in.
func (c *IMAP) Login(user, password string) error {
	_, err := c.Do("LOGIN %s %s", Quote(user), Quote(password))
	return err
}

// Append stores a message, with LITERAL+ (RFC 7888). Flags are separated by spaces.
func (c *IMAP) Append(folder, flags string, message []byte) (Result, error) {
	return c.Do("APPEND %s (%s) {%d+}\r\n%s", Quote(folder), flags, len(message), message)
}

// Idle starts IDLE (RFC 2177), and returns what the server sent before it
// agreed. Read on with Next, and end with Done.
func (c *IMAP) Idle() (Result, error) {
	c.Send("IDLE")
	return c.awaitAgreement()
}

// Next waits this long for a response, and says whether one came. With no
// wait at all, it returns only what has already been received.
func (c *IMAP) Next(wait time.Duration) (Response, bool, error) {
	_ = c.stream.SetDeadline(time.Now().Add(wait)) // see extend
	if _, err := c.in.Peek(1); errors.Is(err, os.ErrDeadlineExceeded) {
		return Response{}, false, nil
	} else if err != nil {
		return Response{}, false, err
	}
	r, err := c.read()
	return r, err == nil, err
}

// Done ends IDLE.
func (c *IMAP) Done() (Result, error) {
	c.out = append(c.out, "DONE\r\n"...)
	return c.Wait()
}

// readTo writes what is queued and reads up to the next response that isn't
// untagged, which must be a refusal or have the given tag.
func (c *IMAP) readTo(tag string, visit func(Response)) (Response, error) {
	if len(c.out) > 0 {
		if err := c.write(c.out); err != nil {
			return Response{}, err
		}
		c.out = c.out[:0]
	}
	for {
		r, err := c.read()
		switch {
		case err != nil:
			return Response{}, err
		case r.Tag == "*":
			visit(r)
		case r.Kind == "NO" || r.Kind == "BAD":
			return r, Refusal{r}
		case r.Tag != tag:
			return r, fmt.Errorf("waiting for %s, but the server sent %s %s %s", tag, r.Tag, r.Kind, r.Text)
		default:
			return r, nil
		}
	}
}
