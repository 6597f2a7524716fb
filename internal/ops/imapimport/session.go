package imapimport

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"net/url"
	"strings"
	"time"

	"twinbox.dev/twinbox/internal/support/client"
)

// silence is how long the source may take over a response, once we have logged in.
const silence = 10 * time.Minute

// Source is the server to import from.
type Source struct {
	URL *url.URL // imaps://, or imap:// for STARTTLS
	TLS *tls.Config
	// Plain allows imap:// without STARTTLS.
	Plain bool
	// Master is nil if each account logs in itself.
	Master *Master
	// Replace follows the source even if it seems to have been emptied, to have gone back, or to be another.
	Replace bool
	UIDLs   UIDLFormat
	// More says that this run is not the last.
	More bool
	// Sieve, if set, is the host and port of its ManageSieve.
	Sieve string
	// SaveScripts copies some of an account's out of the pair, and says where to.
	SaveScripts func(account string, texts map[string]string) (place string, err error)
	// Namespace, if set, is the prefix of the one to import in place of the user's own.
	Namespace string
}

// Login is an account, under the name that it has on both servers.
type Login struct{ Name, Password string }

// session is an account at the source. Some servers hang up at a message that they can't read, so it connects again for the next command.
// Folders are named by the very bytes that the source has listed.
type session struct {
	connect  func() (*client.IMAP, error)
	conn     *client.IMAP
	caps     map[string]bool
	opened   string // the folder that was last examined
	validity uint32 // its UIDVALIDITY
	broken   error  // why conn is spent
	gone     error  // why there will be no other
}

// open returns a session that ends with ctx.
func (s Source) open(ctx context.Context, l Login) (*session, error) {
	c := &session{connect: func() (*client.IMAP, error) { return s.connect(ctx, l) }, caps: map[string]bool{}}
	answers, err := c.ask("CAPABILITY", "CAPABILITY")
	for _, names := range answers {
		for _, name := range names {
			c.caps[strings.ToUpper(name.String())] = true
		}
	}
	if c.caps["IMAP4REV2"] { // RFC 9051, appendix E
		c.caps["NAMESPACE"], c.caps["LIST-EXTENDED"] = true, true
	}
	return c, err
}

func (s Source) connect(ctx context.Context, l Login) (*client.IMAP, error) {
	ports := map[string]string{"imap": "143", "imaps": "993"}
	if ports[s.URL.Scheme] == "" || s.URL.Hostname() == "" {
		return nil, fmt.Errorf("%q is not like imaps://host or imap://host:port", s.URL)
	}
	dialer := net.Dialer{Timeout: time.Minute}
	conn, err := dialer.DialContext(ctx, "tcp", net.JoinHostPort(s.URL.Hostname(), cmp.Or(s.URL.Port(), ports[s.URL.Scheme])))
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	c := client.LenientIMAP(conn.(*net.TCPConn), time.Minute)
	if err := s.greet(c); err != nil {
		return nil, err
	}
	c.Timeout = silence
	if s.Master != nil {
		err = c.LoginFor(l.Name, s.Master.Name, s.Master.Password)
	} else {
		_, err = c.DoWith("LOGIN", l.Name, l.Password)
	}
	if err != nil {
		return nil, fmt.Errorf("logging in to %s: %w", s.URL.Host, err)
	}
	return c, nil
}

// greet reads the greeting, and starts TLS before or after that.
func (s Source) greet(c *client.IMAP) error {
	secure := s.TLS.Clone()
	secure.ServerName = s.URL.Hostname()
	if s.URL.Scheme == "imaps" {
		if err := c.Secure(secure); err != nil {
			return fmt.Errorf("TLS: %w; see --ca-file", err)
		}
		return c.Greeting()
	}
	err := c.Greeting()
	if err != nil || s.Plain {
		return err
	}
	_, err = c.Do("STARTTLS")
	if err == nil {
		err = c.Secure(secure)
	}
	if err != nil {
		return fmt.Errorf("STARTTLS: %w; see --ca-file and --plain", err)
	}
	return nil
}

// refused reports whether the source has said NO or BAD.
func refused(err error) bool { return errors.As(err, new(client.Refusal)) }

// revive makes sure of a connection. A new one has no folder open.
func (c *session) revive() error {
	if c.gone == nil && (c.conn == nil || c.broken != nil) {
		c.conn, c.gone = c.connect()
		c.broken = c.gone
	}
	return c.gone
}

// settle notes whether an error has spent the connection. bye is the source's last word, if it had one.
func (c *session) settle(err error, bye string) error {
	if err == nil || refused(err) && bye == "" {
		return err
	}
	if bye != "" {
		err = errors.New("BYE " + bye)
	}
	c.conn.Close()
	c.broken = fmt.Errorf("the connection has ended: %w", err)
	return c.broken
}

// do sends a command that needs no open folder. Its arguments are as for client.DoWith.
func (c *session) do(command string, arguments ...any) (client.Result, error) {
	if err := c.revive(); err != nil {
		return client.Result{}, err
	}
	result, err := c.conn.DoWith(command, arguments...)
	var bye string
	for _, r := range result.Untagged {
		if r.Kind == "BYE" {
			bye = r.Text
		}
	}
	return result, c.settle(err, bye)
}

// ask is do, for the fields of each response of a kind.
func (c *session) ask(kind, command string, arguments ...any) (answers []client.List, err error) {
	result, err := c.do(command, arguments...)
	for _, r := range result.Untagged {
		if r.Kind == kind {
			answers = append(answers, r.Fields)
		}
	}
	return answers, err
}

func (c *session) hasModSeqs() bool { return c.caps["CONDSTORE"] || c.caps["QRESYNC"] }

// examine opens a folder, to read it.
func (c *session) examine(name string) (client.Folder, error) {
	arguments := []any{name}
	if name == "INBOX" {
		arguments[0] = client.Raw(name)
	}
	if c.hasModSeqs() {
		arguments = append(arguments, client.Raw("(CONDSTORE)"))
	}
	result, err := c.do("EXAMINE", arguments...)
	for _, r := range result.Untagged {
		if r.Kind == "EXISTS" {
			status := result.Folder()
			c.opened, c.validity = name, status.UIDValidity
			return status, err
		}
	}
	return client.Folder{}, cmp.Or(err, errors.New("the source doesn't say how many messages it has")) // which must not pass for none
}

// reopen goes back to the folder, if the connection has ended.
func (c *session) reopen() error {
	if c.broken == nil {
		return nil
	}
	was := c.validity
	status, err := c.examine(c.opened)
	if err == nil && status.UIDValidity != was {
		c.validity = was
		return c.settle(errors.New("the folder has had a new UIDVALIDITY meanwhile"), "")
	}
	return err
}

// fetch visits each FETCH response to a command, in the folder that is open, until visit fails.
func (c *session) fetch(command string, visit func(client.Response) error) error {
	if err := c.reopen(); err != nil {
		return err
	}
	var failure error
	var bye string
	var held client.Response // as some servers give a message's items in several responses
	release := func() {
		if held.Fields != nil && failure == nil {
			failure = visit(held)
		}
		held = client.Response{}
	}
	c.conn.Send("%s", command)
	_, err := c.conn.WaitEach(func(r client.Response) {
		if continues(r, held) {
			r.Fields[0].List = append(r.Fields[0].List, held.Fields[0].List...)
		} else {
			release()
		}
		switch {
		case failure != nil:
			c.conn.Close() // rather than read the rest
		case r.Kind == "FETCH" && len(r.Fields) > 0:
			held = r
		case r.Kind == "BYE":
			bye = r.Text
		}
		if uidIn(held) != 0 && bodyIn(held) != nil { // so that one message at a time is in memory
			release()
		}
	})
	release()
	return cmp.Or(failure, c.settle(err, bye))
}

// continues reports whether a response says more of the message of the FETCH before it.
func continues(r, before client.Response) bool {
	sameUID := uidIn(r) == 0 || uidIn(before) == 0 || uidIn(r) == uidIn(before)
	bothFetch := r.Kind == "FETCH" && len(r.Fields) > 0 && before.Fields != nil
	return bothFetch && r.Num == before.Num && sameUID
}

// logOut is only a courtesy.
func (c *session) logOut() {
	if c.broken == nil {
		_, _ = c.do("LOGOUT")
	}
}
